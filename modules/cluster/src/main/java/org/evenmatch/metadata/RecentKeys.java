package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The answers to the latest requests of one kind, by their idempotency keys. */
final class RecentKeys<T> {
  static final int KEPT = 50_000;

  @JsonProperty private final LinkedHashMap<String, T> answers = new LinkedHashMap<>();
  @JsonProperty private final ForgottenKeys forgotten = new ForgottenKeys();

  @Nullable T get(String key) {
    return answers.get(key);
  }

  void put(String key, T answer) {
    put(answers, forgotten, key, answer);
  }

  /** Shortens the answer after which so many others have come, if there is one. */
  void shorten(int later, UnaryOperator<T> shorter) {
    shorten(answers, later, shorter);
  }

  static <T> void shorten(SequencedMap<String, T> answers, int later, UnaryOperator<T> shorter) {
    answers.sequencedEntrySet().reversed().stream()
        .skip(later)
        .findFirst()
        .ifPresent(entry -> entry.setValue(shorter.apply(entry.getValue())));
  }

  Set<String> keys() {
    return answers.keySet();
  }

  ForgottenKeys forgotten() {
    return forgotten;
  }

  /** The same for answers that snapshots store as a bare map. */
  static <T> void put(
      SequencedMap<String, T> answers, ForgottenKeys forgotten, String key, T answer) {
    answers.put(key, answer);
    if (answers.size() > KEPT) {
      forgotten.add(answers.pollFirstEntry().getKey());
    }
  }
}
