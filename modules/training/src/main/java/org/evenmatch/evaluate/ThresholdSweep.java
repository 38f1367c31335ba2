package org.evenmatch.evaluate;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.evenmatch.evaluate.Evaluation.AtThreshold;
import org.evenmatch.evaluate.Evaluation.Quality;
import org.jspecify.annotations.Nullable;

/** Counts labelled pairs by their score, which gives the quality at every threshold. */
public final class ThresholdSweep {
  private static final int MOST_STEPS = 20;

  private static final class Counts {
    private long right;
    private long wrong;
  }

  private final long truePairs;
  private final Map<Double, Counts> scores = new HashMap<>();

  public ThresholdSweep(long truePairs) {
    this.truePairs = truePairs;
  }

  public void add(double score, boolean match) {
    // The sum turns -0.0 into 0.0, which a map would tell apart.
    Counts counts = scores.computeIfAbsent(score + 0.0, _ -> new Counts());
    counts.right += match ? 1 : 0;
    counts.wrong += match ? 0 : 1;
  }

  /** The threshold with the highest F1, and of several the highest. Null without any pair. */
  public @Nullable AtThreshold best() {
    return totals().entrySet().stream()
        .map(entry -> new AtThreshold(entry.getKey(), entry.getValue()))
        .max(
            Comparator.comparingDouble((AtThreshold at) -> at.pairs().f1())
                .thenComparingDouble(AtThreshold::threshold))
        .orElse(null);
  }

  Quality at(double threshold) {
    return at(totals(), threshold);
  }

  private Quality at(NavigableMap<Double, Quality> totals, double threshold) {
    Map.Entry<Double, Quality> lowest = totals.ceilingEntry(threshold);
    return lowest == null ? Quality.of(0, 0, truePairs) : lowest.getValue();
  }

  /**
   * Round thresholds that span this one, the best one, and nine tenths of the true pairs' scores.
   */
  List<AtThreshold> steps(double own) {
    NavigableMap<Double, Quality> totals = totals();
    long right = at(totals, Double.NEGATIVE_INFINITY).truePositives();
    AtThreshold best = best();
    if (best == null || right == 0) {
      return List.of();
    }
    own = Math.clamp(own, totals.firstKey(), totals.lastKey());
    double low =
        Math.min(highestThatFinds(totals, right - right / 20), Math.min(own, best.threshold()));
    double high =
        Math.max(highestThatFinds(totals, right / 20 + 1), Math.max(own, best.threshold()));
    BigDecimal step = roundStep((high - low) / MOST_STEPS);
    long first = (long) Math.floor(low / step.doubleValue());
    List<AtThreshold> steps = new ArrayList<>();
    for (int i = 0; i <= MOST_STEPS; i++) {
      double threshold = step.multiply(BigDecimal.valueOf(first + i)).doubleValue();
      if (threshold <= high) {
        steps.add(new AtThreshold(threshold, at(totals, threshold)));
      }
    }
    return steps;
  }

  private static double highestThatFinds(NavigableMap<Double, Quality> totals, long right) {
    return totals.descendingMap().entrySet().stream()
        .filter(entry -> entry.getValue().truePositives() >= right)
        .findFirst()
        .orElseThrow()
        .getKey();
  }

  /** The next of 1, 2 or 5 times a power of ten. */
  private static BigDecimal roundStep(double least) {
    int power = least > 0 ? (int) Math.floor(Math.log10(least)) : 0;
    double digit = least / Math.pow(10, power);
    return BigDecimal.valueOf(digit <= 1 ? 1 : digit <= 2 ? 2 : digit <= 5 ? 5 : 10, -power);
  }

  /** For each score, the quality with it as the threshold. */
  private NavigableMap<Double, Quality> totals() {
    NavigableMap<Double, Quality> totals = new TreeMap<>();
    long right = 0;
    long wrong = 0;
    for (Map.Entry<Double, Counts> score : new TreeMap<>(scores).descendingMap().entrySet()) {
      right += score.getValue().right;
      wrong += score.getValue().wrong;
      totals.put(score.getKey(), Quality.of(right, wrong, truePairs));
    }
    return totals;
  }
}
