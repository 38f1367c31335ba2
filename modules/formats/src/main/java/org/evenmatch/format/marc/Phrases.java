package org.evenmatch.format.marc;

import java.util.stream.Stream;

/** Tells in one pass over a text whether it has any of some phrases. */
final class Phrases {
  private final String[] phrases;

  /** For the low bits of two letters, the phrases that may start with them, one bit each. */
  private final long[] byStart = new long[1 << 10];

  /** Takes at most 64 phrases of at least two characters. */
  Phrases(String... phrases) {
    this.phrases = phrases.clone();
    for (int i = 0; i < phrases.length; i++) {
      byStart[pair(phrases[i], 0)] |= 1L << i;
    }
  }

  static Phrases union(Phrases... groups) {
    return new Phrases(
        Stream.of(groups).flatMap(group -> Stream.of(group.phrases)).toArray(String[]::new));
  }

  boolean anyIn(String text) {
    for (int at = 0; at + 1 < text.length(); at++) {
      for (long some = byStart[pair(text, at)]; some != 0; some &= some - 1) {
        if (text.startsWith(phrases[Long.numberOfTrailingZeros(some)], at)) {
          return true;
        }
      }
    }
    return false;
  }

  private static int pair(String text, int at) {
    return ((text.charAt(at) & 31) << 5) | (text.charAt(at + 1) & 31);
  }
}
