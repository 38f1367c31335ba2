package org.evenmatch.score;

import java.util.Arrays;

/** Levels that each hold from some similarity upwards, in the order of their comparison. */
record Ladder(int[] levels, double[] thresholds) {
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

  /** The least similarity for which any level holds. */
  double least() {
    return Arrays.stream(thresholds).min().orElseThrow();
  }
}
