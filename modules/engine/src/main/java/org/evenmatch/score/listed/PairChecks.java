package org.evenmatch.score.listed;

import java.math.BigDecimal;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.score.kernel.TextPair;

/** Makes a model's distinct checks, so that they share what they work out. */
public final class PairChecks {
  /** What a similarity may fall short of its threshold by. */
  private static final double SLACK = 1e-9;

  private record Key(Field field, Condition condition) {}

  private final Batch batch;
  private final List<String> fields;
  private final List<Key> keys;
  private final Map<Key, PairCheck> checks = new HashMap<>();
  private final Map<String, Similarity> similarities = new HashMap<>();
  private final TextPair texts = new TextPair();
  private final WordSets words;
  private final Map<Field, WithinCheck.Naturals> naturals = new HashMap<>();

  public PairChecks(ScoreModel model, Batch batch) {
    this.batch = batch;
    fields = model.fields();
    keys = model.comparisons().stream().flatMap(this::keys).distinct().toList();
    words = new WordSets(batch.lists);
  }

  /** The check of each level of one of the model's comparisons. */
  public PairCheck[] of(Comparison comparison) {
    return keys(comparison)
        .map(key -> checks.computeIfAbsent(key, this::make))
        .toArray(PairCheck[]::new);
  }

  private Stream<Key> keys(Comparison comparison) {
    return comparison.levels().stream()
        .map(level -> new Key(batch.field(fields.indexOf(comparison.fieldOf(level))), level.condition()));
  }

  private PairCheck make(Key key) {
    return switch (key.condition) {
      case Condition.Exact _ -> new ExactCheck(batch, key.field);
      case Condition.FirstWords _ -> new FirstWordsCheck(batch, key.field);
      case Condition.Within(BigDecimal distance) ->
          new WithinCheck(batch, naturals.computeIfAbsent(key.field, field -> new WithinCheck.Naturals(batch, field)), distance);
      case Condition.Levenshtein(int limit) when limit <= EditSimilarity.TRIVIAL ->
          thresholdCheck(key, threshold(key.condition));
      default ->
          thresholdCheck(
              key, thresholds(key, keys.stream().filter(k -> k.field.equals(key.field))).getMin());
    };
  }

  private PairCheck thresholdCheck(Key key, double least) {
    Similarity similarity =
        similarities.computeIfAbsent(key.condition.measure(), _ -> measure(key));
    return new ThresholdCheck(batch, key.field, similarity, threshold(key.condition), least);
  }

  private Similarity measure(Key key) {
    double enough = thresholds(key, keys.stream()).getMax();
    return switch (key.condition) {
      case Condition.Levenshtein _ -> new EditSimilarity(batch.lists, enough, texts);
      case Condition.JaroWinkler _ -> new JaroSimilarity(batch.lists, enough, texts);
      case Condition.TokenJaccard _ -> new WordSimilarity(words, enough, false);
      case Condition.TokenOverlap _ -> new WordSimilarity(words, enough, true);
      case Condition.Exact _, Condition.FirstWords _, Condition.Within _ ->
          throw new IllegalArgumentException(key.condition.measure());
    };
  }

  /** The thresholds of those of some checks that have a key's measure. */
  private static DoubleSummaryStatistics thresholds(Key key, Stream<Key> others) {
    return others
        .map(Key::condition)
        .filter(other -> other.measure().equals(key.condition.measure()))
        .mapToDouble(PairChecks::threshold)
        .summaryStatistics();
  }

  private static double threshold(Condition condition) {
    return switch (condition) {
      case Condition.Levenshtein(int limit) -> -limit;
      case Condition.JaroWinkler(double threshold) -> threshold - SLACK;
      case Condition.TokenJaccard(double threshold) -> threshold - SLACK;
      case Condition.TokenOverlap(double threshold) -> threshold - SLACK;
      case Condition.Exact _, Condition.FirstWords _, Condition.Within _ -> 0;
    };
  }
}
