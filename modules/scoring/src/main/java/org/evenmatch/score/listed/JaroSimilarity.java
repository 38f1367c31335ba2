package org.evenmatch.score.listed;

import org.evenmatch.base.Waits;
import org.evenmatch.score.kernel.TextPair;

/** Jaro-Winkler similarity. The letters of values that start differently settle most such pairs. */
final class JaroSimilarity extends ListSimilarity {
  private static final double ROUNDING = 1e-12;

  private final TextPair texts;

  /** For a single ASCII value, a bit for each of 32 buckets of letters, and one if it recurs. */
  private final Summaries letters;

  JaroSimilarity(Lists lists, double least, double enough, TextPair texts) {
    super(lists, least, enough);
    this.texts = texts;
    letters =
        new Summaries(lists, 1) {
          @Override
          void summarize(int list, int at) {
            int[] starts = lists.starts(list);
            table[at] =
                letters(lists.bytes(list), starts[lists.first(list)], starts[lists.end(list)]);
          }
        };
  }

  @Override
  boolean paysToSearch() {
    return false;
  }

  @Override
  long candidates(int[] left, int[] right, long pairs) {
    letters.reserve();
    return pairs;
  }

  @Override
  double measure(int one, int other) {
    byte[] bytes = lists.bytes(one);
    byte[] otherBytes = lists.bytes(other);
    int[] starts = lists.starts(one);
    int[] otherStarts = lists.starts(other);
    int first = lists.first(one);
    int otherFirst = lists.first(other);
    if (lists.count(one) + lists.count(other) == 2) {
      int from = starts[first];
      int to = starts[first + 1];
      int otherFrom = otherStarts[otherFirst];
      int otherTo = otherStarts[otherFirst + 1];
      return bytes[from] != otherBytes[otherFrom]
              && areFar(one, to - from, other, otherTo - otherFrom)
          ? -1
          : measure(bytes, from, to, otherBytes, otherFrom, otherTo);
    }
    double best = -1;
    for (int a = first; a < lists.end(one) && best < enough; a++) {
      for (int b = otherFirst; b < lists.end(other) && best < enough; b++) {
        Waits.checkInterrupt();
        best =
            Math.max(
                best,
                measure(
                    bytes,
                    starts[a],
                    starts[a + 1],
                    otherBytes,
                    otherStarts[b],
                    otherStarts[b + 1]));
      }
    }
    return best;
  }

  private double measure(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo) {
    texts.load(a, aFrom, aTo, b, bFrom, bTo);
    return texts.jaroWinklerFloor() >= enough + ROUNDING
        ? enough
        : texts.jaroWinkler(least - ROUNDING);
  }

  /** Whether two values without a common prefix have too few letters to match. */
  private boolean areFar(int one, int length, int other, int otherLength) {
    long a = letters.table[letters.of(one)];
    long b = letters.table[letters.of(other)];
    double matches = Math.min(length - Long.bitCount(a & ~b), otherLength - Long.bitCount(b & ~a));
    return a != 0
        && b != 0
        && matches * ((double) length + otherLength)
            < (3 * least - 1 - ROUNDING) * length * otherLength;
  }

  /** Gives 0 for a text that is not ASCII. */
  private static long letters(byte[] bytes, int from, int to) {
    int once = 0;
    int twice = 0;
    int all = 0;
    for (int at = from; at < to; at++) {
      twice |= once & (1 << bytes[at]);
      once |= 1 << bytes[at];
      all |= bytes[at];
    }
    return all < 0 ? 0 : (long) twice << Integer.SIZE | Integer.toUnsignedLong(once);
  }
}
