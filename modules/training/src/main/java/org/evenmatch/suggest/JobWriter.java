package org.evenmatch.suggest;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.suggest.Feature.Step;
import org.evenmatch.suggest.Feature.Test;
import org.jspecify.annotations.Nullable;

/** Writes the job files that draw samples, and the suggested one before its training. */
final class JobWriter {
  /** A sample has so many characters of a value. */
  private static final int SAMPLED = FeatureBuilder.LONGEST;

  private static final int WIDTH = 120;

  private JobWriter() {}

  /** A job whose compared fields are these columns, in order, and whose blocks are these rules'. */
  static String sampling(String dataset, List<String> columns, List<Rule> rules) {
    List<String> lines = new ArrayList<>(List.of("dataset: " + YamlText.scalar(dataset)));
    lines.add("oversized: truncate");
    String stem = "sampled";
    while (String.join(" ", columns).contains(stem)) {
      stem += "_";
    }
    List<DraftField> cut = new ArrayList<>();
    for (String column : columns) {
      cut.add(
          new DraftField(
              stem + cut.size(), List.of(column), null, List.of("{prefix: " + SAMPLED + "}")));
    }
    fields(Stream.concat(cut.stream(), keys(rules)), lines);
    lines.add(
        rules.isEmpty()
            ? "blocking: [[id]]"
            : "blocking: " + rules.stream().map(rule -> YamlText.list(rule.names())).toList());
    lines.add("compare:");
    lines.add("  - field: " + cut.getFirst().name());
    lines.add("    levels:");
    cut.forEach(
        field -> lines.add("      - {field: %s, exact: true, weight: 0}".formatted(field.name())));
    return String.join("\n", lines) + "\n";
  }

  static String suggested(
      Suggester.Plan plan, String dataset, boolean link, Set<String> mayChange) {
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "# Suggested for %,d records. After changing it, fit the weights again with `evenmatch train`.",
            plan.records()));
    plan.leftOut()
        .forEach(
            (column, why) ->
                lines.add("# Leaves out %s: %s.".formatted(YamlText.scalar(column), why)));
    lines.add("dataset: " + YamlText.scalar(dataset));
    if (link) {
      lines.add("link: across_sources");
    }
    if (plan.sources() > 1) {
      lines.add("entities:");
      lines.add(
          link
              ? "  one_per_source: true  # no source has duplicates of its own"
              : "  one_per_source: false  # a source may have duplicates of its own");
    }
    lines.add("blocking:");
    for (RuleCover.Chosen chosen : plan.rules()) {
      BigDecimal pairs = new BigDecimal(Math.round(chosen.rule().pairs()), new MathContext(2));
      lines.add(
          String.format(
              Locale.ROOT,
              "  - %s  # about %,d pairs; finds %.1f%% of the similar records%s",
              YamlText.list(chosen.rule().names()),
              pairs.longValue(),
              100 * chosen.found(),
              chosen.equals(plan.rules().getFirst()) ? "" : " with those above"));
    }
    lines.add("compare:");
    for (Feature feature : plan.features()) {
      lines.add("  # %s has %s.".formatted(feature.label(), feature.kind().reason));
      if (feature.implied() != null) {
        lines.add(
            "  # It mostly implies %s, which counts only where it differs."
                .formatted(feature.implied().label()));
      }
      String changes =
          feature.columns().stream().anyMatch(mayChange::contains)
              ? "as you stated"
              : feature.isContact() ? "people move" : null;
      feature.comparisons().forEach(test -> comparison(test, changes, lines));
    }
    Stream<DraftField> compared =
        plan.features().stream()
            .flatMap(feature -> feature.comparisons().stream())
            .flatMap(
                test ->
                    Stream.concat(
                        Stream.of(test.field()), test.levels().stream().map(Step::field)));
    fields(
        Stream.concat(compared, keys(plan.rules().stream().map(RuleCover.Chosen::rule).toList())),
        lines);
    return String.join("\n", lines) + "\n";
  }

  private static void comparison(Test test, @Nullable String whyItChanges, List<String> lines) {
    lines.add("  - field: " + YamlText.scalar(test.field().name()));
    if (whyItChanges != null) {
      lines.add("    may_change: true  # " + whyItChanges);
    }
    lines.add("    levels:");
    for (Step level : test.levels()) {
      String other =
          level.field().equals(test.field())
              ? ""
              : "field: %s, ".formatted(YamlText.scalar(level.field().name()));
      lines.add("      - {%s%s, weight: 0}".formatted(other, level.condition()));
    }
    lines.add("    else: 0");
  }

  private static Stream<DraftField> keys(List<Rule> rules) {
    return rules.stream().flatMap(rule -> rule.keys().stream());
  }

  private static void fields(Stream<DraftField> used, List<String> lines) {
    lines.add("fields:");
    used.flatMap(DraftField::lineage)
        .filter(field -> !field.steps().isEmpty())
        .distinct()
        .forEach(field -> lines.add(wrapped("  " + field.definition())));
  }

  /** Breaks a list of dropped words. No name has a space, so the separator is never inside one. */
  private static String wrapped(String line) {
    StringBuilder text = new StringBuilder();
    int start = 0;
    for (String entry : line.split("(?<=: '',) ", -1)) {
      if (!text.isEmpty() && text.length() - start + entry.length() >= WIDTH) {
        start = text.append('\n').length();
        text.append("     ");
      }
      text.append(text.isEmpty() ? "" : " ").append(entry);
    }
    return text.toString();
  }
}
