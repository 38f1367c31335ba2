package org.evenmatch.train;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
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
final class SampledBlocks {
  private static final long MOST_PAIRS = 2_000_000;

  /** So many of a rule's largest blocks count only as much as the next, so that none dominates. */
  private static final int TRIMMED = 10;

  /** Takes a pair, the rule of its block, and its weight with and without trimming. */
  interface PairSink {
    void accept(int left, int right, int rule, double weight, double untrimmed);
  }

  private record Members(long key, int rule, IntList rows) {
    int size() {
      return rows.size();
    }
  }

  private final TrainingSample sample;
  private final double keyShare;
  private final List<Members> blocks;

  /** Only so many members of a block are paired. */
  private int cut = DrawBlocks.MOST_MEMBERS;

  SampledBlocks(TrainingSample sample, double keyShare, IntPredicate usable) {
    this.sample = sample;
    this.keyShare = keyShare;
    LongSet repeated = repeatedKeys(sample);
    Map<Long, Members> byKey = new HashMap<>();
    for (int row = 0; row < sample.size(); row++) {
      for (int k = 0; k < sample.keys()[row].length && usable.test(row); k++) {
        long key = sample.keys()[row][k];
        int rule = sample.rules()[row][k];
        if (SampleDesign.place(key) < keyShare && repeated.contains(key)) {
          byKey
              .computeIfAbsent(key, _ -> new Members(key, rule, new IntArrayList(2)))
              .rows()
              .add(row);
        }
      }
    }
    blocks =
        byKey.values().stream()
            .filter(block -> block.size() > 1)
            .sorted(Comparator.comparingInt(Members::size).thenComparingLong(Members::key))
            .toList();
    while (cut > 2 && mostPairs() > MOST_PAIRS) {
      cut = cut * 9 / 10;
    }
  }

  /** Most keys have one record, and a list for each would outweigh the sample. */
  private static LongSet repeatedKeys(TrainingSample sample) {
    long[] keys = Arrays.stream(sample.keys()).flatMapToLong(Arrays::stream).toArray();
    Arrays.sort(keys);
    LongSet repeated = new LongOpenHashSet();
    for (int i = 1; i < keys.length; i++) {
      if (keys[i] == keys[i - 1]) {
        repeated.add(keys[i]);
      }
    }
    return repeated;
  }

  long mostPairs() {
    return blocks.stream()
        .mapToLong(block -> BlockTotals.pairsOf(Math.min(cut, block.size())))
        .sum();
  }

  void forEachPair(PairSink pairs) {
    Map<Integer, Integer> ceilings = ceilings();
    long[][] done = new long[sample.size()][0];
    for (Members block : blocks) {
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
                Members::rule,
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
