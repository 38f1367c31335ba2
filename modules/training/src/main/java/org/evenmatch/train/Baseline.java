package org.evenmatch.train;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.IntStream;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.JobSpec;

/**
 * What is known before any pair is called a match. Tables go by comparison and level. Training uses
 * {@link StrictMath} throughout, so that every machine gets the same weights.
 */
final class Baseline {
  /** A class of pairs with less {@link #agreement} on a field has lost it. */
  static final double LOST = 0.25;

  private static final double GUESSED_DISAGREEMENT = 0.1;

  /** Each level is guessed to be this much rarer among matches than the one before it. */
  private static final double GUESSED_DECAY = 0.4;

  /** A field has few values if this share of random pairs agree on it. */
  private static final double FEW_VALUES = 0.02;

  /** Fellegi and Sunter's u: the levels' shares among random pairs. None is zero. */
  final double[][] chance;

  /** A first guess at their m: the levels' shares among matches. */
  final double[][] guess;

  final long records;

  private final double[][] guessedWeights;
  private final boolean[][] keyed;
  private final boolean[] neutral;

  Baseline(JobSpec job, List<LevelPattern> random, long records) {
    this.records = records;
    List<Comparison> comparisons = job.model().comparisons();
    chance =
        comparisons.stream().map(c -> new double[c.levels().size() + 1]).toArray(double[][]::new);
    Arrays.stream(chance).forEach(row -> Arrays.fill(row, 0.5));
    random.forEach(pattern -> pattern.count(chance, pattern.weight()));
    Arrays.stream(chance).forEach(Baseline::normalize);
    neutral = new boolean[chance.length];
    keyed = new boolean[job.blocking().size()][chance.length];
    for (int c = 0; c < chance.length; c++) {
      Comparison comparison = comparisons.get(c);
      neutral[c] =
          comparison.levels().stream().allMatch(level -> level.weight() < comparison.otherwise())
              || dependsOnSource(random, c);
      for (int rule = 0; rule < keyed.length; rule++) {
        keyed[rule][c] =
            !Collections.disjoint(
                job.loadedFields(job.blocking().get(rule)), job.loadedFields(comparison.fields()));
      }
    }
    guess = table((c, level) -> neutral[c] ? chance[c][level] : guessed(c, level));
    guessedWeights = weights(guess);
  }

  /**
   * Whether sources spell a field's few values differently, as they do journals or languages.
   * Random pairs then reach its first level within a source, but hardly ever across sources.
   */
  private static boolean dependsOnSource(List<LevelPattern> random, int comparison) {
    double[] pairs = {1, 1};
    double[] agreeing = {1, 0};
    for (LevelPattern pattern : random) {
      int within = pattern.sameSource() ? 1 : 0;
      pairs[within] += pattern.levels()[comparison] >= 0 ? pattern.weight() : 0;
      agreeing[within] += pattern.levels()[comparison] == 0 ? pattern.weight() : 0;
    }
    return agreeing[1] / pairs[1] > Math.max(FEW_VALUES, 3 * agreeing[0] / pairs[0]);
  }

  /** Reaching a level never speaks against a match, however late in a long list it comes. */
  private double guessed(int comparison, int level) {
    double least = level == otherwise(comparison) ? 0 : chance[comparison][level];
    return Math.max(least, guessedShare(level, otherwise(comparison)));
  }

  private static double guessedShare(int level, int levels) {
    double first =
        (1 - GUESSED_DISAGREEMENT)
            * (1 - GUESSED_DECAY)
            / (1 - StrictMath.pow(GUESSED_DECAY, levels));
    return level == levels ? GUESSED_DISAGREEMENT : first * StrictMath.pow(GUESSED_DECAY, level);
  }

  int comparisons() {
    return chance.length;
  }

  int rules() {
    return keyed.length;
  }

  /** The number of a comparison's {@code else}. */
  int otherwise(int comparison) {
    return chance[comparison].length - 1;
  }

  /** Whether a rule's key is made from a field that the comparison reads, and so biases it. */
  boolean selects(int rule, int comparison) {
    return rule != LevelPattern.NO_RULE && keyed[rule][comparison];
  }

  /**
   * False if the field depends on the source, or if its levels all weigh less than its {@code
   * else}.
   */
  boolean rewardsAgreement(int comparison) {
    return !neutral[comparison];
  }

  /** Whether random pairs often agree on it, as they do on a city or a year. */
  boolean hasFewValues(int comparison) {
    return chance[comparison][0] > FEW_VALUES;
  }

  /** How often such shares reach any level: 0 if as often as random pairs, and 1 if always. */
  double agreement(int comparison, double[] shares) {
    return 1 - shares[otherwise(comparison)] / chance[comparison][otherwise(comparison)];
  }

  boolean disagrees(LevelPattern pattern, int comparison) {
    return rewardsAgreement(comparison) && pattern.levels()[comparison] == otherwise(comparison);
  }

  /** The natural log odds of a match, if fields were independent and a record had one duplicate. */
  double evidence(LevelPattern pattern) {
    return pattern.sum(guessedWeights) - StrictMath.log((double) records);
  }

  /** The natural logarithms of m / u. */
  double[][] weights(double[][] shares) {
    return table((c, level) -> StrictMath.log(shares[c][level] / chance[c][level]));
  }

  double[][] table(ToDoubleBiFunction<Integer, Integer> entry) {
    double[][] table = new double[chance.length][];
    Arrays.setAll(
        table,
        c ->
            IntStream.range(0, chance[c].length)
                .mapToDouble(level -> entry.applyAsDouble(c, level))
                .toArray());
    return table;
  }

  /** Turns counts into shares. */
  static void normalize(double[] counts) {
    double sum = Double.MIN_NORMAL;
    for (double count : counts) {
      sum += count;
    }
    for (int i = 0; i < counts.length; i++) {
      counts[i] /= sum;
    }
  }

  static double probability(double logOdds) {
    return 1 / (1 + StrictMath.exp(-logOdds));
  }
}
