package org.evenmatch.score;

import org.evenmatch.score.kernel.Jaro;
import org.evenmatch.score.kernel.JaroLanes;
import org.evenmatch.score.kernel.Lanes;
import org.evenmatch.score.kernel.TextPair;
import org.evenmatch.score.kernel.Texts;

/** Jaro-Winkler similarity. */
final class JaroMeasure extends TextMeasure {
  private static final double ROUNDING = 1e-12;

  private final JaroLanes kernel;
  private final double least;
  private final double leastJaro;

  JaroMeasure(Ladder ladder, Lanes lanes, TextPair pair, JaroLanes kernel) {
    super(ladder, lanes, pair);
    this.kernel = kernel;
    least = ladder.least() - ROUNDING;
    leastJaro = Jaro.leastFor(least, Jaro.MAX_PREFIX) - ROUNDING;
  }

  @Override
  public int level(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo) {
    pair.load(a, aFrom, aTo, b, bFrom, bTo);
    return ladder.level(pair.jaroWinkler(least));
  }

  @Override
  boolean canReach(int shorter, int longer) {
    return shorter >= (3 * leastJaro - 2) * longer;
  }

  @Override
  long compare(Texts texts, int text, Texts group, int first, int count) {
    long found = kernel.compare(texts, text, count, (float) leastJaro);
    int length = texts.length(text);
    for (long rest = found; rest != 0; rest &= rest - 1) {
      int lane = Long.numberOfTrailingZeros(rest);
      int other = group.length(first + lane);
      int prefix = texts.sharedPrefix(text, group, first + lane, Math.min(Jaro.MAX_PREFIX, other));
      laneLevels[lane] =
          ladder.level(
              Jaro.similarity(
                  kernel.matches(lane), kernel.outOfOrder(lane), length, other, prefix));
    }
    return found;
  }

  @Override
  public double cost(double length) {
    return length / 40 + length * length / 1000;
  }
}
