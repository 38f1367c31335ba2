package org.evenmatch.cli.output;

import java.util.List;
import java.util.Locale;
import org.evenmatch.evaluate.Evaluation;
import org.evenmatch.evaluate.Evaluation.AtThreshold;
import org.evenmatch.evaluate.Evaluation.Quality;

/** Prints an evaluation for a person. */
public final class EvaluationText {
  private EvaluationText() {}

  public static void print(Evaluation evaluation, boolean sweep) {
    Evaluation.Entities entities = evaluation.entities();
    Display.table(
        header("pairs"),
        List.of(row("that match", evaluation.pairs()), row("in one entity", entities.pairs())));
    Display.line("");
    Display.line(
        "The largest entity is %s, with %s."
            .formatted(entities.largestId(), Display.count(entities.largest(), "record")));
    if (evaluation.unlabelledMatches() > 0) {
      Display.line(
          "Matches without a label: %s.".formatted(Display.count(evaluation.unlabelledMatches())));
    }
    if (evaluation.absentPairs() > 0) {
      Display.line(
          "True pairs with a record that the job lacks, which no figure counts: %s."
              .formatted(Display.count(evaluation.absentPairs())));
    }
    if (evaluation.lostInBlocking() != null && evaluation.lostInScoring() != null) {
      Display.line(
          "Of the missed matches, %s were never compared and %s scored too low."
              .formatted(
                  Display.count(evaluation.lostInBlocking()),
                  Display.count(evaluation.lostInScoring())));
    }
    AtThreshold best = evaluation.best();
    if (best != null) {
      Display.line(
          "%s, the matches have their best F1 at %s: %s."
              .formatted(
                  evaluation.lostInBlocking() == null
                      ? "From this threshold upwards"
                      : "Of all thresholds",
                  best.threshold(),
                  share(best.pairs().f1())));
    }
    if (sweep) {
      Display.line("");
      Display.table(
          header("threshold"),
          evaluation.sweep().stream()
              .map(at -> row(Double.toString(at.threshold()), at.pairs()))
              .toList());
    }
  }

  private static List<String> header(String first) {
    return List.of(first, "precision", "recall", "f1", "right", "wrong", "missed");
  }

  private static List<String> row(String name, Quality pairs) {
    return List.of(
        name,
        share(pairs.precision()),
        share(pairs.recall()),
        share(pairs.f1()),
        Display.count(pairs.truePositives()),
        Display.count(pairs.falsePositives()),
        Display.count(pairs.falseNegatives()));
  }

  private static String share(double share) {
    return String.format(Locale.ROOT, "%.4f", share);
  }
}
