package org.evenmatch.plan;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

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

  /** Among fewer workers, a slow one could pass for usual. */
  private static final int LEAST_KIND = 3;

  private Speeds() {}

  /** The workers' weights for costly pairs, from their {@link #ratios}. */
  public static double[] forCostlyPairs(double[] ratios) {
    return Arrays.stream(ratios).map(ratio -> Math.pow(ratio, POWER)).toArray();
  }

  /**
   * Each speed over the median of its kind. One that is not known is NaN, and counts as the median.
   *
   * @param local whether a worker had input on its own disk. The others seem slower for fetching
   *     theirs, which says nothing of the work to come.
   */
  public static double[] ratios(double[] speeds, IntPredicate local) {
    double all = median(speeds, _ -> true, 1, 1);
    double ofLocal = median(speeds, local, LEAST_KIND, all);
    double ofOthers = median(speeds, local.negate(), LEAST_KIND, all);
    return IntStream.range(0, speeds.length)
        .mapToDouble(worker -> speeds[worker] / (local.test(worker) ? ofLocal : ofOthers))
        .map(
            ratio ->
                ratio > CLEAR || ratio < 1 / CLEAR ? Math.clamp(ratio, 1 / EXTREME, EXTREME) : 1)
        .toArray();
  }

  private static double median(double[] speeds, IntPredicate which, int least, double otherwise) {
    double[] known =
        IntStream.range(0, speeds.length)
            .filter(which)
            .mapToDouble(worker -> speeds[worker])
            .filter(speed -> speed > 0)
            .sorted()
            .toArray();
    return known.length < least ? otherwise : known[known.length / 2];
  }
}
