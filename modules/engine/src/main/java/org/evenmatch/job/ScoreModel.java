package org.evenmatch.job;

import java.util.List;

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
}
