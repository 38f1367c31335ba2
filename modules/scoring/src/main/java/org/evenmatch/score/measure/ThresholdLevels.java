package org.evenmatch.score.measure;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Levels that each hold from some similarity upwards, in the order of their comparison. */
record ThresholdLevels(int[] levels, double[] thresholds) {
  /** What a similarity may fall short of its threshold by. */
  static final double SLACK = 1e-9;

  int level(double similarity) {
    for (int i = 0; i < levels.length; i++) {
      if (similarity >= thresholds[i]) {
        return levels[i];
      }
    }
    return Measure.NONE;
  }

  /** The same without the levels that earlier ones hide, so that the thresholds fall. */
  ThresholdLevels reachable() {
    int[] kept =
        IntStream.range(0, levels.length).filter(i -> level(thresholds[i]) == levels[i]).toArray();
    return new ThresholdLevels(
        Arrays.stream(kept).map(i -> levels[i]).toArray(),
        Arrays.stream(kept).mapToDouble(i -> thresholds[i]).toArray());
  }

  /** The least similarity for which any level holds. */
  double least() {
    return Arrays.stream(thresholds).min().orElseThrow();
  }
}
