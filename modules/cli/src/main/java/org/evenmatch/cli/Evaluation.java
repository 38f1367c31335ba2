package org.evenmatch.cli;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.evenmatch.base.Failure;

/** Counts a job's matches against labels. A true pair that was never compared is a miss. */
final class Evaluation {
  private final Labels labels;

  /** For each labelled id that was seen, the record that it stands for. */
  private final Map<String, String> records = new HashMap<>();

  /** The labelled ids that are known to name a record. */
  private final Set<String> known = new HashSet<>();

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

  /** Whether the matches alone leave it open that the labels are for other records. */
  boolean needsRecords() {
    return labels.findStrangeIds(known).isPresent();
  }

  /** Takes any record of the job. */
  void addRecord(String id) {
    String spelling = spelling(id);
    if (labels.mentions(spelling)) {
      known.add(spelling);
    }
  }

  Map<String, Number> figures() {
    Optional<String> strange = labels.findStrangeIds(known);
    if (strange.isPresent()) {
      throw Failure.badInput(strange.get());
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
  private String spelling(String id) {
    String whole = Labels.trimmed(id);
    return labels.mentions(whole) ? whole : local(id);
  }

  private static String local(String id) {
    return Labels.trimmed(id.substring(id.indexOf(':') + 1));
  }

  private String labelled(String id) {
    if (labels.header().getFirst().equals(id) || labels.header().getFirst().equals(local(id))) {
      throw labels.noHeader();
    }
    String spelling = spelling(id);
    if (!labels.mentions(spelling)) {
      return id;
    }
    known.add(spelling);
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
