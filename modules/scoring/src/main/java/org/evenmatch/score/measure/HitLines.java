package org.evenmatch.score.measure;

import it.unimi.dsi.fastutil.ints.IntArrays;
import org.evenmatch.score.lanes.Lines;
import org.jspecify.annotations.Nullable;

/**
 * The pairs of values for which one condition holds between two strips. Most left values have few
 * hits and are asked for once, so theirs are only listed. The others get a line.
 */
final class HitLines implements Joiner.ValueLines {
  /** A value with more rows is asked for too often to make its line each time. */
  private static final int MOST_ROWS = 2;

  /** With more nodes than this for each left value, further hits go to lines. */
  private static final int NODES_PER_VALUE = 6;

  // A node has the node before it, its right value, and the length of its list.
  private static final int NODE = 3;

  private final FieldLists left;
  private final FieldLists right;

  /** So many nodes take half as much as a line. */
  private final int mostListed;

  // By keeper, and -1 with a line. Both are made at the first hit.
  private int[] lastNode = {};
  private long[] @Nullable [] lines = {};

  private int[] nodes = new int[NODE];
  private int nodesEnd = NODE;
  private long[] listedLine = {};

  HitLines(FieldLists left, FieldLists right) {
    this.left = left;
    this.right = right;
    mostListed = right.present.length / NODE;
  }

  /** One for each of so many conditions. */
  static HitLines[] of(int conditions, FieldLists left, FieldLists right) {
    HitLines[] all = new HitLines[conditions];
    for (int condition = 0; condition < conditions; condition++) {
      all[condition] = new HitLines(left, right);
    }
    return all;
  }

  @SuppressWarnings("ReferenceEquality")
  void add(int value, int other) {
    long[] line = lines.length == 0 ? null : lines[left.keeperOfValue[value]];
    if (line == null) {
      if (left == right && right.lastRow(other) <= left.firstRow(value)) {
        return;
      }
      line = lineFor(value, 1);
    }
    if (line != null) {
      right.addRows(other, line);
      return;
    }
    int keeper = left.keeperOfValue[value];
    nodes = IntArrays.grow(nodes, nodesEnd + NODE);
    nodes[nodesEnd] = lastNode[keeper];
    nodes[nodesEnd + 1] = other;
    nodes[nodesEnd + 2] = nodes[lastNode[keeper] + 2] + 1;
    lastNode[keeper] = nodesEnd;
    nodesEnd += NODE;
  }

  /**
   * Adds a left value with {@code others[first + b]} for each set bit b. In a strip with itself, it
   * adds them the other way round too.
   *
   * @param soleRows the only row of each of the others, or -1
   */
  @SuppressWarnings("ReferenceEquality")
  void addAll(int value, int[] others, short[] soleRows, int first, long bits) {
    if (left == right) {
      addBothWays(value, others, soleRows, first, bits);
      return;
    }
    long[] line = lineFor(value, Long.bitCount(bits));
    for (long rest = bits; rest != 0; rest &= rest - 1) {
      int place = first + Long.numberOfTrailingZeros(rest);
      int row = soleRows[place];
      if (line != null && row >= 0) {
        line[row >> 6] |= 1L << row;
      } else {
        add(value, others[place]);
      }
    }
  }

  /** Values are numbered by their first rows, so a sole row comes before all of a higher value. */
  private void addBothWays(int value, int[] others, short[] soleRows, int first, long bits) {
    int ownRow = left.firstRow(value);
    boolean isSole = left.rowCount(value) == 1;
    for (long rest = bits; rest != 0; rest &= rest - 1) {
      int place = first + Long.numberOfTrailingZeros(rest);
      int lower = Math.min(value, others[place]);
      int higher = value + others[place] - lower;
      long[] line = lines.length == 0 ? null : lines[left.keeperOfValue[lower]];
      if (!isSole || soleRows[place] < 0) {
        add(lower, higher);
        add(higher, lower);
      } else if (line == null) {
        add(lower, higher);
      } else {
        int row = Math.max(ownRow, soleRows[place]);
        line[row >> 6] |= 1L << row;
      }
    }
  }

  @Override
  public boolean mayHit(int value) {
    return lastNode.length > 0 && lastNode[value] != 0;
  }

  @Override
  public long @Nullable [] of(int value) {
    if (!mayHit(value)) {
      return null;
    }
    if (lastNode[value] < 0) {
      return lines[value];
    }
    Lines.clear(listedLine);
    return fill(value, listedLine);
  }

  /** The line that takes so many more hits of a value, or null if they are to be listed. */
  private long @Nullable [] lineFor(int value, int more) {
    if (lastNode.length == 0) {
      lastNode = new int[left.values.size()];
      lines = new long[lastNode.length][];
      listedLine = right.newLine();
    }
    int keeper = left.keeperOfValue[value];
    if (lastNode[keeper] >= 0) {
      if (nodes[lastNode[keeper] + 2] + more <= mostListed
          && nodesEnd < (long) NODE * NODES_PER_VALUE * lines.length
          && left.rowCount(value) <= MOST_ROWS) {
        return null;
      }
      lines[keeper] = fill(keeper, right.newLine());
      lastNode[keeper] = -1;
    }
    return lines[keeper];
  }

  private long[] fill(int keeper, long[] line) {
    for (int node = lastNode[keeper]; node != 0; node = nodes[node]) {
      right.addRows(nodes[node + 1], line);
    }
    return line;
  }
}
