package org.evenmatch.job;

import org.evenmatch.base.ByteWriter;

/**
 * Runs the words of each clause together, so that clauses can be compared as words are. A clause
 * ends at punctuation or before "by". Articles and "and" are left out.
 */
final class Clauses {
  private static final long FIVE_BYTES = 0xFF_FFFF_FFFFL;
  private static final int SMALL_LETTERS = 0x2020_2020;
  private static final long THE = window(" the ");
  private static final long AND = window(" and ");
  private static final long BY = window(" by ");
  private static final long DASH = window("--");

  /** By byte, what it is written as, or 0 if it is left out. */
  private static final byte[] WRITTEN = new byte[256];

  static {
    for (int c = 0; c < WRITTEN.length; c++) {
      boolean inWord = c >= 0x80 || Character.isLetterOrDigit(c);
      WRITTEN[c] = (byte) (inWord ? c : ",.:;/([=?!".indexOf(c) >= 0 ? ' ' : 0);
    }
  }

  private Clauses() {}

  /** Writes each byte without a branch, and mends the result when a small word has gone by. */
  static void join(byte[] utf8, int offset, int length, FieldBuilder results) {
    ByteWriter out = results.bytes();
    int size = out.size();
    byte[] target = out.room(length + 1);
    long last = ' ';
    for (int at = offset + leadingArticle(utf8, offset, length); at < offset + length; at++) {
      int next = utf8[at] & 0xFF;
      byte written = WRITTEN[next];
      target[size] = written;
      size += -(written & 0xFF) >>> 31;
      last = (last << 8) | next;
      long word = (last | SMALL_LETTERS) & FIVE_BYTES;
      if (word == THE || word == AND) {
        size -= 3;
      } else if ((int) last == BY && at - offset >= 3) {
        target[size - 2] = ' ';
        target[size - 1] = 'b';
        target[size++] = 'y';
      } else if ((char) last == DASH) {
        target[size++] = ' ';
      }
    }
    out.truncate(size);
    results.endValue();
  }

  /** The length of an "a" or "an" at the start, or else 0. */
  private static int leadingArticle(byte[] utf8, int offset, int length) {
    int end = length > 2 && (utf8[offset + 1] | ' ') == 'n' ? 2 : 1;
    return length > end && (utf8[offset] | ' ') == 'a' && (utf8[offset + end] | ' ') == ' '
        ? end
        : 0;
  }

  private static long window(String text) {
    return text.chars().asLongStream().reduce(0, (last, next) -> (last << 8) | next);
  }
}
