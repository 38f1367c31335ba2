package org.evenmatch.score.listed;

import org.evenmatch.base.Waits;
import org.evenmatch.score.kernel.TextPair;

/** The edit distance, negated. Lengths and letter counts settle most pairs of unlike values. */
final class EditSimilarity extends Similarity {
  /** Up to this limit, the common prefix and suffix tell the distance sooner than any bound. */
  static final int TRIVIAL = 1;

  private final TextPair texts;
  private final LetterCounts letters;

  EditSimilarity(Lists lists, double enough, TextPair texts) {
    super(lists, enough);
    this.texts = texts;
    letters = new LetterCounts(lists);
  }

  @Override
  long candidates(int[] left, int[] right, long pairs, double threshold) {
    long[] table = letters.reserve();
    long limit = (long) -threshold;
    long open = 0;
    for (long rest = pairs; rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      int a = letters.of(left[pair]);
      int b = letters.of(right[pair]);
      long room =
          (limit + table[a + LetterCounts.LONGEST] - table[b + LetterCounts.SHORTEST])
              | (limit + table[b + LetterCounts.LONGEST] - table[a + LetterCounts.SHORTEST]);
      open |= ~room >>> 63 << pair;
    }
    if (limit <= TRIVIAL) {
      return open;
    }
    for (long rest = open; rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      long edits = letters.leastEdits(left[pair], right[pair]);
      open ^= (limit - edits) >>> 63 << pair;
    }
    return open;
  }

  @Override
  double measure(int one, int other, double least) {
    int[] starts = lists.starts(one);
    int[] otherStarts = lists.starts(other);
    int limit = (int) -least;
    long best = limit + 1L;
    for (int a = lists.first(one); a < lists.end(one) && -best < enough; a++) {
      for (int b = lists.first(other); b < lists.end(other) && -best < enough; b++) {
        Waits.checkInterrupt();
        texts.load(
            lists.bytes(one),
            starts[a],
            starts[a + 1],
            lists.bytes(other),
            otherStarts[b],
            otherStarts[b + 1]);
        best = Math.min(best, texts.levenshtein((int) (best - 1)));
      }
    }
    return (double) -best;
  }
}
