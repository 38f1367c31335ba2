package org.evenmatch.score.listed;

import java.util.Arrays;
import org.evenmatch.base.Waits;
import org.evenmatch.score.measure.Dictionary;

/** Equality. Only pairs with several values on a side need more than {@link Field#same}. */
final class ExactCheck extends ValueCheck {
  /** From this length on, hashing two lists is cheaper than trying all pairs of their values. */
  private static final int LONG_LIST = 16;

  /** For each place, a bit for each of its values, which other values may share. */
  private final PlaceNumbers signatures;

  ExactCheck(PairWindow window, Field field) {
    super(window, field);
    signatures =
        new PlaceNumbers(window) {
          @Override
          void fill(long[] numbers, int from, int to) {
            for (int place = from; place < to; place++) {
              numbers[place] = signature(place);
            }
          }
        };
  }

  @Override
  long decide(long pairs) {
    long same = same(pairs);
    long lists = field.several(pairs & ~same);
    if (lists == 0) {
      return same;
    }
    long[] ofPlace = signatures.get();
    long open = 0;
    for (; lists != 0; lists &= lists - 1) {
      int pair = Long.numberOfTrailingZeros(lists);
      long shared = ofPlace[window.left[pair]] & ofPlace[window.right[pair]];
      open |= (shared | -shared) >>> 63 << pair;
    }
    return same | tryAll(open);
  }

  private long signature(int place) {
    long bits = 0;
    for (int value = field.first(place), end = field.end(place); value < end; value++) {
      long tag = Field.tagOf(field.bytes, field.starts[value], field.starts[value + 1]);
      bits |= 1L << ((tag * 0xD6E8FEB86659FD93L) >>> 58);
    }
    return bits;
  }

  @Override
  boolean holdsForAny(int one, int other) {
    int count = field.end(one) - field.first(one);
    int otherCount = field.end(other) - field.first(other);
    if (Math.min(count, otherCount) >= LONG_LIST) {
      return count < otherCount ? lookUp(one, other) : lookUp(other, one);
    }
    return super.holdsForAny(one, other);
  }

  @Override
  boolean holds(int one, int other) {
    int[] starts = field.starts;
    return Arrays.equals(
        field.bytes, starts[one], starts[one + 1], field.bytes, starts[other], starts[other + 1]);
  }

  private boolean lookUp(int shorter, int longer) {
    Waits.checkInterrupt();
    Dictionary values = new Dictionary(field.end(shorter) - field.first(shorter));
    for (int value = field.first(shorter); value < field.end(shorter); value++) {
      values.add(field.bytes, field.starts[value], field.starts[value + 1]);
    }
    for (int value = field.first(longer); value < field.end(longer); value++) {
      if (values.find(field.bytes, field.starts[value], field.starts[value + 1]) >= 0) {
        return true;
      }
    }
    return false;
  }
}
