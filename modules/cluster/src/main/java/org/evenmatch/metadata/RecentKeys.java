package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The answers to the latest requests of one kind, by their idempotency keys. */
final class RecentKeys<T> {
  private static final int KEPT = 50_000;

  @JsonProperty private final LinkedHashMap<String, T> answers = new LinkedHashMap<>();

  @Nullable T get(String key) {
    return answers.get(key);
  }

  void put(String key, T answer) {
    put(answers, key, answer);
  }

  /** The same for answers that snapshots store as a bare map. */
  static <T> void put(SequencedMap<String, T> answers, String key, T answer) {
    answers.put(key, answer);
    if (answers.size() > KEPT) {
      answers.pollFirstEntry();
    }
  }
}
