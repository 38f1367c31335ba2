package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Rewrites one UTF-8 value. An instance serves one thread. */
@FunctionalInterface
interface Normalizer {
  /** Adds any number of results. Blank and repeated ones are dropped there. */
  void apply(byte[] utf8, int offset, int length, FieldBuilder results);

  /** Adds the results for a row that has no value. */
  default void applyToMissing(FieldBuilder results) {}

  static Normalizer ofText(UnaryOperator<String> rewrite) {
    return ofTexts(text -> List.of(rewrite.apply(text)));
  }

  static Normalizer ofTexts(Function<String, List<String>> rewrite) {
    return (utf8, offset, length, results) -> {
      for (String result :
          rewrite.apply(new String(utf8, offset, length, StandardCharsets.UTF_8))) {
        byte[] bytes = result.getBytes(StandardCharsets.UTF_8);
        results.add(bytes, 0, bytes.length);
      }
    };
  }
}
