package org.evenmatch.train;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Takes relatives out of the estimated matches. A class can mix matches with relatives that differ
 * from them in one field, and then seems not to have lost that field. So the matches that disagree
 * in a field are judged by those that do not.
 */
final class Relatives {
  /** Fewer disagreeing matches for each other match are left alone. */
  private static final double LEAST_SIZE = 0.1;

  private Relatives() {}

  /**
   * Each pattern's probability of being a match.
   *
   * @param records how many records the sample stands for
   */
  static double[] without(double[] found, Baseline baseline, ComparedPairs pairs, double records) {
    List<Integer> mostDisagreeingFirst =
        IntStream.range(0, baseline.comparisons())
            .filter(c -> !baseline.hasFewValues(c))
            .boxed()
            .sorted(
                Comparator.comparingDouble(
                    c -> -pairs.total(part(found, baseline, pairs, c, true))))
            .toList();
    double[] matches = found;
    for (int c : mostDisagreeingFirst) {
      double[] disagreeing = part(matches, baseline, pairs, c, true);
      double[] others = part(matches, baseline, pairs, c, false);
      double size = pairs.total(disagreeing) / pairs.total(others);
      if (size > LEAST_SIZE && pairs.total(others) >= 1) {
        KnownMatches known = new KnownMatches(pairs, others, records);
        if (known.areRelatives(disagreeing)) {
          matches = withProven(others, disagreeing, known, baseline, pairs);
        }
      }
    }
    return matches;
  }

  /** Adds those among relatives that agree in a field which relatives do not share. */
  private static double[] withProven(
      double[] others,
      double[] doubtful,
      KnownMatches known,
      Baseline baseline,
      ComparedPairs pairs) {
    double[] matches = others.clone();
    for (int c = 0; c < baseline.comparisons(); c++) {
      if (baseline.rewardsAgreement(c) && !baseline.hasFewValues(c)) {
        double[] agreeing = new double[doubtful.length];
        for (int p = 0; p < doubtful.length; p++) {
          int level = pairs.patterns.get(p).levels()[c];
          agreeing[p] = level >= 0 && level < baseline.otherwise(c) ? doubtful[p] : 0;
        }
        if (known.lackRivals(agreeing)) {
          Arrays.setAll(matches, p -> Math.max(matches[p], agreeing[p]));
        }
      }
    }
    return matches;
  }

  private static double[] part(
      double[] matches, Baseline baseline, ComparedPairs pairs, int comparison, boolean disagree) {
    double[] part = new double[matches.length];
    Arrays.setAll(
        part,
        p -> baseline.disagrees(pairs.patterns.get(p), comparison) == disagree ? matches[p] : 0);
    return part;
  }
}
