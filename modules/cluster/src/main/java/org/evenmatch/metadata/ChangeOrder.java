package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * When each source was last changed. A change without a source concerns every source of its data
 * set, and changes to two different sources do not concern each other.
 */
final class ChangeOrder {
  private static final int KEPT = 50_000;

  /** The latest positions at which confirmed changes began and took effect. */
  record Mark(long began, long applied) {
    static final Mark NONE = new Mark(-1, -1);

    Mark max(Mark other) {
      return new Mark(Math.max(began, other.began), Math.max(applied, other.applied));
    }
  }

  /** Under D for all changes, D/ for those without a source, and D/SOURCE. Oldest first. */
  @JsonProperty private final LinkedHashMap<String, Mark> marks = new LinkedHashMap<>();

  /** Stands in for the marks that were dropped, which at worst costs a repeat. */
  @JsonProperty private Mark forgotten = Mark.NONE;

  void note(String dataset, @Nullable String source, Mark mark) {
    merge(dataset, mark);
    merge(dataset + "/" + (source == null ? "" : source), mark);
  }

  /** The mark of the changes that concern a source, or for null the whole data set. */
  Mark of(String dataset, @Nullable String source) {
    return forgotten.max(
        source == null ? get(dataset) : get(dataset + "/").max(get(dataset + "/" + source)));
  }

  /** When a data set last changed. It is only an upper bound if its own mark was dropped. */
  long lastApplied(String dataset) {
    return marks.getOrDefault(dataset, forgotten).applied();
  }

  private Mark get(String key) {
    return marks.getOrDefault(key, Mark.NONE);
  }

  private void merge(String key, Mark mark) {
    marks.putLast(key, get(key).max(mark));
    if (marks.size() > KEPT) {
      forgotten = forgotten.max(marks.pollFirstEntry().getValue());
    }
  }
}
