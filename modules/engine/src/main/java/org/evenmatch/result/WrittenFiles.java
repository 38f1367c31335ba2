package org.evenmatch.result;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one task added to the result.
 *
 * @param contents of each result file that it saved, in order
 * @param histogram its pairs by outcome; null if that is too long for the log and is its last file
 */
public record WrittenFiles(List<Content> contents, byte @Nullable [] histogram) {
  /**
   * A result file's pair count and highest score.
   *
   * @param keptMatches the pairs of its match file, which was saved right after it; 0 if it has
   *     none
   */
  public record Content(long pairs, double maxScore, long keptMatches) {}

  public long pairs() {
    return contents.stream().mapToLong(Content::pairs).sum();
  }
}
