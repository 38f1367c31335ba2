package org.evenmatch.train;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.evenmatch.base.Waits;
import org.hipparchus.linear.Array2DRowRealMatrix;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.LUDecomposition;
import org.hipparchus.linear.RealVector;

/**
 * Logistic regression of matches on levels, by Newton's method. Fields that go together share their
 * evidence, which m / u would count twice. A ridge pulls each weight towards a given centre, and so
 * decides what the pairs leave open, such as the weight of a field that all of them agree on.
 */
final class WeightRegression {
  private static final double RIDGE = 0.3;
  private static final int MOST_STEPS = 60;
  private static final double TOLERANCE = 1e-4;

  /** Natural log odds. */
  record Weights(double prior, double[][] levels) {
    double score(LevelPattern pattern) {
      return prior + pattern.sum(levels);
    }
  }

  private final List<LevelPattern> patterns;
  private final double[] matches;
  private final Weights centre;

  /** The unknown that shifts each weight, or -1 if it is fixed. Unknown 0 shifts the prior. */
  private final int[][] unknownOf;

  private final int[][] terms;
  private final double[] offsets;
  private int unknowns = 1;

  /** {@code matches} has the share of matches among the pairs of each pattern. */
  WeightRegression(
      List<LevelPattern> patterns,
      double[] matches,
      Weights centre,
      BiPredicate<Integer, Integer> fixed) {
    this.patterns = patterns;
    this.matches = matches;
    this.centre =
        new Weights(
            centre.prior(),
            Arrays.stream(centre.levels()).map(double[]::clone).toArray(double[][]::new));
    unknownOf = new int[centre.levels().length][];
    for (int c = 0; c < unknownOf.length; c++) {
      unknownOf[c] = new int[centre.levels()[c].length];
      for (int level = 0; level < unknownOf[c].length; level++) {
        unknownOf[c][level] = fixed.test(c, level) ? -1 : unknowns++;
      }
    }
    terms = new int[patterns.size()][];
    offsets = new double[patterns.size()];
  }

  /** A {@code ranked} level that would outweigh the one before it shares a weight with that one. */
  Weights fit(BiPredicate<Integer, Integer> ranked) {
    Weights weights = solve();
    boolean pooled = false;
    for (int c = 0; c < unknownOf.length; c++) {
      for (int level = 1; level < unknownOf[c].length; level++) {
        if (weights.levels()[c][level] > weights.levels()[c][level - 1] && ranked.test(c, level)) {
          pool(c, level);
          pooled = true;
        }
      }
    }
    return pooled ? fit(ranked) : weights;
  }

  private void pool(int comparison, int level) {
    int[] own = unknownOf[comparison];
    int replaced = own[level];
    for (int next = level; next < own.length && own[next] == replaced; next++) {
      own[next] = own[level - 1];
      centre.levels()[comparison][next] = centre.levels()[comparison][level - 1];
    }
  }

  private int[] terms(int[] levels) {
    IntStream own =
        IntStream.range(0, levels.length).map(c -> levels[c] < 0 ? -1 : unknownOf[c][levels[c]]);
    return IntStream.concat(IntStream.of(0), own.filter(unknown -> unknown > 0)).toArray();
  }

  private Weights solve() {
    Arrays.setAll(terms, p -> terms(patterns.get(p).levels()));
    Arrays.setAll(offsets, p -> centre.score(patterns.get(p)));
    RealVector shifts = new ArrayRealVector(unknowns);
    for (int round = 0; round < MOST_STEPS; round++) {
      Waits.checkInterrupt();
      RealVector step = newtonStep(shifts.toArray());
      double loss = loss(shifts.toArray());
      while (step.getLInfNorm() > TOLERANCE && loss(shifts.add(step).toArray()) > loss) {
        step.mapDivideToSelf(4);
      }
      if (step.getLInfNorm() <= TOLERANCE) {
        break;
      }
      shifts = shifts.add(step);
    }
    double[][] levels = new double[unknownOf.length][];
    for (int c = 0; c < levels.length; c++) {
      levels[c] = centre.levels()[c].clone();
      for (int level = 0; level < levels[c].length; level++) {
        levels[c][level] += unknownOf[c][level] < 0 ? 0 : shifts.getEntry(unknownOf[c][level]);
      }
    }
    return new Weights(centre.prior() + shifts.getEntry(0), levels);
  }

  private RealVector newtonStep(double[] shifts) {
    double[] gradient = new double[unknowns];
    double[][] hessian = new double[unknowns][unknowns];
    for (int i = 0; i < unknowns; i++) {
      gradient[i] = -RIDGE * shifts[i];
      hessian[i][i] = RIDGE;
    }
    for (int p = 0; p < terms.length; p++) {
      double weight = patterns.get(p).weight();
      double predicted = Baseline.probability(score(p, shifts));
      for (int i : terms[p]) {
        gradient[i] += weight * (matches[p] - predicted);
        for (int j : terms[p]) {
          hessian[i][j] += weight * predicted * (1 - predicted);
        }
      }
    }
    return new LUDecomposition(new Array2DRowRealMatrix(hessian, false))
        .getSolver()
        .solve(new ArrayRealVector(gradient, false));
  }

  private double loss(double[] shifts) {
    double loss = Arrays.stream(shifts).map(shift -> RIDGE * shift * shift / 2).sum();
    for (int p = 0; p < terms.length; p++) {
      double score = score(p, shifts);
      double softPlus = Math.max(score, 0) + StrictMath.log1p(StrictMath.exp(-Math.abs(score)));
      loss += patterns.get(p).weight() * (softPlus - matches[p] * score);
    }
    return loss;
  }

  private double score(int pattern, double[] shifts) {
    double score = offsets[pattern];
    for (int unknown : terms[pattern]) {
      score += shifts[unknown];
    }
    return score;
  }
}
