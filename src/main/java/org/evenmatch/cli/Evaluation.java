package org.evenmatch.cli;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.evenmatch.base.Failure;

/** Counts a job's matches against labels. A true pair that was never compared is a miss. */
final class Evaluation {
  private final Labels labels;

  /** For each labelled id that was seen, the record that it stands for. */
  private final Map<String, String> records = new HashMap<>();

  private long matches;
  private long right;
  private long wrong;

  Evaluation(Labels labels) {
    this.labels = labels;
  }

  void addMatch(String left, String other) {
    matches++;
    labels
        .judge(Labels.Pair.of(labelled(left), labelled(other)))
        .ifPresent(
            match -> {
              right += match ? 1 : 0;
              wrong += match ? 0 : 1;
            });
  }

  Map<String, Number> figures() {
    if (matches > 0 && records.isEmpty()) {
      throw Failure.badInput(
          "none of the job's "
              + matches
              + " matches has an id from the labels; do they belong to this data set?");
    }
    long truePairs = labels.truePairs();
    Map<String, Number> figures = new LinkedHashMap<>();
    figures.put("precision", share(right, right + wrong));
    figures.put("recall", share(right, truePairs));
    figures.put("f1", share(2 * right, right + wrong + truePairs));
    figures.put("true_positives", right);
    figures.put("false_positives", wrong);
    figures.put("false_negatives", truePairs - right);
    figures.put("unlabelled_matches", matches - right - wrong);
    return figures;
  }

  /** The id as the labels spell it, which may be without its source. */
  private String labelled(String id) {
    String whole = Labels.trimmed(id);
    String local = Labels.trimmed(id.substring(id.indexOf(':') + 1));
    if (labels.header().getFirst().equals(id) || labels.header().getFirst().equals(local)) {
      throw labels.noHeader();
    }
    String spelling = labels.mentions(whole) ? whole : local;
    if (!labels.mentions(spelling)) {
      return id;
    }
    String earlier = records.computeIfAbsent(spelling, _ -> id);
    if (!earlier.equals(id)) {
      throw Failure.badInput(
          "the labels' id %s may be %s or %s; name each column's source with --source"
              .formatted(spelling, earlier, id));
    }
    return spelling;
  }

  private static double share(long part, long whole) {
    return whole == 0 ? 0 : (double) part / whole;
  }
}
