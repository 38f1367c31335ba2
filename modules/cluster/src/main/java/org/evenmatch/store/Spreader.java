package org.evenmatch.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Picks copysets so that one node's spread files put the same number of bytes on every node. The
 * copysets start at each node in turn. Files differ in size, so turns alone would leave the bytes
 * uneven: of the copysets that start at a node, the one that has got the fewest bytes is taken.
 */
final class Spreader {
  /** The node at which a copyset starts, and the ring in which it goes on. */
  record Choice(String start, int ring) {}

  private final Map<String, Long> bytesSent = new HashMap<>();
  private List<String> usable = List.of();
  private int turn;

  /** Nodes should differ in their {@code firstTurn}, or their first files would all meet. */
  Spreader(int firstTurn) {
    turn = firstTurn;
  }

  /**
   * The copyset of the next file.
   *
   * @param takers the nodes that should get files now, always in the same order
   */
  synchronized Choice next(Copysets copysets, List<String> takers, int copies, int size) {
    if (!takers.equals(usable)) {
      // Otherwise a node that joins or returns would draw all files until it had caught up.
      usable = takers;
      bytesSent.clear();
      takers.forEach(node -> bytesSent.put(node, 0L));
    }
    String start = copysets.start(turn++);
    for (int i = 0; i < copysets.size() && !bytesSent.containsKey(start); i++) {
      start = copysets.start(turn++);
    }
    int bestRing = 0;
    List<String> best = List.of();
    for (int i = 0; i < copysets.rings(); i++) {
      int ring = Math.floorMod(turn + i, copysets.rings());
      List<String> copyset = copysets.copyset(start, ring, copies, bytesSent::containsKey);
      if (i == 0 || bytesOn(copyset) < bytesOn(best)) {
        bestRing = ring;
        best = copyset;
      }
    }
    best.forEach(node -> bytesSent.merge(node, (long) size, Long::sum));
    return new Choice(start, bestRing);
  }

  private long bytesOn(List<String> nodes) {
    return nodes.stream().mapToLong(node -> bytesSent.getOrDefault(node, 0L)).sum();
  }
}
