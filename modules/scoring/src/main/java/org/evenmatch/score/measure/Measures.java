package org.evenmatch.score.measure;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.score.kernel.TextPair;
import org.evenmatch.score.lanes.JaroLanes;
import org.evenmatch.score.lanes.Lanes;
import org.evenmatch.score.lanes.LevenshteinLanes;

/** Makes the measures of one thread, which share the kernels' working memory. */
public final class Measures {
  private final Lanes lanes;
  private final TextPair pair = new TextPair();
  private final JaroLanes jaro;
  private final LevenshteinLanes levenshtein;

  /** The kernels' masks take at most {@code maskBytes}. */
  public Measures(long maskBytes) {
    lanes = new Lanes(maskBytes);
    jaro = new JaroLanes(lanes);
    levenshtein = new LevenshteinLanes(lanes);
  }

  /** One measure for each kind of level that tests this field, by first level. */
  public Measure<?>[] of(Comparison comparison, String field) {
    List<Condition> conditions =
        comparison.levels().stream().map(Comparison.Level::condition).toList();
    Map<Class<?>, IntArrayList> kinds = new LinkedHashMap<>();
    for (int level = 0; level < conditions.size(); level++) {
      if (comparison.fieldOf(comparison.levels().get(level)).equals(field)) {
        kinds.computeIfAbsent(conditions.get(level).getClass(), _ -> new IntArrayList()).add(level);
      }
    }
    return kinds.values().stream()
        .map(levels -> measure(conditions, levels.toIntArray()))
        .toArray(Measure<?>[]::new);
  }

  Measure<?> measure(List<Condition> conditions, int[] levels) {
    List<Condition> own = Arrays.stream(levels).mapToObj(conditions::get).toList();
    ThresholdLevels thresholds =
        new ThresholdLevels(levels, own.stream().mapToDouble(Measures::threshold).toArray());
    return switch (own.getFirst()) {
      case Condition.Exact _ -> new ExactMeasure(levels[0]);
      case Condition.Edits edits ->
          new LevenshteinMeasure(thresholds, lanes, pair, levenshtein, edits.swaps());
      case Condition.JaroWinkler _ -> new JaroMeasure(thresholds, lanes, pair, jaro);
      case Condition.TokenJaccard _ -> new TokenMeasure(thresholds, false);
      case Condition.TokenOverlap _ -> new TokenMeasure(thresholds, true);
      case Condition.FirstWords _ -> new FirstWordsMeasure(levels[0]);
      case Condition.Within _ ->
          new WithinMeasure(
              levels,
              own.stream().map(c -> ((Condition.Within) c).distance()).toArray(BigDecimal[]::new));
    };
  }

  static double threshold(Condition condition) {
    return switch (condition) {
      case Condition.Edits edits -> -edits.limit();
      case Condition.JaroWinkler(double threshold) -> threshold - ThresholdLevels.SLACK;
      case Condition.TokenJaccard(double threshold) -> threshold - ThresholdLevels.SLACK;
      case Condition.TokenOverlap(double threshold) -> threshold - ThresholdLevels.SLACK;
      case Condition.Exact _, Condition.FirstWords _, Condition.Within _ -> 0;
    };
  }
}
