package org.evenmatch.train;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.base.Waits;

/**
 * Lists the pairs of a sample's blocks, each once, with a weight that undoes the sampling. A pair
 * belongs to the smallest block that holds it.
 */
final class SampledBlocks implements SampledPairs {
  private static final int HEAP_PER_PAIR = 50;
  private static final long MOST_PAIRS = 2_000_000;

  /** So many of a rule's largest blocks count only as much as the next, so that none dominates. */
  private static final int TRIMMED = 10;

  private final TrainingSample sample;
  private final double keyShare;
  private final List<SampleBlock> blocks;

  /** Only so many members of a block are paired. */
  private int cut = DrawBlocks.MOST_MEMBERS;

  SampledBlocks(TrainingSample sample, double keyShare, IntPredicate usable) {
    this.sample = sample;
    this.keyShare = keyShare;
    blocks =
        SampleBlock.of(sample, key -> SampleDesign.place(key) < keyShare, usable).values().stream()
            .filter(block -> block.size() > 1)
            .sorted(Comparator.comparingInt(SampleBlock::size).thenComparingLong(SampleBlock::key))
            .toList();
    while (cut > 2 && mostPairs() > MOST_PAIRS) {
      cut = cut * 9 / 10;
    }
  }

  @Override
  public double share() {
    return keyShare;
  }

  @Override
  public long heapBytes() {
    return HEAP_PER_PAIR * mostPairs();
  }

  private long mostPairs() {
    return blocks.stream()
        .mapToLong(block -> BlockTotals.pairsOf(Math.min(cut, block.size())))
        .sum();
  }

  @Override
  public void forEachPair(Sink pairs) {
    Map<Integer, Integer> ceilings = ceilings();
    long[][] done = new long[sample.size()][0];
    for (SampleBlock block : blocks) {
      Waits.checkInterrupt();
      int[] rows = block.rows().intStream().limit(cut).toArray();
      int counted = Math.min(block.size(), ceilings.getOrDefault(block.rule(), 0));
      double weight = (double) BlockTotals.pairsOf(counted) / BlockTotals.pairsOf(rows.length);
      double untrimmed =
          (double) BlockTotals.pairsOf(block.size()) / BlockTotals.pairsOf(rows.length);
      for (int a = 0; a < rows.length; a++) {
        for (int b = a + 1; b < rows.length; b++) {
          if (shared(done[rows[a]], done[rows[b]]) == 0) {
            double chances = chances(rows[a], rows[b]);
            pairs.accept(rows[a], rows[b], block.rule(), weight / chances, untrimmed / chances);
          }
        }
      }
      for (int row : rows) {
        done[row] = Arrays.copyOf(done[row], done[row].length + 1);
        done[row][done[row].length - 1] = block.key();
      }
    }
  }

  /** How many times as likely a pair is to be drawn as one that shares a single key. */
  private double chances(int left, int right) {
    double chances = 1;
    for (int k = keyShare < 1 ? shared(sample.keys()[left], sample.keys()[right]) : 1; k > 1; k--) {
      chances = 1 + (1 - keyShare) * chances;
    }
    return chances;
  }

  /** By rule, the most members that a block counts for. */
  private Map<Integer, Integer> ceilings() {
    return blocks.stream()
        .collect(
            Collectors.groupingBy(
                SampleBlock::rule,
                Collectors.collectingAndThen(
                    Collectors.toList(),
                    rising ->
                        rising
                            .get(rising.size() - 1 - Math.min(TRIMMED, rising.size() / 2))
                            .size())));
  }

  private static int shared(long[] keys, long[] others) {
    int shared = 0;
    for (long key : keys) {
      for (long other : others) {
        shared += key == other ? 1 : 0;
      }
    }
    return shared;
  }
}
