package org.evenmatch.score.listed;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.score.kernel.ShortEdits;
import org.evenmatch.score.kernel.TextPair;

/** Makes a model's distinct checks, so that they share what they work out. */
public final class PairChecks {
  /** What a similarity may fall short of its threshold by. */
  private static final double SLACK = 1e-9;

  private record Key(Field field, Condition condition) {}

  /** A measure, down to a threshold. */
  private record Range(String measure, double least) {}

  private record Measured(Field field, Range range) {}

  private final PairWindow window;
  private final List<String> fields;
  private final List<Key> keys;
  private final Map<Key, PairCheck> checks = new HashMap<>();
  private final Map<Range, ListSimilarity> similarities = new HashMap<>();
  private final Map<Measured, ThresholdCheck.Measurements> measurements = new HashMap<>();
  private final TextPair texts = new TextPair();
  private final ShortEdits edits = new ShortEdits(texts, false);
  private final ShortEdits editsWithSwaps = new ShortEdits(texts, true);
  private final WordSets words;
  private final LetterCounts letters;
  private final Map<Field, WithinCheck.Naturals> naturals = new HashMap<>();

  public PairChecks(ScoreModel model, PairWindow window) {
    this.window = window;
    fields = model.fields();
    keys = model.comparisons().stream().flatMap(this::keys).distinct().toList();
    words = new WordSets(window.lists);
    letters = new LetterCounts(window.lists);
  }

  /** The check of each level of one of the model's comparisons. */
  public PairCheck[] of(Comparison comparison) {
    return keys(comparison)
        .map(key -> checks.computeIfAbsent(key, this::make))
        .toArray(PairCheck[]::new);
  }

  private Stream<Key> keys(Comparison comparison) {
    return comparison.levels().stream()
        .map(
            level ->
                new Key(
                    window.field(fields.indexOf(comparison.fieldOf(level))), level.condition()));
  }

  private PairCheck make(Key key) {
    return switch (key.condition) {
      case Condition.Exact _ -> new ExactCheck(window, key.field);
      case Condition.FirstWords _ -> new FirstWordsCheck(window, key.field);
      case Condition.Within(BigDecimal distance) ->
          new WithinCheck(
              window,
              naturals.computeIfAbsent(key.field, field -> new WithinCheck.Naturals(window, field)),
              distance);
      case Condition.Edits kind when isOneEdit(kind) ->
          new OneEditCheck(window, key.field, kernel(kind));
      default -> new ThresholdCheck(measurements(key), threshold(key.condition));
    };
  }

  private ThresholdCheck.Measurements measurements(Key key) {
    ListSimilarity similarity = similarities.computeIfAbsent(range(key), _ -> similarity(key));
    if (similarity instanceof WordSimilarity) {
      window.willSplit(key.field);
    }
    return measurements.computeIfAbsent(
        new Measured(key.field, range(key)),
        _ -> new ThresholdCheck.Measurements(window, key.field, similarity));
  }

  /** A field's levels of one measure share a result. */
  private Range range(Key key) {
    double least = threshold(key.condition);
    for (Key other : keys) {
      if (other.field.equals(key.field)
          && other.condition.measure().equals(key.condition.measure())) {
        least = Math.min(least, threshold(other.condition));
      }
    }
    return new Range(key.condition.measure(), least);
  }

  private ListSimilarity similarity(Key key) {
    Range range = range(key);
    double least = range.least;
    double enough =
        keys.stream()
            .filter(
                other ->
                    other.condition.measure().equals(range.measure)
                        && !isOneEdit(other.condition)
                        && range(other).equals(range))
            .mapToDouble(other -> threshold(other.condition))
            .max()
            .orElseThrow();
    return switch (key.condition) {
      case Condition.Edits kind ->
          new EditSimilarity(window.lists, least, enough, kernel(kind), letters);
      case Condition.JaroWinkler _ -> new JaroSimilarity(window.lists, least, enough, texts);
      case Condition.TokenJaccard _ -> new WordSimilarity(words, least, enough, false);
      case Condition.TokenOverlap _ -> new WordSimilarity(words, least, enough, true);
      case Condition.Exact _, Condition.FirstWords _, Condition.Within _ ->
          throw new IllegalArgumentException(key.condition.measure());
    };
  }

  private ShortEdits kernel(Condition.Edits kind) {
    return kind.swaps() ? editsWithSwaps : edits;
  }

  private static boolean isOneEdit(Condition condition) {
    return condition instanceof Condition.Edits kind && kind.limit() == 1;
  }

  private static double threshold(Condition condition) {
    return switch (condition) {
      case Condition.Edits kind -> -kind.limit();
      case Condition.JaroWinkler(double threshold) -> threshold - SLACK;
      case Condition.TokenJaccard(double threshold) -> threshold - SLACK;
      case Condition.TokenOverlap(double threshold) -> threshold - SLACK;
      case Condition.Exact _, Condition.FirstWords _, Condition.Within _ -> 0;
    };
  }
}
