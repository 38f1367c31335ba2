package org.evenmatch.match;

import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.base.Packed;
import org.evenmatch.result.WrittenFiles;
import org.jspecify.annotations.Nullable;

/**
 * A match task's summary: what it wrote, and the whole blocks that it went through.
 *
 * @param gone a histogram of the pairs with a version that went; null if that is too long for the
 *     log and follows all other files
 */
public record MatchSummary(
    WrittenFiles written, BlockTotals blocks, long gonePairs, byte @Nullable [] gone)
    implements Packed {
  /** All that it scored. */
  long pairs() {
    return written.pairs() + gonePairs;
  }
}
