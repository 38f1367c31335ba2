package org.evenmatch.plan;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.SampleWork;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.dataset.segment.Segment;

/** Chooses the keys whose blocks are split, from the samples of the input's parts. */
public final class BigKeySelector {
  private static final int LEAST_SAMPLE = 1 << 13;

  /** Each adds a cell for every part to the matrix. */
  private static final int MOST_KEYS = 1024;

  /**
   * A block of so many bytes of mean records is split too. Its own records may be many times as
   * large, and a block that outgrows a task's memory costs the job a second round.
   */
  private static final int SPLIT_BYTES = 512 << 10;

  private BigKeySelector() {}

  /** One in how many records is drawn. */
  public static int rate(long records) {
    return Math.clamp(records / LEAST_SAMPLE, 1, Segment.SAMPLE_RATE);
  }

  /** The keys that seem to have blocks worth splitting, largest first. */
  public static List<Key> select(
      List<SampleWork.Repeats> samples, long records, double recordBytes, int threads) {
    Map<Key, long[]> seen = new LinkedHashMap<>();
    for (SampleWork.Repeats sample : samples) {
      sample.forEach(
          (key, hits) -> {
            long[] sums = seen.computeIfAbsent(key, _ -> new long[2]);
            sums[0] += hits;
            sums[1]++;
          });
    }
    Map<Key, Long> sizes = new LinkedHashMap<>();
    seen.forEach(
        (key, sums) ->
            sizes.put(
                key, (long) ((sums[0] + singleHits(sums[1], samples.size())) * rate(records))));
    double pairs = records + sizes.values().stream().mapToDouble(BlockTotals::pairsOf).sum();
    int least =
        Math.clamp(
            (long) (SPLIT_BYTES / recordBytes),
            SizeClass.SMALL + 1,
            Granularity.splitSize((long) pairs, threads));
    return sizes.entrySet().stream()
        .filter(size -> size.getValue() >= least)
        .sorted(Map.Entry.<Key, Long>comparingByValue().reversed())
        .limit(MOST_KEYS)
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Samples that drew a key once do not report it. If its records are scattered, a sample's hits
   * are Poisson, and a share of about λ²/2 report. One report alone may be a local cluster.
   */
  private static double singleHits(long reports, int samples) {
    double lambda = Math.sqrt(2.0 * (reports - 1) / samples);
    return (samples - reports) * lambda / (1 + lambda);
  }
}
