package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.evenmatch.base.ByteReader;
import org.evenmatch.record.Column;

/** Gives a normalizer plain spaces in place of tabs, and of no-break, thin and wide spaces. */
record PlainSpaces(Normalizer next) implements Normalizer {
  private static final Pattern OTHER = Pattern.compile("[\\t\\u00A0\\u2000-\\u200A\\u202F\\u3000]");

  private static final Normalizer REPLACE =
      new SparseNormalizer(PlainSpaces::nextOther, Normalizer.ofText(PlainSpaces::plain));

  @Override
  public void apply(byte[] utf8, int offset, int length, FieldBuilder results) {
    byte[] plain =
        plain(new String(utf8, offset, length, StandardCharsets.UTF_8))
            .getBytes(StandardCharsets.UTF_8);
    next.apply(plain, 0, plain.length, results);
  }

  @Override
  public Column applyToAll(Column input) {
    return next.applyToAll(REPLACE.applyToAll(input));
  }

  private static String plain(String text) {
    return OTHER.matcher(text).replaceAll(" ");
  }

  /** The next tab, or the first byte of a character that starts as one of the others does. */
  private static int nextOther(byte[] utf8, int from, int to) {
    for (int at = from; at < to; at += Long.BYTES) {
      long word = ByteReader.paddedLongAt(utf8, at);
      if (((word & ByteScan.TOP_BITS) | ByteScan.equal(word, '\t')) != 0) {
        for (int i = at; i < Math.min(to, at + Long.BYTES); i++) {
          int two = i + 1 < to ? (utf8[i] & 0xFF) << 8 | (utf8[i + 1] & 0xFF) : 0;
          if (utf8[i] == '\t' || two == 0xC2A0 || two == 0xE280 || two == 0xE380) {
            return i;
          }
        }
      }
    }
    return to;
  }
}
