package org.evenmatch.base;

/** Looks at eight bytes at a time. */
public final class ByteSearch {
  public static final long HIGH_BITS = 0x8080808080808080L;
  private static final long ONES = 0x0101010101010101L;

  /** The text "00000000". */
  public static final long ZEROS = ONES * '0';

  private ByteSearch() {}

  /** The decimal number that a word spells, or -1 if it has another character. */
  public static int eightDigits(long word) {
    long digits = word - ZEROS;
    if (((digits | (word + ONES * (0x7F - '9'))) & HIGH_BITS) != 0) {
      return -1;
    }
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
    long fours = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
    return (int) (fours * 10_000 + (fours >>> 32));
  }

  /** The high bit of each byte of the word that equals an ASCII character. */
  public static long matches(long word, int character) {
    long difference = word ^ (ONES * character);
    return ~(((difference & ~HIGH_BITS) + ~HIGH_BITS) | difference) & HIGH_BITS;
  }

  /** The same as the lowest eight bits. */
  public static long matchBits(long word, int character) {
    return (matches(word, character) * 0x0002040810204081L) >>> 56;
  }

  /** Like {@link #matches}, but cheaper, as bits above the lowest may be set wrongly. */
  public static long mayMatch(long word, int character) {
    long difference = word ^ (ONES * character);
    return (difference - ONES) & ~difference & HIGH_BITS;
  }

  /** The high bit of each byte from 0xF8 on, which UTF-8 lacks. */
  public static long beyondUtf8(long word) {
    return ((word & ~HIGH_BITS) + (HIGH_BITS >>> 4)) & word & HIGH_BITS;
  }

  /** The first place of an ASCII character other than NUL, or {@code to}. */
  public static int indexOf(byte[] bytes, int character, int from, int to) {
    for (int at = from; at < to; at += Long.BYTES) {
      long found = mayMatch(ByteReader.paddedLongAt(bytes, at), character);
      if (found != 0) {
        return Math.min(to, at + (Long.numberOfTrailingZeros(found) >>> 3));
      }
    }
    return to;
  }

  /** The same for either of two characters. */
  public static int indexOfEither(byte[] bytes, int one, int other, int from, int to) {
    for (int at = from; at < to; at += Long.BYTES) {
      long word = ByteReader.paddedLongAt(bytes, at);
      long found = mayMatch(word, one) | mayMatch(word, other);
      if (found != 0) {
        return Math.min(to, at + (Long.numberOfTrailingZeros(found) >>> 3));
      }
    }
    return to;
  }

  /** The same for one character that is probably far off. */
  public static int distantIndexOf(byte[] bytes, int character, int from, int to) {
    int at = from;
    while (at <= to - 4 * Long.BYTES
        && (mayMatch(ByteReader.longAt(bytes, at), character)
                | mayMatch(ByteReader.longAt(bytes, at + 8), character)
                | mayMatch(ByteReader.longAt(bytes, at + 16), character)
                | mayMatch(ByteReader.longAt(bytes, at + 24), character))
            == 0) {
      at += 4 * Long.BYTES;
    }
    return indexOf(bytes, character, at, to);
  }

  /** Whether the bytes hold an ASCII text. */
  public static boolean contains(byte[] bytes, String text, int from, int to) {
    int last = to - text.length() + 1;
    for (int at = from; (at = indexOf(bytes, text.charAt(0), at, last)) < last; at++) {
      int same = 1;
      while (same < text.length() && bytes[at + same] == text.charAt(same)) {
        same++;
      }
      if (same == text.length()) {
        return true;
      }
    }
    return false;
  }
}
