package org.evenmatch.train;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.evenmatch.base.Waits;

/**
 * A mixture of classes of pairs, fitted by expectation-maximization. Comparisons are independent
 * within a class, so it takes several classes to describe fields that go together.
 */
final class LatentClasses {
  private static final double PSEUDO_COUNT = 0.2;

  /** The highest odds of a disagreement in an anchored class. */
  private static final double ANCHOR = 0.25;

  private final Baseline baseline;
  private final boolean[][] byChance;
  private final boolean byRule;
  private final boolean anchored;

  /** By class, comparison and level. */
  private final double[][][] shares;

  /** By class, the comparisons of which it has at least one pair. */
  private final boolean[][] observed;

  /** By class and rule. */
  private final double[][] sizes;

  /**
   * Fits the classes.
   *
   * @param byChance by class, the comparisons that keep the shares of random pairs
   * @param byRule whether each blocking rule has its own mix of classes
   * @param anchored whether the first class must stay one of pairs that rarely disagree
   * @param start a pattern's first probability of each class
   */
  LatentClasses(
      Baseline baseline,
      List<LevelPattern> patterns,
      boolean[][] byChance,
      boolean byRule,
      boolean anchored,
      Function<LevelPattern, double[]> start,
      int rounds) {
    this.baseline = baseline;
    this.byChance = byChance;
    this.byRule = byRule;
    this.anchored = anchored;
    shares = new double[byChance.length][][];
    sizes = new double[byChance.length][];
    observed = new boolean[byChance.length][baseline.comparisons()];
    maximize(patterns, patterns.stream().map(start).toList());
    for (int round = 1; round < rounds; round++) {
      Waits.checkInterrupt();
      maximize(patterns, patterns.stream().map(this::posterior).toList());
    }
  }

  private void maximize(List<LevelPattern> patterns, List<double[]> posteriors) {
    for (int k = 0; k < count(); k++) {
      shares[k] = baseline.table((_, _) -> PSEUDO_COUNT);
      sizes[k] = new double[baseline.rules()];
      Arrays.fill(sizes[k], 1e-9);
    }
    for (int p = 0; p < patterns.size(); p++) {
      LevelPattern pattern = patterns.get(p);
      for (int k = 0; k < count(); k++) {
        double pairs = pattern.weight() * posteriors.get(p)[k];
        pattern.count(shares[k], pairs);
        sizes[k][byRule ? pattern.rule() : 0] += pairs;
      }
    }
    for (int k = 0; k < count(); k++) {
      for (int c = 0; c < baseline.comparisons(); c++) {
        observed[k][c] = Arrays.stream(shares[k][c]).map(n -> n - PSEUDO_COUNT).sum() >= 1;
        if (k == 0 && anchored && baseline.rewardsAgreement(c)) {
          int otherwise = baseline.otherwise(c);
          double agreeing = Arrays.stream(shares[k][c], 0, otherwise).sum();
          shares[k][c][otherwise] = Math.min(shares[k][c][otherwise], ANCHOR * agreeing);
        }
        Baseline.normalize(shares[k][c]);
        if (byChance[k][c]) {
          shares[k][c] = baseline.chance[c];
        }
      }
    }
  }

  int count() {
    return shares.length;
  }

  /** The probability of each class. */
  double[] posterior(LevelPattern pattern) {
    int[] levels = pattern.levels();
    double[] posterior = new double[count()];
    for (int k = 0; k < posterior.length; k++) {
      double likelihood = sizes[k][byRule ? pattern.rule() : 0];
      for (int c = 0; c < levels.length; c++) {
        likelihood *= levels[c] < 0 ? 1 : shares[k][c][levels[c]];
      }
      posterior[k] = likelihood;
    }
    Baseline.normalize(posterior);
    return posterior;
  }

  /** Whether its {@link #agreement} rests on pairs, and not only on pseudo-counts. */
  boolean observes(int k, int comparison) {
    return observed[k][comparison];
  }

  double agreement(int k, int comparison) {
    return baseline.agreement(comparison, shares[k][comparison]);
  }
}
