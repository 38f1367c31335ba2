package org.evenmatch.score.listed;

import org.evenmatch.base.Waits;
import org.evenmatch.score.kernel.ShortEdits;

/** The edit distance, negated. Lengths and letter counts settle most pairs of unlike values. */
final class EditSimilarity extends ListSimilarity {
  /** From this limit on, counting letters is quicker than measuring. */
  private static final int WIDE = 4;

  private final long limit;
  private final ShortEdits edits;
  private final LetterCounts letters;

  EditSimilarity(Lists lists, double least, double enough, ShortEdits edits, LetterCounts letters) {
    super(lists, least, enough);
    limit = (long) -least;
    this.edits = edits;
    this.letters = letters;
  }

  @Override
  boolean paysToSearch() {
    return limit >= WIDE;
  }

  @Override
  long candidates(int[] left, int[] right, long pairs) {
    if (limit < WIDE) {
      return pairs;
    }
    long[] table = letters.reserve();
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
    for (long rest = open; rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      long fewest = letters.leastEdits(left[pair], right[pair]);
      open ^= (limit - fewest) >>> 63 << pair;
    }
    return open;
  }

  @Override
  double measure(int one, int other) {
    int[] starts = lists.starts(one);
    int[] otherStarts = lists.starts(other);
    long best = limit + 1;
    for (int a = lists.first(one); a < lists.end(one) && -best < enough; a++) {
      for (int b = lists.first(other); b < lists.end(other) && -best < enough; b++) {
        Waits.checkInterrupt();
        int distance =
            edits.distance(
                lists.bytes(one),
                starts[a],
                starts[a + 1],
                lists.bytes(other),
                otherStarts[b],
                otherStarts[b + 1],
                (int) -enough,
                (int) (best - 1));
        best = Math.min(best, distance);
      }
    }
    return (double) -best;
  }
}
