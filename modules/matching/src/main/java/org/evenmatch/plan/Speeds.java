package org.evenmatch.plan;

import java.util.Arrays;

/** Turns the workers' measured speeds into their shares of the work. */
public final class Speeds {
  /** Speeds this close to the median are taken for noise. */
  private static final double CLEAR = 1.15;

  /**
   * Most of a slow worker's time goes to work that cannot move, so its share of the work that can
   * must fall much faster than its speed.
   */
  private static final double POWER = 3;

  private static final double EXTREME = 2.5;

  private Speeds() {}

  /** The workers' weights for costly pairs, from their {@link #ratios}. */
  public static double[] forCostlyPairs(double[] ratios) {
    return Arrays.stream(ratios).map(ratio -> Math.pow(ratio, POWER)).toArray();
  }

  /** Each speed over the median. One that is not known is NaN, and counts as the median. */
  public static double[] ratios(double[] speeds) {
    double[] known = Arrays.stream(speeds).filter(speed -> speed > 0).sorted().toArray();
    double median = known.length == 0 ? 1 : known[known.length / 2];
    return Arrays.stream(speeds)
        .map(speed -> speed / median)
        .map(
            ratio ->
                ratio > CLEAR || ratio < 1 / CLEAR ? Math.clamp(ratio, 1 / EXTREME, EXTREME) : 1)
        .toArray();
  }
}
