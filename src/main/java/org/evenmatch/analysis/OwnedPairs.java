package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Counts exactly the pairs that a block owns, tile by tile, without visiting each pair. Common
 * earlier keys are handled as bit sets, which members with the same ones share, and rare ones pair
 * by pair.
 */
public final class OwnedPairs {
  private final Overlap overlap;
  private final int subBlockSize;
  private final int subBlocks;
  private final long[] tiles;

  private OwnedPairs(Overlap overlap, int subBlockSize) {
    this.overlap = overlap;
    this.subBlockSize = subBlockSize;
    this.subBlocks = Math.ceilDiv(overlap.rows(), subBlockSize);
    this.tiles = new long[tileIndex(0, subBlocks)];
  }

  /** Where the tile of two sub-blocks stands in an array of tiles. {@code row <= column}. */
  public static int tileIndex(int row, int column) {
    return Math.toIntExact(column * (column + 1L) / 2 + row);
  }

  public static long total(Overlap overlap) {
    if (overlap.isEmpty()) {
      return Tally.pairsOf(overlap.rows());
    }
    int[] order = overlap.group(IntStream.range(0, overlap.rows()).toArray());
    return Arrays.stream(byTile(overlap.select(order, 0, order.length), 4096)).sum();
  }

  /** The owned pairs of each tile, with members cut into sub-blocks in their present order. */
  public static long[] byTile(Overlap overlap, int subBlockSize) {
    OwnedPairs counter = new OwnedPairs(overlap, subBlockSize);
    counter.addAllPairs();
    if (!overlap.isEmpty()) {
      counter.subtractShared();
    }
    return counter.tiles;
  }

  private int end(int subBlock) {
    return (int) Math.min(overlap.rows(), (subBlock + 1L) * subBlockSize);
  }

  private void addAllPairs() {
    for (int column = 0; column < subBlocks; column++) {
      long width = end(column) - (long) column * subBlockSize;
      for (int row = 0; row < column; row++) {
        tiles[tileIndex(row, column)] = width * subBlockSize;
      }
      tiles[tileIndex(column, column)] = Tally.pairsOf(width);
    }
  }

  private void subtractShared() {
    KeyMembers members = new KeyMembers(overlap);
    long[] shared = new long[Math.ceilDiv(overlap.rows(), Long.SIZE)];
    int[] sharedBySubBlock = new int[subBlocks];
    int[] lastCountedWith = new int[overlap.rows()];
    Arrays.fill(lastCountedWith, -1);
    IntArrayList previous = new IntArrayList();
    IntArrayList common = new IntArrayList();
    for (int row = 0; row < overlap.rows(); row++) {
      common.clear();
      for (int at = overlap.rowStarts()[row]; at < overlap.rowStarts()[row + 1]; at++) {
        if (members.isCommon(overlap.keys()[at])) {
          common.add(overlap.keys()[at]);
        }
      }
      int own = row / subBlockSize;
      if (!common.equals(previous)) {
        previous = common.clone();
        Arrays.fill(shared, 0);
        common.forEach(key -> members.addTo(key, shared));
        for (int later = own + 1; later < subBlocks; later++) {
          sharedBySubBlock[later] = countBits(shared, later * subBlockSize, end(later));
        }
      }
      if (!common.isEmpty()) {
        tiles[tileIndex(own, own)] -= countBits(shared, row + 1, end(own));
        for (int later = own + 1; later < subBlocks; later++) {
          tiles[tileIndex(own, later)] -= sharedBySubBlock[later];
        }
      }
      subtractRare(row, members, shared, lastCountedWith);
    }
  }

  private void subtractRare(int row, KeyMembers members, long[] shared, int[] lastCountedWith) {
    for (int at = overlap.rowStarts()[row]; at < overlap.rowStarts()[row + 1]; at++) {
      int key = overlap.keys()[at];
      if (members.isCommon(key)) {
        continue;
      }
      for (int position = members.end(key) - 1; position >= members.start(key); position--) {
        int other = members.member(position);
        if (other <= row) {
          break;
        }
        if ((shared[other >>> 6] & (1L << other)) == 0 && lastCountedWith[other] != row) {
          lastCountedWith[other] = row;
          tiles[tileIndex(row / subBlockSize, other / subBlockSize)]--;
        }
      }
    }
  }

  private static int countBits(long[] bits, int from, int to) {
    if (from >= to) {
      return 0;
    }
    int first = from >>> 6;
    int last = (to - 1) >>> 6;
    int count = 0;
    for (int word = first; word <= last; word++) {
      count += Long.bitCount(bits[word]);
    }
    return count
        - Long.bitCount(bits[first] & ~(-1L << from))
        - Long.bitCount(bits[last] & (-2L << (to - 1)));
  }
}
