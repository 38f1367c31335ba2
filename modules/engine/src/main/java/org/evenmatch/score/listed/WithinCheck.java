package org.evenmatch.score.listed;

import java.math.BigDecimal;
import org.evenmatch.base.Waits;
import org.evenmatch.score.measure.Decimals;

/** The distance between decimals. */
final class WithinCheck extends PairCheck {
  private final BigDecimal distance;

  /** The distance rounded down, for pairs of integers. */
  private final long wholeDistance;

  private final Naturals naturals;

  /** For each list, its value if that is a single small natural number, and otherwise -1. */
  static final class Naturals extends Summaries {
    Naturals(Lists lists) {
      super(lists, 1);
    }

    @Override
    void summarize(int list, int at) {
      int[] starts = lists.starts(list);
      int value = lists.first(list);
      table[at] =
          lists.count(list) > 1
              ? -1
              : Decimals.smallNatural(lists.bytes(list), starts[value], starts[value + 1]);
    }
  }

  WithinCheck(Batch batch, int field, BigDecimal distance, Naturals naturals) {
    super(batch, field);
    this.distance = distance;
    this.naturals = naturals;
    wholeDistance =
        distance.compareTo(BigDecimal.ONE) < 0
            ? 0
            : distance.min(BigDecimal.valueOf(Long.MAX_VALUE)).longValue();
  }

  @Override
  long decide(long pairs, long same) {
    int[] numbers = batch.numbers(field);
    long[] table = naturals.reserve();
    long holding = 0;
    for (long rest = pairs; rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      int one = numbers[batch.left[pair]];
      int other = numbers[batch.right[pair]];
      long a = table[naturals.of(one)];
      long b = table[naturals.of(other)];
      if ((a | b) >= 0) {
        holding |= ~(wholeDistance - Math.abs(a - b)) >>> 63 << pair;
      } else if (holds(one, other)) {
        holding |= 1L << pair;
      }
    }
    return holding;
  }

  private boolean holds(int one, int other) {
    int[] starts = lists.starts(one);
    int[] otherStarts = lists.starts(other);
    for (int a = lists.first(one); a < lists.end(one); a++) {
      Waits.checkInterrupt();
      for (int b = lists.first(other); b < lists.end(other); b++) {
        if (holds(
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

  private boolean holds(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo) {
    long small = Decimals.smallNatural(a, aFrom, aTo);
    long otherSmall = Decimals.smallNatural(b, bFrom, bTo);
    if ((small | otherSmall) >= 0) {
      return Math.abs(small - otherSmall) <= wholeDistance;
    }
    BigDecimal one = Decimals.parse(a, aFrom, aTo);
    BigDecimal other = Decimals.parse(b, bFrom, bTo);
    return one != null && other != null && one.subtract(other).abs().compareTo(distance) <= 0;
  }
}
