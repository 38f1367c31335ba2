package org.evenmatch.result;

import java.util.Collections;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * All that a manifest stores which depends on its job's weights, prior and threshold. It only saves
 * reading: the pages hold every pair's levels, so the summary for any other weights follows from
 * the files alone. A page's header gives it, unless the page is factored and so counts by score.
 *
 * @param weights the {@link org.evenmatch.score.Outcomes#weightsHash} that it holds for
 * @param maxScores the highest score in each of the manifest's parts
 * @param histogram all pairs by score or in bins, as {@link Histogram#encode} writes them; null if
 *     the manifest counts them by outcome
 * @param kept the match files
 */
public record ScoreSummary(
    long weights, double[] maxScores, byte @Nullable [] histogram, Kept kept) {
  /**
   * The {@link MatchFile}s of a result.
   *
   * @param threshold each holds all pairs of its part with at least this score
   * @param files by the numbers of the parts that have one
   */
  public record Kept(double threshold, SortedMap<Integer, Manifest.Part> files) {
    public static final Kept NONE =
        new Kept(Double.POSITIVE_INFINITY, Collections.emptySortedMap());
  }
}
