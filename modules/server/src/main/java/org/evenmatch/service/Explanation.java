package org.evenmatch.service;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.evenmatch.analysis.Key;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.score.Outcomes;
import org.jspecify.annotations.Nullable;

/**
 * Why two records have their score, or why they were never compared.
 *
 * @param reason why they are no pair; null if they are one
 * @param sharedKeys the first one owns the pair
 * @param sharedKeyCount the lists of keys are cut short if they are very long, but not the counts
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
    int sharedKeyCount,
    int keyCountL,
    int keyCountR,
    double prior,
    List<Field> fields,
    double score,
    double threshold,
    boolean match) {
  /**
   * One comparison: the level that held, the normalized values that it tested, and its weight.
   *
   * @param asLoaded whether the values are not normalized, as an earlier release's normalizer or
   *     measure gave another level
   */
  public record Field(
      String field,
      List<String> valuesL,
      List<String> valuesR,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean asLoaded,
      String level,
      double weight) {}

  static Explanation of(
      CommittedJob job, KeyedRecord left, KeyedRecord right, OptionalLong stored) {
    Map<Key, Integer> ranks = new HashMap<>();
    job.manifest()
        .index()
        .firstOwners()
        .forEach(split -> ranks.put(new Key(split.keyHigh(), split.keyLow()), ranks.size()));
    KeyList shared = new KeyList(left, ranks);
    KeyList keysL = new KeyList(left, Map.of());
    KeyList keysR = new KeyList(right, Map.of());
    // Keys that contradict the result are not those that an earlier release made.
    if (job.reproducible() || left.pairsWith(right, job.sources()) == stored.isPresent()) {
      left.forEachSharedKey(right, shared);
      left.forEachKey(keysL);
      right.forEachKey(keysR);
    }
    long today =
        job.reproducible() && stored.isPresent() ? stored.getAsLong() : left.outcome(right);
    long outcome = stored.orElse(today);
    List<Comparison> comparisons = job.spec().model().comparisons();
    List<Field> fields = new ArrayList<>();
    for (int i = 0; i < comparisons.size(); i++) {
      Comparison comparison = comparisons.get(i);
      int level = job.outcomes().level(outcome, i);
      String tested =
          level < 0 ? comparison.field() : comparison.fieldOf(comparison.levels().get(level));
      boolean asLoaded = level != job.outcomes().level(today, i);
      fields.add(
          new Field(
              comparison.field(),
              asLoaded ? left.loadedValues(tested) : left.prepared().field(tested).texts(0),
              asLoaded ? right.loadedValues(tested) : right.prepared().field(tested).texts(0),
              asLoaded,
              describe(comparison, level),
              job.outcomes().weight(outcome, i)));
    }
    double score = job.outcomes().score(outcome);
    boolean compared = stored.isPresent();
    String reason =
        job.sources().allowsPair(left.id(), right.id())
            ? "the records share no blocking key"
            : "the records are of one source, and the job links across sources";
    return new Explanation(
        left.id(),
        right.id(),
        compared,
        compared ? null : reason,
        shared.values(),
        keysL.values(),
        keysR.values(),
        shared.count(),
        keysL.count(),
        keysR.count(),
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
    Comparison.Level held = comparison.levels().get(level);
    return (held.otherField() == null ? "" : held.otherField() + " ") + describe(held.condition());
  }

  private static String describe(Condition condition) {
    return condition.measure()
        + switch (condition) {
          case Condition.Exact _, Condition.FirstWords _ -> "";
          case Condition.Edits edits -> ": " + edits.limit();
          case Condition.JaroWinkler(double threshold) -> ": " + threshold;
          case Condition.TokenJaccard(double threshold) -> ": " + threshold;
          case Condition.TokenOverlap(double threshold) -> ": " + threshold;
          case Condition.Within(BigDecimal distance) -> ": " + distance.toPlainString();
        };
  }
}
