package org.evenmatch.job;

import java.util.List;
import java.util.function.Predicate;
import org.evenmatch.base.Failure;

/** A score is {@code prior} plus one weight for each comparison, added in order. */
public record ScoreModel(double prior, List<Comparison> comparisons) {
  /** The most that the product of (levels + 2) over the comparisons may be. */
  public static final long MAX_OUTCOMES = 1L << 62;

  /** The compared fields, each once, in the order in which scorers take their columns. */
  public List<String> fields() {
    return comparisons.stream()
        .flatMap(comparison -> comparison.fields().stream())
        .distinct()
        .toList();
  }

  /** No pair scores more if one of its records has only these of the compared fields. */
  public double ceiling(Predicate<String> has) {
    double score = prior;
    for (Comparison comparison : comparisons) {
      if (has.test(comparison.field())) {
        score +=
            comparison.levels().stream()
                .filter(level -> has.test(comparison.fieldOf(level)))
                .mapToDouble(Comparison.Level::weight)
                .reduce(Math.max(0, comparison.otherwise()), Math::max);
      }
    }
    return score;
  }

  /** Refuses to start a job whose comparisons would give every pair the same score. */
  public void requireWeights() {
    if (!comparisons.isEmpty() && comparisons.stream().allMatch(ScoreModel::weighsNothing)) {
      throw Failure.badInput(
          "all weights of the job are 0, so every pair would get the same score; fit them with 'evenmatch train', or set them by hand");
    }
  }

  private static boolean weighsNothing(Comparison comparison) {
    return comparison.otherwise() == 0
        && comparison.levels().stream().allMatch(level -> level.weight() == 0);
  }
}
