package org.evenmatch.plan;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.EarlierKeySets;
import org.evenmatch.analysis.OwnedPairs;

/**
 * The big blocks of the Meridian night as a block distribution matrix, with the same work for each
 * worker at any cluster size.
 *
 * @param sizes falling
 * @param shared for each block, the members that an earlier giant also has
 * @param sorted whether input is sorted by key, so that a block lies in few input partitions
 */
record NightMatrix(
    int workers, int[] sizes, int[] shared, boolean sorted, long lightPairs, long pairs) {
  static final int RECORDS_PER_WORKER = 900_000;

  static NightMatrix of(int workers, boolean overlapping, boolean sorted) {
    int giant = (int) Math.round(400_000 * Math.sqrt(workers / 1000.0));
    int[] zipf =
        IntStream.iterate(1, k -> k + 1)
            .map(k -> (int) (giant * Math.min(1, Math.pow(5.0 / k, 1.2))))
            .takeWhile(size -> size > 10)
            .toArray();
    int[] sizes =
        overlapping ? IntStream.concat(IntStream.of(giant), Arrays.stream(zipf)).toArray() : zipf;
    int[] shared = new int[sizes.length];
    shared[1] = overlapping ? giant * 9 / 10 : 0;
    // Blocks of 3 to 10 have 6.5 records and 20.5 pairs on average.
    long lightPairs =
        (long) (((long) RECORDS_PER_WORKER * workers - Arrays.stream(zipf).sum()) / 6.5 * 20.5);
    long bigPairs =
        Arrays.stream(sizes).mapToLong(BlockTotals::pairsOf).sum() - BlockTotals.pairsOf(shared[1]);
    return new NightMatrix(workers, sizes, shared, sorted, lightPairs, lightPairs + bigPairs);
  }

  long owned(int block) {
    return BlockTotals.pairsOf(sizes[block]) - BlockTotals.pairsOf(shared[block]);
  }

  double mean() {
    return (double) pairs() / workers;
  }

  /** Every other block is distinct, and a pair in it costs ten times as much. */
  double cost(int block) {
    return block % 2 == 0 ? 20 : 2;
  }

  boolean isHeavy(int block) {
    return CopyBound.covers(sizes[block], mean());
  }

  double copyBound() {
    return IntStream.range(0, sizes.length)
        .filter(this::isHeavy)
        .mapToDouble(block -> CopyBound.of(sizes[block], owned(block), mean()))
        .sum();
  }

  /** The worker that a block's key hashes to. */
  int home(int block) {
    return new SplittableRandom(block).nextInt(workers);
  }

  /** The owned pairs of the block's tiles. Sorting has put the shared members together. */
  long[] tiles(int block, int subBlockSize) {
    EarlierKeySets sets =
        new EarlierKeySets(
            List.of(
                new EarlierKeySets.Group(new int[0], sizes[block] - shared[block]),
                new EarlierKeySets.Group(new int[] {0}, shared[block])));
    List<EarlierKeySets> subBlocks =
        LongStream.iterate(0, from -> from < sizes[block], from -> from + subBlockSize)
            .mapToObj(from -> sets.range(from, from + subBlockSize))
            .toList();
    long[] tiles = new long[OwnedPairs.tileIndex(0, subBlocks.size())];
    for (int column = 0; column < subBlocks.size(); column++) {
      for (int row = 0; row <= column; row++) {
        tiles[OwnedPairs.tileIndex(row, column)] =
            row == column
                ? subBlocks.get(row).pairsWithin()
                : subBlocks.get(row).pairsWith(subBlocks.get(column));
      }
    }
    return tiles;
  }
}
