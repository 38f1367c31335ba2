package org.evenmatch.dataset.index;

import java.util.Arrays;
import java.util.List;

/**
 * A tree of losers over index cursors. Hashes come in no pattern that a processor could predict, so
 * each match picks its winner by arithmetic and not by a branch.
 */
public final class LoserTree {
  private final IndexCursor[] cursors;

  /**
   * The leaves are nodes n up to 2n. Node 0 holds the winner, and the others their match's loser.
   */
  private final int[] players;

  /** The upper hash half of each node's player. */
  private final long[] keys;

  /** Takes cursors that stand on their first entries, or have ended. There is at least one. */
  public LoserTree(List<IndexCursor> started) {
    cursors = started.toArray(IndexCursor[]::new);
    players = new int[cursors.length];
    keys = new long[cursors.length];
    players[0] = play(1);
    Arrays.setAll(keys, node -> cursors[players[node]].high);
  }

  /** The cursor with the lowest entry. It has ended only if all have. */
  public IndexCursor winner() {
    return cursors[players[0]];
  }

  /** Advances the winner. */
  public void advance() {
    winner().advance();
    replay();
  }

  /** Moves the winner past its hashes that are below all others, and tells whether it had any. */
  boolean skipLead() {
    long second = Long.MAX_VALUE;
    for (int node = (players[0] + cursors.length) >>> 1; node > 0; node >>>= 1) {
      second = Math.min(second, keys[node]);
    }
    if (winner().high >= second) {
      return false;
    }
    winner().advanceTo(second);
    replay();
    return true;
  }

  /** Plays the matches on the winner's way to the root again. */
  private void replay() {
    int player = players[0];

    long key = cursors[player].high;
    for (int node = (player + cursors.length) >>> 1; node > 0; node >>>= 1) {
      int other = players[node];
      long otherKey = keys[node];
      long lost =
          otherKey == key
              ? (cursors[other].precedes(cursors[player]) ? -1 : 0)
              : lessThan(otherKey, key);
      int playerSwap = (player ^ other) & (int) lost;
      long keySwap = (key ^ otherKey) & lost;
      players[node] = other ^ playerSwap;
      keys[node] = otherKey ^ keySwap;
      player ^= playerSwap;
      key ^= keySwap;
    }
    players[0] = player;
  }

  /** All ones if a is less than b, and otherwise zero. */
  private static long lessThan(long a, long b) {
    long difference = a - b;
    return (difference ^ ((a ^ b) & (difference ^ a))) >> 63;
  }

  private int play(int node) {
    if (node >= cursors.length) {
      return node - cursors.length;
    }
    int left = play(2 * node);
    int right = play(2 * node + 1);
    boolean leftWins = cursors[left].precedes(cursors[right]);
    players[node] = leftWins ? right : left;
    return leftWins ? left : right;
  }
}
