package org.evenmatch.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/**
 * Rules rows out of a search for a standard number without spelling their numbers, which takes
 * patterns. However an ASCII text writes a number, its digits have the number's middle ones in a
 * row.
 */
final class DigitFilter {
  private static final Set<StandardNumber> KINDS =
      EnumSet.of(
          StandardNumber.ISBN, StandardNumber.ISSN, StandardNumber.OCLC, StandardNumber.LCCN);

  /** A row needs one of these. */
  private final byte[][] runs;

  private byte[] digits = new byte[64];

  private DigitFilter(List<String> runs) {
    this.runs = runs.stream().map(run -> run.getBytes(UTF_8)).toArray(byte[][]::new);
  }

  /** Null if it could rule nothing out. It serves one thread. */
  static @Nullable DigitFilter of(@Nullable String field, WordQuery query) {
    StandardNumber kind =
        field == null ? null : StandardNumber.ofField(field).filter(KINDS::contains).orElse(null);
    if (kind == null) {
      return null;
    }
    ToIntFunction<List<String>> shortest =
        runs -> runs.stream().mapToInt(String::length).min().orElse(0);
    // Every clause must hold, so the most telling one will do.
    return query.clauses().stream()
        .map(clause -> clause.stream().map(words -> longestRun(kind, words)).toList())
        .max(Comparator.comparingInt(shortest))
        .filter(runs -> shortest.applyAsInt(runs) > 0)
        .map(DigitFilter::new)
        .orElse(null);
  }

  private static String longestRun(StandardNumber kind, List<String> words) {
    return words.stream()
        .map(word -> run(kind, word))
        .max(Comparator.comparingInt(String::length))
        .orElse("");
  }

  /** Without what spelling may add: an ISBN's first digits and its check, and an LCCN's zeros. */
  private static String run(StandardNumber kind, String word) {
    String all = word.replaceAll("[^0-9]", "");
    if (kind == StandardNumber.ISBN && all.length() == 13) {
      return all.substring(4, 12);
    }
    return kind == StandardNumber.LCCN
        ? all.substring(Math.max(0, all.length() - 6)).replaceFirst("^0+", "")
        : all;
  }

  boolean mayMatch(Column column, int row) {
    int from = column.start(column.rowStarts()[row]);
    int to = column.start(column.rowStarts()[row + 1]);
    if (digits.length < to - from) {
      digits = new byte[to - from];
    }
    byte[] text = column.bytes();
    int count = 0;
    for (int at = from; at < to; at++) {
      // Other scripts have digits too, and so may a character reference.
      if (text[at] < 0 || text[at] == '&') {
        return true;
      }
      digits[count] = text[at];
      count += text[at] >= '0' && text[at] <= '9' ? 1 : 0;
    }
    for (byte[] run : runs) {
      for (int at = 0; at + run.length <= count; at++) {
        if (digits[at] == run[0]
            && Arrays.equals(digits, at, at + run.length, run, 0, run.length)) {
          return true;
        }
      }
    }
    return false;
  }
}
