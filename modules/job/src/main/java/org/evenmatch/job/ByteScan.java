package org.evenmatch.job;

import org.evenmatch.base.ByteReader;

/** Tests eight bytes at once. A mark is the top bit of a byte. */
final class ByteScan {
  static final long BYTES = 0x0101010101010101L;
  static final long TOP_BITS = BYTES << 7;

  /** Moves the eight marks into the highest byte. */
  private static final long GATHER_MARKS = 0x0002040810204081L;

  private ByteScan() {}

  /** Marks the bytes that are this ASCII character. */
  static long equal(long word, char c) {
    long others = word ^ (c * BYTES);
    return ~(((others & ~TOP_BITS) + ~TOP_BITS) | others) & TOP_BITS;
  }

  /** Marks the ASCII bytes that lie in a range. */
  static long within(long word, char first, char last) {
    long low = word & ~TOP_BITS;
    return (low + (0x80 - first) * BYTES) & ~(low + (0x7F - last) * BYTES) & ~word & TOP_BITS;
  }

  /** Marks the bytes from one offset on that lie before another. There must be at least one. */
  static long inside(int at, int to) {
    return TOP_BITS >>> (8 * Math.max(0, at + Long.BYTES - to));
  }

  /** The marked bytes, closed up. */
  static long only(long word, long marks) {
    return Long.compress(word, (marks >>> 7) * 0xFF);
  }

  /** The offset of the first marked byte of the word at {@code at}, or {@code to} if it is less. */
  static int first(long marks, int at, int to) {
    return Math.min(to, at + (Long.numberOfTrailingZeros(marks) >>> 3));
  }

  /** The offset of the first byte in a range of ASCII, or else {@code to}. */
  static int find(byte[] bytes, int from, int to, char first, char last) {
    for (int at = from; at < to; at += Long.BYTES) {
      long marks = within(ByteReader.paddedLongAt(bytes, at), first, last);
      if (marks != 0) {
        return first(marks, at, to);
      }
    }
    return to;
  }

  /** A bit for each space among up to 64 bytes. There must be at least one byte. */
  static long spaces(byte[] bytes, int from, int to) {
    int length = Math.min(Long.SIZE, to - from);
    long spaces = 0;
    for (int at = 0; at < length; at += Long.BYTES) {
      long marks = equal(ByteReader.paddedLongAt(bytes, from + at), ' ');
      spaces |= ((marks * GATHER_MARKS) >>> 56) << at;
    }
    return spaces & (-1L >>> -length);
  }

  static int digitsEnd(byte[] bytes, int from, int to) {
    for (int at = from; at < to; at += Long.BYTES) {
      long others = within(ByteReader.paddedLongAt(bytes, at), '0', '9') ^ TOP_BITS;
      if (others != 0) {
        return first(others, at, to);
      }
    }
    return to;
  }

  static boolean isDigit(int c) {
    return c >= '0' && c <= '9';
  }
}
