package org.evenmatch.score.listed;

import java.math.BigDecimal;
import org.evenmatch.score.measure.Decimals;

/** The distance between decimals. */
final class WithinCheck extends ValueCheck {
  private final BigDecimal distance;

  /** The distance rounded down, for pairs of integers. */
  private final long wholeDistance;

  private final Naturals naturals;

  /** For each place, its value if that is a single small natural number, and otherwise -1. */
  static final class Naturals extends PlaceNumbers {
    private final Field field;

    Naturals(PairWindow window, Field field) {
      super(window);
      this.field = field;
    }

    @Override
    void fill(long[] numbers, int from, int to) {
      for (int place = from; place < to; place++) {
        int value = field.first(place);
        numbers[place] = field.end(place) == value + 1 ? natural(field, value) : -1;
      }
    }
  }

  WithinCheck(PairWindow window, Naturals naturals, BigDecimal distance) {
    super(window, naturals.field);
    this.distance = distance;
    this.naturals = naturals;
    wholeDistance =
        distance.compareTo(BigDecimal.ONE) < 0
            ? 0
            : distance.min(BigDecimal.valueOf(Long.MAX_VALUE)).longValue();
  }

  @Override
  long decide(long pairs) {
    long[] ofPlace = naturals.get();
    long holding = 0;
    long others = 0;
    for (long rest = pairs; rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      long a = ofPlace[window.left[pair]];
      long b = ofPlace[window.right[pair]];
      holding |= ~(wholeDistance - Math.abs(a - b)) >>> 63 << pair;
      others |= (a | b) >>> 63 << pair;
    }
    return (holding & ~others) | tryAll(others);
  }

  @Override
  boolean holds(int one, int other) {
    long small = natural(field, one);
    long otherSmall = natural(field, other);
    if ((small | otherSmall) >= 0) {
      return Math.abs(small - otherSmall) <= wholeDistance;
    }
    BigDecimal a = Decimals.parse(field.bytes, field.starts[one], field.starts[one + 1]);
    BigDecimal b = Decimals.parse(field.bytes, field.starts[other], field.starts[other + 1]);
    return a != null && b != null && a.subtract(b).abs().compareTo(distance) <= 0;
  }

  private static long natural(Field field, int value) {
    return Decimals.smallNatural(field.bytes, field.starts[value], field.starts[value + 1]);
  }
}
