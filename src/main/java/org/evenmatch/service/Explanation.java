package org.evenmatch.service;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.score.Outcomes;
import org.jspecify.annotations.Nullable;

/**
 * Why two records have their score, or why they were never compared.
 *
 * @param reason why they are no pair; null if they are one
 * @param sharedKeys the first one owns the pair
 * @param score what the pair scores, or would have scored
 */
public record Explanation(
    String idL,
    String idR,
    boolean compared,
    @Nullable String reason,
    List<KeyValues> sharedKeys,
    List<KeyValues> keysL,
    List<KeyValues> keysR,
    double prior,
    List<Field> fields,
    double score,
    double threshold,
    boolean match) {
  /** One comparison: both records' normalized values, the level that held, and its weight. */
  public record Field(
      String field, List<String> valuesL, List<String> valuesR, String level, double weight) {}

  static Explanation of(CommittedJob job, KeyedRecord left, KeyedRecord right) {
    List<KeyValues> shared = left.sharedKeys(right).mapToObj(left::values).toList();
    long outcome = left.outcome(right);
    List<Comparison> comparisons = job.spec().model().comparisons();
    List<Field> fields = new ArrayList<>();
    for (int i = 0; i < comparisons.size(); i++) {
      String field = comparisons.get(i).field();
      fields.add(
          new Field(
              field,
              left.prepared().field(field).texts(0),
              right.prepared().field(field).texts(0),
              describe(comparisons.get(i), job.outcomes().level(outcome, i)),
              job.outcomes().weight(outcome, i)));
    }
    double score = job.outcomes().score(outcome);
    boolean compared = !shared.isEmpty();
    return new Explanation(
        left.id().text(0),
        right.id().text(0),
        compared,
        compared ? null : "the records share no blocking key",
        shared,
        left.keys().mapToObj(left::values).toList(),
        right.keys().mapToObj(right::values).toList(),
        job.spec().model().prior(),
        fields,
        score,
        job.spec().threshold(),
        compared && score >= job.spec().threshold());
  }

  private static String describe(Comparison comparison, int level) {
    if (level < 0) {
      return level == Outcomes.MISSING ? "missing" : "else";
    }
    return switch (comparison.levels().get(level).condition()) {
      case Condition.Exact _ -> "exact";
      case Condition.Levenshtein(int limit) -> "levenshtein: " + limit;
      case Condition.JaroWinkler(double threshold) -> "jaro_winkler: " + threshold;
      case Condition.TokenJaccard(double threshold) -> "token_jaccard: " + threshold;
      case Condition.TokenOverlap(double threshold) -> "token_overlap: " + threshold;
      case Condition.FirstWords _ -> "first_words";
      case Condition.Within(BigDecimal distance) -> "within: " + distance.toPlainString();
    };
  }
}
