package org.evenmatch.job;

import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** The normalizers that a job file can name. */
final class Normalizers {
  /** Written as a bare name. */
  static final Map<String, Supplier<Normalizer>> PLAIN =
      Map.ofEntries(Map.entry("fold", Fold::new));

  /** Written as {@code {name: N}}, where N is at least 1. */
  static final Map<String, IntFunction<Normalizer>> COUNTED =
      Map.ofEntries(Map.entry("prefix", Normalizers::prefix));

  private Normalizers() {}

  static Normalizer create(DerivedField.Step step) {
    Supplier<Normalizer> plain = PLAIN.get(step.name());
    return plain != null
        ? plain.get()
        : Objects.requireNonNull(COUNTED.get(step.name())).apply(step.count());
  }

  private static Normalizer prefix(int codePoints) {
    return (utf8, offset, length, out) -> {
      int kept = 0;
      for (int seen = 0; kept < length; kept++) {
        boolean startsCodePoint = (utf8[offset + kept] & 0xC0) != 0x80;
        if (startsCodePoint && seen++ == codePoints) {
          break;
        }
      }
      out.add(utf8, offset, kept);
    };
  }
}
