package org.evenmatch.score.measure;

import org.evenmatch.score.kernel.Jaro;
import org.evenmatch.score.kernel.TextPair;
import org.evenmatch.score.kernel.Texts;
import org.evenmatch.score.lanes.JaroLanes;
import org.evenmatch.score.lanes.Lanes;
import org.evenmatch.score.sliced.Letters;
import org.evenmatch.score.sliced.SlicedJaro;
import org.jspecify.annotations.Nullable;

/** Jaro-Winkler similarity. */
final class JaroMeasure extends TextMeasure {
  private static final double ROUNDING = 1e-12;

  private final JaroLanes kernel;
  private final double least;
  private final double leastJaro;

  /** For each length of the common prefix, the Jaro that each level needs. */
  private final float[][] neededJaro;

  JaroMeasure(ThresholdLevels all, Lanes lanes, TextPair pair, JaroLanes kernel) {
    super(all.reachable(), lanes, pair);
    this.kernel = kernel;
    least = thresholds.least() - ROUNDING;
    leastJaro = Jaro.leastFor(least, Jaro.MAX_PREFIX) - ROUNDING;
    neededJaro = new float[Jaro.MAX_PREFIX + 1][thresholds.levels().length];
    for (int prefix = 0; prefix <= Jaro.MAX_PREFIX; prefix++) {
      for (int i = 0; i < thresholds.levels().length; i++) {
        neededJaro[prefix][i] = (float) Jaro.leastFor(thresholds.thresholds()[i], prefix);
      }
    }
  }

  @Override
  int level(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo) {
    pair.load(a, aFrom, aTo, b, bFrom, bTo);
    if (pair.jaroWinklerFloor() >= thresholds.thresholds()[0] + ROUNDING) {
      return firstLevel();
    }
    return thresholds.level(pair.jaroWinkler(least));
  }

  @Override
  boolean canReach(int shorter, int longer) {
    return shorter >= (3 * leastJaro - 2) * longer;
  }

  @Override
  @Nullable Letters letters(Texts texts) {
    return SlicedJaro.pays(texts) ? new Letters(texts, texts.stem()) : null;
  }

  @Override
  void sweep(Index longer, Index shorter, Sweep pairs) {
    if (longer.letters() == null || shorter.letters() == null) {
      super.sweep(longer, shorter, pairs);
    } else {
      SlicedJaro.sweep(
          longer.letters(), shorter.letters(), thresholds.thresholds(), thresholds.levels(), pairs);
    }
  }

  @Override
  void compare(Texts texts, int text, int count, LaneHits hits) {
    long open = kernel.compare(texts, text, count, (float) leastJaro, (float) least);
    for (int prefix = 0; open != 0; prefix++) {
      long longer =
          prefix < Jaro.MAX_PREFIX
              ? open & lanes.having(prefix, texts.codePointAt(text, prefix))
              : 0;
      classify(open & ~longer, prefix, texts.length(text), hits);
      open = longer;
    }
  }

  /** Floats settle the lanes that are clear of a threshold, and exact arithmetic the rest. */
  private void classify(long withPrefix, int prefix, int length, LaneHits hits) {
    long open = withPrefix;
    for (int i = 0; i < thresholds.levels().length && open != 0; i++) {
      long possible = open & kernel.reaching(neededJaro[prefix][i] - JaroLanes.MARGIN);
      if (possible != 0) {
        long sure = possible & kernel.reaching(neededJaro[prefix][i] + JaroLanes.MARGIN);
        hits.add(sure, thresholds.levels()[i]);
        for (long close = possible & ~sure; close != 0; close &= close - 1) {
          double similarity = kernel.similarity(Long.numberOfTrailingZeros(close), length, prefix);
          hits.add(Long.lowestOneBit(close), thresholds.level(similarity));
        }
        open &= ~possible;
      }
    }
  }

  @Override
  public double cost(double length) {
    return length / 80 + length * length / 1200;
  }
}
