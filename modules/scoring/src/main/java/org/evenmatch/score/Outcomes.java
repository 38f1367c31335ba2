package org.evenmatch.score;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.ScoreModel;

/**
 * The meaning of a model's outcomes. An outcome is a mixed-radix number with one digit for each
 * comparison, the first one lowest. With n levels, the digits are the level's index, n for "else"
 * and n + 1 for "missing".
 *
 * <p>A factored page counts its pairs by score. It lists a <i>score code</i> for each, which lies
 * above all outcomes, and has a {@link #score} but no levels.
 */
public final class Outcomes {
  /** Rises whenever the same levels would give another number. Stored results carry it. */
  public static final int VERSION = 1;

  /** The level of a comparison whose field is missing on either side. */
  public static final int MISSING = -1;

  /** The level of a comparison in which no level holds. */
  public static final int ELSE = -2;

  private final double prior;
  private final double[][] weights;
  private final long[] units;

  /** For each unit, 2^63 over it, a little less. */
  private final long[] reciprocals;

  private final long count;

  /** Refuses a model whose outcomes would not fit. */
  public Outcomes(ScoreModel model) {
    List<Comparison> comparisons = model.comparisons();
    prior = model.prior();
    weights = new double[comparisons.size()][];
    units = new long[comparisons.size()];
    long unit = 1;
    for (int c = 0; c < units.length; c++) {
      weights[c] = weightsByDigit(comparisons.get(c));
      units[c] = unit;
      if (unit > ScoreModel.MAX_OUTCOMES / weights[c].length) {
        throw Failure.badInput(
            "compare has too many entries: the product of (levels + 2) over all of them must be"
                + " at most 2^62");
      }
      unit *= weights[c].length;
    }
    count = unit;
    reciprocals = Arrays.stream(units).map(each -> Long.MAX_VALUE / each).toArray();
  }

  private static double[] weightsByDigit(Comparison comparison) {
    int levels = comparison.levels().size();
    if (levels > Comparison.MAX_LEVELS) {
      throw Failure.badInput(
          "the comparison of "
              + comparison.field()
              + " has more than "
              + Comparison.MAX_LEVELS
              + " levels");
    }
    double[] weights = new double[levels + 2];
    Arrays.setAll(weights, i -> i < levels ? comparison.levels().get(i).weight() : 0);
    weights[levels] = comparison.otherwise();
    return weights;
  }

  public static boolean isScoreCode(long outcome) {
    return outcome >= ScoreModel.MAX_OUTCOMES;
  }

  /** The code of a score whose two lowest bits are 0. */
  static long ofScore(double score) {
    return ScoreModel.MAX_OUTCOMES | Double.doubleToLongBits(score) >>> 2;
  }

  static double scoreOf(long code) {
    return Double.longBitsToDouble(code << 2);
  }

  /** The score of an outcome or of a score code. */
  public double score(long outcome) {
    if (isScoreCode(outcome)) {
      return scoreOf(outcome);
    }
    double score = prior;
    long rest = outcome;
    for (int c = 0; c < weights.length; c++) {
      long higher = c + 1 < units.length ? over(outcome, c + 1) : rest / weights[c].length;
      score += weights[c][(int) (rest - higher * weights[c].length)];
      rest = higher;
    }
    return score;
  }

  /** An outcome over a comparison's unit. Below 2^62, the first guess is at most 1 too low. */
  private long over(long outcome, int comparison) {
    long guess = Math.multiplyHigh(2 * outcome, reciprocals[comparison]);
    long unit = units[comparison];
    return guess + ((unit - 1 - (outcome - guess * unit)) >>> 63);
  }

  /** The highest score of a page's pairs, or negative infinity if it has none. */
  public double maxScore(CodePage page) {
    double max = Double.NEGATIVE_INFINITY;
    for (int i = 0; i < page.outcomes().length; i++) {
      if (page.hasPairs(i)) {
        max = Math.max(max, score(page.outcomes()[i]));
      }
    }
    return max;
  }

  /** The index of the first level that holds, or {@link #ELSE}, or {@link #MISSING}. */
  public int level(long outcome, int comparison) {
    int digit = digit(outcome, comparison);
    int levels = weights[comparison].length - 2;
    if (digit < levels) {
      return digit;
    }
    return digit == levels ? ELSE : MISSING;
  }

  public double weight(long outcome, int comparison) {
    return weights[comparison][digit(outcome, comparison)];
  }

  /** A hash of the prior and all weights. Stored results carry it, so it must not change. */
  public long weightsHash() {
    HashStream64 hash = Hashing.xxh3_64().hashStream().putDouble(prior);
    Arrays.stream(weights).forEach(hash::putDoubleArray);
    return hash.getAsLong();
  }

  /** All outcomes are below this. */
  long count() {
    return count;
  }

  /** What a digit of this comparison is multiplied by. */
  long unit(int comparison) {
    return units[comparison];
  }

  private int digit(long outcome, int comparison) {
    if (isScoreCode(outcome)) {
      throw new IllegalArgumentException("a score code has no levels");
    }
    return (int) (outcome / units[comparison] % weights[comparison].length);
  }
}
