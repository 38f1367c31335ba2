package org.evenmatch.score.kernel;

import org.evenmatch.base.ByteReader;

/** Reads valid UTF-8 without making strings. */
public final class Utf8 {
  private static final long HIGH_BITS = 0x8080808080808080L;

  private Utf8() {}

  /** The number of code points. */
  public static int count(byte[] bytes, int from, int to) {
    int count = to - from;
    for (int at = from; at < to; at += Long.BYTES) {
      long word = ByteReader.wordAt(bytes, at, to);
      count -= Long.bitCount(word & ~(word << 1) & HIGH_BITS);
    }
    return count;
  }

  /** Whether two texts are ASCII. One loop takes both, as the end of each would be mispredicted. */
  static boolean areAscii(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo) {
    int shorter = Math.min(aTo - aFrom, bTo - bFrom);
    if (shorter < Long.BYTES || Math.max(aTo - aFrom, bTo - bFrom) > shorter + Long.BYTES) {
      return isAscii(a, aFrom, aTo) && isAscii(b, bFrom, bTo);
    }
    long all =
        ByteReader.longAt(a, aTo - Long.BYTES)
            | ByteReader.longAt(b, bTo - Long.BYTES)
            | ByteReader.longAt(a, aFrom + shorter - Long.BYTES)
            | ByteReader.longAt(b, bFrom + shorter - Long.BYTES);
    for (int at = 0; at < shorter - Long.BYTES; at += Long.BYTES) {
      all |= ByteReader.longAt(a, aFrom + at) | ByteReader.longAt(b, bFrom + at);
    }
    return (all & HIGH_BITS) == 0;
  }

  private static boolean isAscii(byte[] bytes, int from, int to) {
    long all = 0;
    for (int at = from; at < to; at += Long.BYTES) {
      all |= ByteReader.wordAt(bytes, at, to);
    }
    return (all & HIGH_BITS) == 0;
  }

  /** The number of equal bytes before two ends, up to {@code most}. */
  public static int commonSuffix(byte[] a, int aTo, byte[] b, int bTo, int most) {
    int suffix = 0;
    while (suffix < most && Math.min(aTo, bTo) - suffix >= Long.BYTES) {
      long difference =
          ByteReader.longAt(a, aTo - suffix - Long.BYTES)
              ^ ByteReader.longAt(b, bTo - suffix - Long.BYTES);
      suffix += Long.numberOfLeadingZeros(difference) >>> 3;
      if (difference != 0) {
        return Math.min(suffix, most);
      }
    }
    while (suffix < most && a[aTo - 1 - suffix] == b[bTo - 1 - suffix]) {
      suffix++;
    }
    return Math.min(suffix, most);
  }

  /** Whether this byte is inside a code point and not its first. */
  public static boolean continues(byte unit) {
    return unit < -64;
  }

  /** The number of bytes in the code point that starts with this byte. */
  public static int width(byte first) {
    return first >= 0 ? 1 : Integer.numberOfLeadingZeros(~first << 24);
  }

  public static int codePointAt(byte[] bytes, int at) {
    int width = width(bytes[at]);
    int codePoint = width == 1 ? bytes[at] : bytes[at] & (0x7F >> width);
    for (int i = 1; i < width; i++) {
      codePoint = codePoint << 6 | (bytes[at + i] & 0x3F);
    }
    return codePoint;
  }

  /** Writes the code points to {@code out} from {@code start} on, and returns their end. */
  public static int decode(byte[] bytes, int from, int to, int[] out, int start) {
    int end = start;
    int at = from;
    for (; at < to && bytes[at] >= 0; at++) {
      out[end++] = bytes[at];
    }
    for (; at < to; at += width(bytes[at])) {
      out[end++] = codePointAt(bytes, at);
    }
    return end;
  }
}
