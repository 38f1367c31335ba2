package org.evenmatch.train;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.DoubleFunction;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.evenmatch.base.Waits;
import org.evenmatch.evaluate.Labels;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the threshold and {@code apart_below} by forming the sample's entities, best match first,
 * and counting the pairs in them that are expected to be right.
 */
final class EntityTuner {
  private static final double[] THRESHOLDS = {-5, -4, -3, -2, -1, 0, 1, 2, 3, 4, 6, 8};
  private static final double[] LIMITS = {-30, -20, -15, -12, -10, -8, -6, -5, -4};
  private static final double USUAL_LIMIT = -8;

  /** The threshold of the cautious entities, which give pairs their context. */
  private static final double CAUTIOUS = 2;

  /** The most by which a pair's context shifts its log2 odds. */
  private static final double CONTEXT = 4;

  /** A choice must gain this much F1 over an earlier one. */
  private static final double LEAST_GAIN = 1e-4;

  /** A join is judged by so many members of each side. */
  private static final int MOST_MEMBERS = 24;

  /**
   * Chains find true pairs outside the sampled blocks. The first trial finds at most this share.
   */
  private static final double MOST_RECALL = 0.95;

  private interface JoinedPairs {
    void accept(int one, int other, double weight, double untrimmed);
  }

  record Choice(double threshold, double apartBelow, double f1) {}

  private final ComparedPairs pairs;
  private final double[] scores;
  private final @Nullable SampleLabels labels;
  private final boolean onePerSource;
  private final Scorer scorer;
  private final Outcomes outcomes;
  private final Long2DoubleMap scored = new Long2DoubleOpenHashMap();
  private final Map<List<Double>, Choice> trials = new HashMap<>();
  private final int[] bestFirst;
  private final int[][] cautious;
  private final double unopposed;
  private double truePairs;

  /** {@code scores} has the model's score of each pattern. */
  EntityTuner(
      ComparedPairs pairs,
      ScoreModel model,
      double[] scores,
      @Nullable SampleLabels labels,
      boolean onePerSource,
      boolean acrossSources) {
    this.pairs = pairs;
    this.scores = scores;
    this.labels = labels;
    this.onePerSource = onePerSource;
    scorer = Scorers.create(model);
    outcomes = new Outcomes(model);
    double lowest = Arrays.stream(THRESHOLDS).min().orElseThrow();
    bestFirst =
        IntStream.range(0, pairs.size())
            .filter(pair -> score(pair) >= lowest)
            .filter(
                pair ->
                    !acrossSources || !pairs.sample.sameSource(pairs.left(pair), pairs.right(pair)))
            .toArray();
    IntArrays.mergeSort(bestFirst, (a, b) -> Double.compare(score(b), score(a)));
    for (int pair : bestFirst) {
      scored.put(Labels.pair(pairs.left(pair), pairs.right(pair)), score(pair));
    }
    // A strong match outweighs an equally strong objection.
    cautious = entities(CAUTIOUS, match -> Math.min(USUAL_LIMIT, -match), (_, _, _, _) -> {});
    unopposed = unopposed();
    for (int pair = 0; pair < pairs.size(); pair++) {
      double match = truth(pairs.left(pair), pairs.right(pair), score(pair));
      truePairs += Double.isNaN(match) ? 0 : match * pairs.weight(pair);
    }
  }

  /** Searches one setting at a time. {@code apart_below} is at least {@code leastLimit}. */
  Choice best(double leastLimit) {
    Choice best = trial(0, Math.max(leastLimit, USUAL_LIMIT));
    for (int round = 0; round < 2; round++) {
      double threshold = best.threshold();
      best =
          climb(
              best,
              LIMITS,
              best.apartBelow(),
              other -> trial(threshold, Math.clamp(other, leastLimit, threshold)));
      double limit = best.apartBelow();
      best = climb(best, THRESHOLDS, threshold, other -> trial(Math.max(other, limit), limit));
    }
    return best;
  }

  /** Tries the steps above and below a setting, until they are clearly worse. */
  private static Choice climb(
      Choice start, double[] steps, double from, DoubleFunction<Choice> trial) {
    Choice best = start;
    int middle = (int) Arrays.stream(steps).filter(step -> step < from).count();
    for (int direction : new int[] {1, -1}) {
      for (int i = middle + direction; i >= 0 && i < steps.length; i += direction) {
        Choice tried = trial.apply(steps[i]);
        if (tried.f1() < best.f1() - LEAST_GAIN) {
          break;
        }
        best = tried.f1() > best.f1() + LEAST_GAIN ? tried : best;
      }
    }
    return best;
  }

  private Choice trial(double threshold, double limit) {
    return trials.computeIfAbsent(
        List.of(threshold, limit),
        _ -> {
          DoubleSummaryStatistics right = new DoubleSummaryStatistics();
          DoubleSummaryStatistics found = new DoubleSummaryStatistics();
          DoubleSummaryStatistics trimmed = new DoubleSummaryStatistics();
          entities(
              threshold,
              _ -> limit,
              (one, other, weight, untrimmed) -> {
                double match = truth(one, other, score(one, other));
                if (!Double.isNaN(match)) {
                  right.accept(weight * match);
                  found.accept(weight);
                  trimmed.accept((untrimmed - weight) * (1 - match));
                }
              });
          truePairs =
              trials.isEmpty() ? Math.max(truePairs, right.getSum() / MOST_RECALL) : truePairs;
          // Wrong pairs in giant blocks count less and less, as no setting may be able to avoid
          // them.
          double inGiants = truePairs / 4 * StrictMath.log1p(4 * trimmed.getSum() / truePairs);
          return new Choice(
              threshold, limit, 2 * right.getSum() / (found.getSum() + inGiants + truePairs));
        });
  }

  /** The members of each record's entity. The limit may depend on the joining match. */
  private int[][] entities(double threshold, DoubleUnaryOperator limit, JoinedPairs joinedPairs) {
    int[][] entityOf = new int[pairs.sample.size()][];
    Arrays.setAll(entityOf, row -> new int[] {row});
    for (int i = 0; i < bestFirst.length && score(bestFirst[i]) >= threshold; i++) {
      int[] one = entityOf[pairs.left(bestFirst[i])];
      int[] other = entityOf[pairs.right(bestFirst[i])];
      if (one[0] == other[0] || forbidden(one, other, limit.applyAsDouble(score(bestFirst[i])))) {
        continue;
      }
      Waits.checkInterrupt();
      double each = (double) one.length / judged(one) * other.length / judged(other);
      for (int a = 0; a < judged(one); a++) {
        for (int b = 0; b < judged(other); b++) {
          joinedPairs.accept(
              one[a],
              other[b],
              each * pairs.weight(bestFirst[i]),
              each * pairs.untrimmed(bestFirst[i]));
        }
      }
      int[] joined = Arrays.copyOf(one, one.length + other.length);
      System.arraycopy(other, 0, joined, one.length, other.length);
      for (int row : joined) {
        entityOf[row] = joined;
      }
    }
    return entityOf;
  }

  /** The probability that two records with this score match, or NaN if the labels do not say. */
  private double truth(int left, int right, double score) {
    if (labels != null) {
      return labels.judge(left, right);
    }
    double context =
        cautious[left][0] == cautious[right][0]
            ? (cautious[left].length > 2 ? Math.max(0, CONTEXT - score) : unopposed)
            : opposed(left, right) ? -CONTEXT : unopposed;
    return Baseline.probability((score + context) * StrictMath.log(2));
  }

  /** Whether the records' cautious entities both have other members, or share a clean source. */
  private boolean opposed(int left, int right) {
    return Math.min(cautious[left].length, cautious[right].length) > 1
        || shareSource(cautious[left], cautious[right]);
  }

  /**
   * The log2 odds that it gives a pair not to be opposed: the rarer among non-matches, the more.
   */
  private double unopposed() {
    double share =
        IntStream.range(0, pairs.size())
            .filter(
                pair ->
                    score(pair) < 0
                        && !(onePerSource
                            && pairs.sample.sameSource(pairs.left(pair), pairs.right(pair))))
            .map(pair -> opposed(pairs.left(pair), pairs.right(pair)) ? 0 : 1)
            .average()
            .orElse(1);
    return Math.min(CONTEXT, -StrictMath.log(share) / StrictMath.log(2));
  }

  private boolean shareSource(int[] one, int[] other) {
    return onePerSource && anyPair(one, other, pairs.sample::sameSource);
  }

  private boolean forbidden(int[] one, int[] other, double limit) {
    return shareSource(one, other) || anyPair(one, other, (a, b) -> score(a, b) < limit);
  }

  private static boolean anyPair(int[] one, int[] other, BiPredicate<Integer, Integer> test) {
    for (int a = 0; a < judged(one); a++) {
      for (int b = 0; b < judged(other); b++) {
        if (test.test(one[a], other[b])) {
          return true;
        }
      }
    }
    return false;
  }

  private static int judged(int[] members) {
    return Math.min(members.length, MOST_MEMBERS);
  }

  private double score(int pair) {
    return scores[pairs.pattern(pair)];
  }

  private double score(int left, int right) {
    long pair = Labels.pair(left, right);
    double score = scored.getOrDefault(pair, Double.NaN);
    if (Double.isNaN(score)) {
      long[] outcome = new long[1];
      scorer.scorePairs(pairs.sample.fields(), new int[] {left}, new int[] {right}, 1, outcome);
      score = outcomes.score(outcome[0]);
      scored.put(pair, score);
    }
    return score;
  }
}
