package org.evenmatch.train;

import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Implications;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Rarity;
import org.evenmatch.job.ScoreModel;

/**
 * A job file as the user wrote it: which weights are fixed, and where new ones go. A comparison's
 * {@code else} counts as its last level.
 */
final class JobText {
  /** A weight of this or less is a veto, and is fixed without a mark. */
  private static final double VETO = -100;

  /** A weight that is marked as fixed is a veto from here down. */
  private static final double MARKED_VETO = -20;

  private final String text;
  private final JobSpec job;
  private final ScoreModel model;
  private final List<YamlEditor.Item> comparisons;

  /** The text must be that of a valid job with this model. */
  JobText(String jobFile, ScoreModel model) {
    this.model = model;
    job = JobFile.parse(jobFile);
    // Comparisons that share their levels get different weights.
    text = YamlEditor.withoutAliases(jobFile, Set.of("compare", "prior", "threshold", "entities"));
    comparisons = new YamlEditor(text).root().list("compare");
  }

  boolean statesOnePerSource() {
    YamlEditor.Item entities = new YamlEditor(text).root().entries().get("entities");
    return entities != null && entities.entries().containsKey("one_per_source");
  }

  double weight(int comparison, int level) {
    Comparison own = model.comparisons().get(comparison);
    return isElse(comparison, level) ? own.otherwise() : own.levels().get(level).weight();
  }

  boolean isFixed(int comparison, int level) {
    YamlEditor.Item own = comparisons.get(comparison);
    return weight(comparison, level) <= VETO
        || own.flag("fixed")
        || (isElse(comparison, level)
            ? own.flag("fixed_else")
            : own.list("levels").get(level).flag("fixed"));
  }

  /**
   * Whether a level must not outweigh the one before it, which is a plain test of the same field or
   * a rarer band.
   */
  boolean isRanked(int comparison, int level) {
    Set<String> keys = comparisons.get(comparison).list("levels").get(level - 1).entries().keySet();
    boolean plain =
        keys.stream().filter(key -> !key.equals("fixed")).count() == 2
            && (isElse(comparison, level)
                || model.comparisons().get(comparison).levels().get(level).otherField() == null);
    return (plain || isWiderBand(comparison, level))
        && weight(comparison, level) <= weight(comparison, level - 1)
        && !isFixed(comparison, level)
        && !isFixed(comparison, level - 1);
  }

  /** Whether the level before it has {@code rarer_than}, and holds only where this one would. */
  private boolean isWiderBand(int comparison, int level) {
    Comparison own = model.comparisons().get(comparison);
    Comparison.Level before = own.levels().get(level - 1);
    return !isElse(comparison, level)
        && Rarity.of(job, own.fieldOf(before)).isPresent()
        && Implications.hides(job, own, own.levels().get(level), before);
  }

  /** Whether true matches may well disagree in it, as people do who have moved. */
  boolean mayChange(int comparison) {
    return comparisons.get(comparison).flag("may_change");
  }

  /** Whether the file says that disagreement in a comparison does not rule a match out. */
  boolean allowsDisagreement(int comparison) {
    int otherwise = model.comparisons().get(comparison).levels().size();
    return mayChange(comparison)
        || (isFixed(comparison, otherwise) && weight(comparison, otherwise) >= 0);
  }

  boolean isVeto(int comparison, int level) {
    return isFixed(comparison, level) && weight(comparison, level) <= MARKED_VETO;
  }

  /** Tells the patterns that reach a veto. */
  Predicate<LevelPattern> vetoed(Baseline baseline) {
    double[][] vetoes = baseline.table((c, level) -> isVeto(c, level) ? 1 : 0);
    return pattern -> pattern.sum(vetoes) > 0;
  }

  String condition(int comparison, int level) {
    return isElse(comparison, level)
        ? "else"
        : comparisons.get(comparison).list("levels").get(level).entries().entrySet().stream()
            .filter(entry -> !Set.of("weight", "fixed").contains(entry.getKey()))
            .map(entry -> (entry.getKey() + " " + entry.getValue().inline()).replace(" true", ""))
            .collect(Collectors.joining(", "));
  }

  private boolean isElse(int comparison, int level) {
    return level == model.comparisons().get(comparison).levels().size();
  }

  /** The job file with other weights. */
  String withWeights(double prior, double[][] weights) {
    YamlEditor editor = new YamlEditor(text);
    for (int c = 0; c < weights.length; c++) {
      YamlEditor.Item comparison = editor.root().list("compare").get(c);
      for (int level = 0; level < weights[c].length; level++) {
        if (weights[c][level] == weight(c, level)) {
          continue;
        }
        if (isElse(c, level)) {
          editor.set(comparison, "else", number(weights[c][level]));
        } else {
          editor.set(comparison.list("levels").get(level), "weight", number(weights[c][level]));
        }
      }
    }
    editor.set(editor.root(), "prior", number(prior));
    return editor.edited();
  }

  /** A job file with another threshold and another {@code apart_below}. */
  static String withRules(String jobFile, double threshold, double apartBelow) {
    YamlEditor editor = new YamlEditor(jobFile);
    String limit = number(apartBelow);
    YamlEditor.Item entities = editor.root().entries().get("entities");
    if (entities == null || entities.entries().isEmpty()) {
      editor.set(editor.root(), "threshold", number(threshold));
      editor.set(editor.root(), "entities", "{apart_below: %s}".formatted(limit));
    } else {
      editor.set(entities, "apart_below", limit);
      editor.set(editor.root(), "threshold", number(threshold));
    }
    return editor.edited();
  }

  private static String number(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }
}
