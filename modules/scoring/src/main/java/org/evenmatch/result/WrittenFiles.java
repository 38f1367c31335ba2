package org.evenmatch.result;

import java.util.List;
import org.evenmatch.files.FileSink;
import org.jspecify.annotations.Nullable;

/**
 * What one task added to the result.
 *
 * @param contents of each result file that it saved, in order
 * @param histogram its pairs by outcome; null if that is too long for the log and is its last file
 */
public record WrittenFiles(List<Content> contents, byte @Nullable [] histogram) {
  private static final int LOGGED_HISTOGRAM_BYTES = 4096;

  /**
   * A result file's pair count and highest score.
   *
   * @param keptMatches the pairs of its match file, which was saved right after it; 0 if it has
   *     none
   */
  public record Content(long pairs, double maxScore, long keptMatches) {}

  static WrittenFiles of(List<Content> contents, Histogram pairs, FileSink sink) {
    byte[] encoded = pairs.encode();
    if (encoded.length <= LOGGED_HISTOGRAM_BYTES) {
      return new WrittenFiles(contents, encoded);
    }
    sink.save(encoded, encoded.length);
    return new WrittenFiles(contents, null);
  }

  public long pairs() {
    return contents.stream().mapToLong(Content::pairs).sum();
  }
}
