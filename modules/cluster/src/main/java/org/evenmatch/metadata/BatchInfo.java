package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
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
 * @param flaws only format 7 noted these, and its log entries replay by their number
 * @param held the held records of its source after it, from format 8 on
 * @param rejected its rejects, if it had any, from format 8 on
 */
@JsonIgnoreProperties("idless") // Formats 5 and 6 stored it.
public record BatchInfo(
    long time,
    List<String> files,
    @Nullable BatchEffect effect,
    @Nullable Long live,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> flaws,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long held,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long rejected) {
  public BatchInfo(
      long time, List<String> files, @Nullable BatchEffect effect, @Nullable Long live) {
    this(time, files, effect, live, null, null);
  }

  /** Its rejects are added when it is committed. */
  public BatchInfo(
      long time,
      List<String> files,
      @Nullable BatchEffect effect,
      @Nullable Long live,
      @Nullable List<Long> flaws,
      @Nullable Long held) {
    this(time, files, effect, live, flaws, held, null);
  }

  BatchInfo rejecting(long records) {
    return records == 0 ? this : new BatchInfo(time, files, effect, live, flaws, held, records);
  }

  /** What still holds for several batches that were merged, of which this was the last. */
  BatchInfo merged() {
    return new BatchInfo(time, List.of(), null, live, null, held, rejected);
  }
}
