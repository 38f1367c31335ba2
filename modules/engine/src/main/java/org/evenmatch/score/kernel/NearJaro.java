package org.evenmatch.score.kernel;

import org.evenmatch.base.ByteReader;

/**
 * Jaro's matching for two ASCII texts of up to 64 letters, which differ only in their first few.
 * Each letter of the alphabet is matched without regard to the others. One that occurs only in the
 * common suffix therefore matches in all its places, and only those first few need a search.
 */
final class NearJaro {
  /** The most letters that both texts together may have before their common suffix. */
  static final int MOST_LETTERS = 5;

  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  /** The places without a match, as bits. */
  private long longerLeft;

  private long shorterLeft;

  /** Matches two texts whose lengths differ by at most {@code window}, and counts the matches. */
  int match(byte[] a, int aFrom, int longer, byte[] b, int bFrom, int shorter, int suffix, int window) {
    longerLeft = 0;
    shorterLeft = 0;
    int own = longer - suffix;
    for (int at = 0; at < own + shorter - suffix; at++) {
      byte letter = at < own ? a[aFrom + at] : b[bFrom + at - own];
      long free = places(b, bFrom, shorter, letter);
      for (long rest = places(a, aFrom, longer, letter); rest != 0; rest &= rest - 1) {
        int place = Long.numberOfTrailingZeros(rest);
        long open = free & (-1L << Math.max(0, place - window)) & (-1L >>> Math.max(0, 63 - place - window));
        free ^= open & -open;
        longerLeft |= ~(open | -open) >>> 63 << place;
      }
      shorterLeft |= free;
    }
    return shorter - Long.bitCount(shorterLeft);
  }

  /** How many of the matches, in their order in each text, have different letters. */
  int outOfOrder(byte[] a, int aFrom, byte[] b, int bFrom, int matches) {
    int differing = 0;
    for (int i = 0, j = 0, left = matches; left > 0; ) {
      i += Long.numberOfTrailingZeros(~(longerLeft >>> i));
      j += Long.numberOfTrailingZeros(~(shorterLeft >>> j));
      int run = Math.min(left, Long.numberOfTrailingZeros(longerLeft >>> i | shorterLeft >>> j | 256));
      long difference = ByteReader.paddedLongAt(a, aFrom + i) ^ ByteReader.paddedLongAt(b, bFrom + j);
      differing += Long.bitCount(nonZero(difference) << (Long.SIZE - Byte.SIZE * run));
      i += run;
      j += run;
      left -= run;
    }
    return differing;
  }

  /** A bit for each place of a letter in a text, which must not be empty. */
  private static long places(byte[] text, int from, int length, byte letter) {
    long places = 0;
    for (int at = 0; at < length; at += Long.BYTES) {
      long equal = nonZero(ByteReader.paddedLongAt(text, from + at) ^ (letter * ONES)) ^ HIGH_BITS;
      places |= (equal * 0x0002040810204081L) >>> 56 << at;
    }
    return places & (-1L >>> -length);
  }

  /** The high bit of each byte whose other bits are not all zero. */
  private static long nonZero(long bytes) {
    return ((bytes | HIGH_BITS) - ONES) & HIGH_BITS;
  }
}
