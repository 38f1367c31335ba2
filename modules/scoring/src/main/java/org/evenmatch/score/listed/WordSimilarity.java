package org.evenmatch.score.listed;

import static org.evenmatch.score.listed.WordSets.ALL;
import static org.evenmatch.score.listed.WordSets.ANY;
import static org.evenmatch.score.listed.WordSets.FIRST_SET;
import static org.evenmatch.score.listed.WordSets.LARGEST;

import org.evenmatch.base.Waits;

/** The Jaccard similarity or the overlap of sets of words. Signatures settle most unlike pairs. */
final class WordSimilarity extends ListSimilarity {
  /** The bits after the point in a share of a set's words. */
  private static final int POINT = 24;

  private final WordSets sets;

  /** The share of a set's words that the other set may lack, rounded up. */
  private final long share;

  /** Whether shared words are counted against the smaller set instead of the union. */
  private final boolean overlap;

  WordSimilarity(WordSets sets, double least, double enough, boolean overlap) {
    super(sets.lists, least, enough);
    share = (long) ((1 - least) * (1 << POINT)) + 1;
    this.sets = sets;
    this.overlap = overlap;
  }

  /** Under both measures, the smaller set may have only a certain share of words to itself. */
  @Override
  boolean paysToSearch() {
    return true;
  }

  @Override
  long candidates(int[] left, int[] right, long pairs) {
    long[] table = sets.reserve();
    long open = 0;
    for (long rest = pairs; rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      int a = sets.of(left[pair]);
      int b = sets.of(right[pair]);
      long room =
          room(table[a + ALL], table[a + LARGEST], table[b + ANY])
              & room(table[b + ALL], table[b + LARGEST], table[a + ANY]);
      open |= ~room >>> 63 << pair;
    }
    return open;
  }

  @Override
  double measure(int one, int other) {
    double best = search(one, other, 0, 0);
    return best >= enough ? best : search(other, one, 1, best);
  }

  /** Tries the pairs whose set from {@code one} is smaller by at least {@code margin} words. */
  private double search(int one, int other, int margin, double soFar) {
    int first = (int) sets.table[sets.of(one) + FIRST_SET];
    int otherFirst = (int) sets.table[sets.of(other) + FIRST_SET];
    int otherEnd = otherFirst + lists.count(other);
    int summary = sets.of(other);
    long any = sets.table[summary + ANY];
    double best = soFar;
    for (int a = first, end = first + lists.count(one); a < end && best < enough; a++) {
      long signature = sets.signature(a);
      int count = sets.count(a);
      if (room(signature, count, any) < 0
          || !sets.mayLackOnly((int) ((count * share) >> POINT), a, summary)) {
        continue;
      }
      Waits.checkInterrupt();
      for (int b = otherFirst; b < otherEnd && best < enough; b++) {
        if (room(signature, count, sets.signature(b)) >= 0) {
          int size = sets.size(one, a);
          int otherSize = sets.size(other, b);
          if (otherSize - size >= margin) {
            int shared = sets.shared(a, b);
            best = Math.max(best, (double) shared / (overlap ? size : size + otherSize - shared));
          }
        }
      }
    }
    return best;
  }

  /** Negative if another signature lacks more than that share of a set. */
  private long room(long signature, long size, long other) {
    return size * share - ((long) Long.bitCount(signature & ~other) << POINT);
  }
}
