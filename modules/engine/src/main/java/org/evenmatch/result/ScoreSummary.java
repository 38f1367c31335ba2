package org.evenmatch.result;

import org.jspecify.annotations.Nullable;

/**
 * All that a result stores which depends on its job's weights and prior. It only saves reading:
 * every page's header counts its outcomes exactly, so the summary for any other weights follows
 * from the files without scoring a pair.
 *
 * @param weights the {@link org.evenmatch.score.Outcomes#weightsHash} that it holds for
 * @param maxScores the highest score in each of the manifest's parts
 * @param histogram all pairs by score or in bins, as {@link Histogram#encode} writes them; null if
 *     the manifest counts them by outcome
 */
public record ScoreSummary(long weights, double[] maxScores, byte @Nullable [] histogram) {}
