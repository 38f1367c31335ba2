package org.evenmatch.match;

import java.util.Arrays;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;

/**
 * Gives values in an order that is known beforehand, and holds those that come again within a limit
 * of bytes. The one whose next turn is latest goes first.
 */
final class HeldValues<T> {
  private final int[] turns;
  private final long mostBytes;
  private final IntFunction<T> loader;
  private final ToLongFunction<T> size;

  /** For each turn, the next one of the same value, or 0. */
  private final int[] nextTurns;

  private final TreeMap<Integer, T> byNextTurn = new TreeMap<>();
  private long bytes;
  private int turn;

  /**
   * Values are numbered from 0, and {@code turns} has the number of each that will be asked for.
   */
  HeldValues(int[] turns, long mostBytes, IntFunction<T> loader, ToLongFunction<T> size) {
    this.turns = turns;
    this.mostBytes = mostBytes;
    this.loader = loader;
    this.size = size;
    nextTurns = new int[turns.length];
    int[] later = new int[Arrays.stream(turns).max().orElse(0) + 1];
    for (int at = turns.length - 1; at >= 0; at--) {
      nextTurns[at] = later[turns[at]];
      later[turns[at]] = at;
    }
  }

  T next() {
    T value = byNextTurn.remove(turn);
    if (value == null) {
      value = loader.apply(turns[turn]);
    } else {
      bytes -= size.applyAsLong(value);
    }
    if (nextTurns[turn] > 0) {
      byNextTurn.put(nextTurns[turn], value);
      bytes += size.applyAsLong(value);
    }
    while (bytes > mostBytes) {
      bytes -= size.applyAsLong(byNextTurn.pollLastEntry().getValue());
    }
    turn++;
    return value;
  }
}
