package org.evenmatch.match;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Implications;
import org.evenmatch.job.JobSpec;

/** Names what costs a job pairs or evidence, although it is no error. */
public final class Warnings {
  private Warnings() {}

  public static List<String> of(JobSpec job, AnalysisReport found) {
    List<String> warnings = new ArrayList<>();
    boolean anyKey = found.rules().stream().anyMatch(rule -> rule.records() > 0);
    for (AnalysisReport.Rule rule : found.rules()) {
      boolean expected = anyKey && job.optionalRules().contains(rule.rule() - 1);
      if (rule.records() == 0 && found.records() > 0 && !expected) {
        warnings.add(
            "Blocking rule %d %s gives no record a key, so it finds no pairs. No record has a value in all its fields."
                .formatted(rule.rule(), job.blocking().get(rule.rule() - 1)));
      }
    }
    AnalysisReport.Keyless keyless = found.keyless();
    if (keyless.count() > 0 && anyKey) {
      int unnamed = keyless.count() - keyless.names().size();
      warnings.add(
          "No record of %s%s has a blocking key, so none is compared. Check the names of the fields there."
              .formatted(
                  String.join(", ", keyless.names()),
                  unnamed > 0 ? " and " + unnamed + " more" : ""));
    }
    if (job.acrossSources() && anyKey && found.pairs() == 0) {
      warnings.add(
          "No key is shared between sources, so 'link: across_sources' leaves no pairs. Load each side as a source of its own.");
    }
    if (found.truncated() != null) {
      warnings.add(
          String.format(
              Locale.ROOT,
              "'oversized: truncate' leaves out values or keys of %,d record%s, which may cost matches.",
              found.truncated(),
              found.truncated() == 1 ? "" : "s"));
    }
    if (found.undated() != null && found.undated() > 0) {
      warnings.add(job.undatedWarning(found.undated(), found.records()));
    }
    if (found.olderMarc() != null) {
      warnings.add(found.olderMarc().warning());
    }
    job.model().comparisons().forEach(comparison -> addHiddenLevels(job, comparison, warnings));
    for (AnalysisReport.Field field : found.fields()) {
      if (field.notNumbers() > 0) {
        warnings.add(
            String.format(
                Locale.ROOT,
                "'within' cannot read %,d value%s of '%s'. It takes plain decimals such as -12.5.",
                field.notNumbers(),
                field.notNumbers() == 1 ? "" : "s",
                field.name()));
      }
    }
    return warnings;
  }

  private static void addHiddenLevels(JobSpec job, Comparison comparison, List<String> warnings) {
    List<Comparison.Level> levels = comparison.levels();
    for (int later = 1; later < levels.size(); later++) {
      for (int earlier = 0; earlier < later; earlier++) {
        if (Implications.hides(job, comparison, levels.get(earlier), levels.get(later))) {
          warnings.add(
              "Level %d of '%s' never counts, as level %d holds whenever it does. Put the stricter level first."
                  .formatted(later + 1, comparison.field(), earlier + 1));
          break;
        }
      }
    }
  }
}
