package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.evenmatch.dataset.write.BatchEffect;
import org.jspecify.annotations.Nullable;

/**
 * What users are told of a batch. A count is null if it was not cheap to get.
 *
 * @param time of its confirmation, in Unix milliseconds
 * @param files the names of its first files
 * @param live the live records of its source after it; without a source, those of the data set
 * @param flaws the hashes of a dump's rejects and other flaws, from format 7 on
 * @param idless before that, those of its rejects without an id, if it had any
 */
public record BatchInfo(
    long time,
    List<String> files,
    @Nullable BatchEffect effect,
    @Nullable Long live,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> flaws,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> idless) {
  public BatchInfo(
      long time, List<String> files, @Nullable BatchEffect effect, @Nullable Long live) {
    this(time, files, effect, live, null, null);
  }

  public List<Long> knownFlaws() {
    return flaws != null ? flaws : idless != null ? idless : List.of();
  }

  /** What still holds for several batches that were merged, of which this was the last. */
  BatchInfo merged() {
    return new BatchInfo(time, List.of(), null, live);
  }
}
