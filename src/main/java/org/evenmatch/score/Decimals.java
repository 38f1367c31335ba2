package org.evenmatch.score;

/** Plain decimals: an optional minus, ASCII digits, and optionally a point and more digits. */
public final class Decimals {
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

  private static int skipDigits(byte[] utf8, int from, int end) {
    int at = from;
    while (at < end && utf8[at] >= '0' && utf8[at] <= '9') {
      at++;
    }
    return at;
  }
}
