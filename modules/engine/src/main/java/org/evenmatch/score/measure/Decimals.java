package org.evenmatch.score.measure;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import org.evenmatch.base.Waits;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberInput;

/** Plain decimals: an optional minus, ASCII digits, and optionally a point and more digits. */
public final class Decimals {
  private static final int SMALL_DIGITS = 18;

  private Decimals() {}

  public static boolean isPlain(byte[] utf8, int offset, int length) {
    int end = offset + length;
    int start = length > 0 && utf8[offset] == '-' ? offset + 1 : offset;
    int point = skipDigits(utf8, start, end);
    if (point == start || point == end) {
      return point != start;
    }
    return utf8[point] == '.' && point + 1 < end && skipDigits(utf8, point + 1, end) == end;
  }

  /** The value, or null if it is no plain decimal. */
  public static @Nullable BigDecimal parse(byte[] utf8, int from, int to) {
    long natural = smallNatural(utf8, from, to);
    if (natural >= 0) {
      return BigDecimal.valueOf(natural);
    }
    Waits.checkInterrupt();
    // BigDecimal's own parser is quadratic, and would take minutes for the longest value.
    return isPlain(utf8, from, to - from)
        ? NumberInput.parseBigDecimal(
            new String(utf8, from, to - from, StandardCharsets.ISO_8859_1), true)
        : null;
  }

  /** The value of 1 to 18 digits, or -1 for anything else. */
  public static long smallNatural(byte[] utf8, int from, int to) {
    if (to == from || to - from > SMALL_DIGITS) {
      return -1;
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

  private static int skipDigits(byte[] utf8, int from, int end) {
    int at = from;
    while (at < end && utf8[at] >= '0' && utf8[at] <= '9') {
      at++;
    }
    return at;
  }
}
