package org.evenmatch.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.analysis.OwnedPairs;

/**
 * Deals out a block's tiles in patches that need few sub-blocks. A patch takes all the tiles that
 * are left among a set of sub-blocks: up to k²/2 for k of them, where a square of tiles has k²/4.
 * The set grows greedily, as in a covering design.
 */
final class Patches {
  /** The pairs of each tile that is left, and 0 for the others. */
  private final long[] left;

  /** How many tiles each sub-block has left. */
  private final int[] degrees;

  /** Ties go in this order. It mixes a block's ends, whose texts cost very different times. */
  private final int[] scattered;

  private int tilesLeft;

  Patches(Planner.HeavyBlock block) {
    left = block.tiles().clone();
    degrees = new int[block.subBlocks()];
    scattered = IntStream.range(0, degrees.length).toArray();
    IntArrays.quickSort(
        scattered, (a, b) -> Integer.compareUnsigned(Integer.reverse(a), Integer.reverse(b)));
    for (int column = 0; column < degrees.length; column++) {
      for (int row = 0; row <= column; row++) {
        if (pairs(row, column) > 0) {
          count(row, column, 1);
        }
      }
    }
  }

  boolean isEmpty() {
    return tilesLeft == 0;
  }

  /** Takes at least one tile, and as near to {@code room} pairs as it can. */
  List<Planner.Tile> take(double room) {
    List<Planner.Tile> patch = new ArrayList<>();
    IntArrayList chosen = new IntArrayList();
    // Twice the tiles that a sub-block has with the chosen ones, or -1 if it is one of them.
    int[] gains = new int[degrees.length];
    boolean full = false;
    while (!full && !isEmpty()) {
      int next = best(gains, !chosen.isEmpty());
      chosen.add(next);
      gains[next] = -1;
      for (int at = 0; at < chosen.size() && !full; at++) {
        int row = Math.min(next, chosen.getInt(at));
        int column = Math.max(next, chosen.getInt(at));
        long pairs = pairs(row, column);
        full = pairs > 0 && !patch.isEmpty() && room < pairs / 2.0;
        if (pairs > 0 && !full) {
          patch.add(new Planner.Tile(row, column, pairs));
          room -= pairs;
          left[OwnedPairs.tileIndex(row, column)] = 0;
          count(row, column, -1);
        }
      }
      for (int other = 0; other < gains.length; other++) {
        gains[other] += gains[other] >= 0 && pairs(next, other) > 0 ? 2 : 0;
      }
    }
    return patch;
  }

  /**
   * Orders a patch in bands of so many rows, and each band column by column. Its rows then stay in
   * a worker's cache, and each column is prepared once for all of them. With several bands, every
   * other column runs backwards, so that too small a cache still has the latest rows.
   */
  static List<Planner.Tile> inBands(List<Planner.Tile> patch, int bandRows) {
    int[] rows = patch.stream().mapToInt(Planner.Tile::row).distinct().sorted().toArray();
    int[] columns = patch.stream().mapToInt(Planner.Tile::column).distinct().sorted().toArray();
    int turns = rows.length > bandRows ? 1 : 0;
    return patch.stream()
        .sorted(
            Comparator.<Planner.Tile>comparingInt(
                    tile -> Arrays.binarySearch(rows, tile.row()) / bandRows)
                .thenComparingInt(Planner.Tile::column)
                .thenComparingInt(
                    tile ->
                        (Arrays.binarySearch(columns, tile.column()) & turns) == 0
                            ? tile.row()
                            : -tile.row()))
        .toList();
  }

  /** The most gain wins, and then the fewest tiles left, which keeps the rest dense. */
  private int best(int[] gains, boolean withDiagonal) {
    int best = -1;
    int most = -1;
    for (int subBlock : scattered) {
      if (gains[subBlock] >= 0 && degrees[subBlock] > 0) {
        int gain = gains[subBlock] + (withDiagonal && pairs(subBlock, subBlock) > 0 ? 1 : 0);
        if (gain > most || (gain == most && degrees[subBlock] < degrees[best])) {
          best = subBlock;
          most = gain;
        }
      }
    }
    return best;
  }

  private long pairs(int one, int other) {
    return left[OwnedPairs.tileIndex(Math.min(one, other), Math.max(one, other))];
  }

  private void count(int row, int column, int change) {
    tilesLeft += change;
    degrees[row] += change;
    degrees[column] += row == column ? 0 : change;
  }
}
