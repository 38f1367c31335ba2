package org.evenmatch.score.listed;

import java.util.Arrays;
import org.evenmatch.base.Waits;
import org.evenmatch.score.measure.Dictionary;

/** Equality. The lists' numbers settle all pairs of single values. */
final class ExactCheck extends PairCheck {
  /** From this length on, hashing two lists is cheaper than trying all pairs of their values. */
  private static final int LONG_LIST = 16;

  ExactCheck(Batch batch, int field) {
    super(batch, field);
  }

  @Override
  long decide(long pairs, long same) {
    long holding = same;
    if (!lists.hasSeveral(field)) {
      return holding;
    }
    int[] numbers = batch.numbers(field);
    long open = 0;
    for (long rest = pairs & ~same; rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      int values = lists.count(numbers[batch.left[pair]]) + lists.count(numbers[batch.right[pair]]);
      open |= (2L - values) >>> 63 << pair;
    }
    for (; open != 0; open &= open - 1) {
      int pair = Long.numberOfTrailingZeros(open);
      holding |= shareValue(numbers[batch.left[pair]], numbers[batch.right[pair]]) ? 1L << pair : 0;
    }
    return holding;
  }

  private boolean shareValue(int one, int other) {
    if (Math.min(lists.count(one), lists.count(other)) >= LONG_LIST) {
      return lists.count(one) < lists.count(other) ? lookUp(one, other) : lookUp(other, one);
    }
    int[] starts = lists.starts(one);
    int[] otherStarts = lists.starts(other);
    for (int a = lists.first(one); a < lists.end(one); a++) {
      for (int b = lists.first(other); b < lists.end(other); b++) {
        if (Arrays.equals(
            lists.bytes(one),
            starts[a],
            starts[a + 1],
            lists.bytes(other),
            otherStarts[b],
            otherStarts[b + 1])) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean lookUp(int shorter, int longer) {
    Waits.checkInterrupt();
    Dictionary values = new Dictionary(lists.count(shorter));
    int[] starts = lists.starts(shorter);
    for (int value = lists.first(shorter); value < lists.end(shorter); value++) {
      values.add(lists.bytes(shorter), starts[value], starts[value + 1]);
    }
    starts = lists.starts(longer);
    for (int value = lists.first(longer); value < lists.end(longer); value++) {
      if (values.find(lists.bytes(longer), starts[value], starts[value + 1]) >= 0) {
        return true;
      }
    }
    return false;
  }
}
