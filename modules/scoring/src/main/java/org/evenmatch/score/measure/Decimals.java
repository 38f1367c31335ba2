package org.evenmatch.score.measure;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Waits;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberInput;

/**
 * Plain decimals: an optional minus, ASCII digits, and optionally a point and more digits. White
 * space around them is ignored.
 */
public final class Decimals {
  private static final int SMALL_DIGITS = 18;

  private Decimals() {}

  public static boolean isPlain(byte[] utf8, int offset, int length) {
    if (isBare(utf8, offset, offset + length)) {
      return true;
    }
    byte[] stripped = stripped(utf8, offset, offset + length);
    return stripped != null && isBare(stripped, 0, stripped.length);
  }

  /** The value, or null if it is no plain decimal. */
  public static @Nullable BigDecimal parse(byte[] utf8, int from, int to) {
    long natural = smallNatural(utf8, from, to);
    if (natural >= 0) {
      return BigDecimal.valueOf(natural);
    }
    Waits.checkInterrupt();
    if (isBare(utf8, from, to)) {
      // BigDecimal's own parser is quadratic, and would take minutes for the longest value.
      return NumberInput.parseBigDecimal(
          new String(utf8, from, to - from, StandardCharsets.ISO_8859_1), true);
    }
    byte[] stripped = stripped(utf8, from, to);
    return stripped == null ? null : parse(stripped, 0, stripped.length);
  }

  /** Whether it is a plain decimal with nothing around it. */
  private static boolean isBare(byte[] utf8, int from, int to) {
    int start = from < to && utf8[from] == '-' ? from + 1 : from;
    int point = skipDigits(utf8, start, to);
    if (point == start || point == to) {
      return point != start;
    }
    return utf8[point] == '.' && point + 1 < to && skipDigits(utf8, point + 1, to) == to;
  }

  /** The value without the white space around it, or null if it has none there. */
  private static byte @Nullable [] stripped(byte[] utf8, int from, int to) {
    // Bytes are signed, so this passes only ASCII characters after the space.
    if (from == to || (utf8[from] > ' ' && utf8[to - 1] > ' ')) {
      return null;
    }
    String text = new String(utf8, from, to - from, StandardCharsets.UTF_8);
    String stripped = Text.strip(text);
    return stripped.length() == text.length() ? null : stripped.getBytes(StandardCharsets.UTF_8);
  }

  /** The value of 1 to 18 digits, or -1 for anything else. */
  public static long smallNatural(byte[] utf8, int from, int to) {
    if (to == from || to - from > SMALL_DIGITS) {
      return -1;
    }
    if (to - from <= Long.BYTES) {
      return eightDigits(ByteReader.paddedLongAt(utf8, from), to - from);
    }
    long value = 0;
    for (int at = from; at < to; at++) {
      int digit = utf8[at] - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      value = 10 * value + digit;
    }
    return value;
  }

  /** The same for the first few bytes of a word, without a loop whose end is hard to predict. */
  private static long eightDigits(long word, int length) {
    long digits = (word ^ 0x3030303030303030L) << (Long.SIZE - Byte.SIZE * length);
    if (((digits | (digits + 0x0606060606060606L)) & 0xF0F0F0F0F0F0F0F0L) != 0) {
      return -1;
    }
    digits = (10 * digits + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
    digits = (100 * digits + (digits >>> 16)) & 0x0000FFFF0000FFFFL;
    return (10_000 * digits + (digits >>> 32)) & 0xFFFFFFFFL;
  }

  private static int skipDigits(byte[] utf8, int from, int end) {
    int at = from;
    while (at < end && utf8[at] >= '0' && utf8[at] <= '9') {
      at++;
    }
    return at;
  }
}
