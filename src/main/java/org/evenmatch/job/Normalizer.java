package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.function.UnaryOperator;
import org.evenmatch.base.ByteWriter;

/** Rewrites one UTF-8 value. An instance serves one thread. */
@FunctionalInterface
interface Normalizer {
  /** Appends the result to {@code out}. A blank result makes the value missing. */
  void apply(byte[] utf8, int offset, int length, ByteWriter out);

  static Normalizer ofText(UnaryOperator<String> rewrite) {
    return (utf8, offset, length, out) ->
        out.write(
            rewrite
                .apply(new String(utf8, offset, length, StandardCharsets.UTF_8))
                .getBytes(StandardCharsets.UTF_8));
  }
}
