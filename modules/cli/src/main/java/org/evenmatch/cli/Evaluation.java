package org.evenmatch.cli;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.evenmatch.base.Failure;

/** Counts a job's matches against labels. A true pair that was never compared is a miss. */
final class Evaluation {
  private final Labels labels;

  /** For each labelled id that was seen, the record that it stands for. */
  private final Map<String, String> records = new HashMap<>();

  /** The labelled ids that are known to name a record. */
  private final Set<String> known = new HashSet<>();

  /** For each labelled id, some of the records that have it after their source. */
  private final Map<String, List<String>> bearers = new HashMap<>();

  /** The labelled ids that are the whole id of a record. */
  private final Set<String> whole = new HashSet<>();

  private boolean sourceLeftOut;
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

  /** Whether the matches alone leave it open which records the labels are for. */
  boolean needsRecords() {
    return sourceLeftOut || labels.findStrangeIds(known).isPresent();
  }

  /** Takes any record of the job. */
  void addRecord(String id) {
    String spelling = spelling(id);
    if (labels.mentions(spelling)) {
      known.add(spelling);
    }
    if (!id.contains(":") && labels.mentions(spelling)) {
      whole.add(spelling);
    } else if (leavesOutSource(id)) {
      List<String> some = bearers.computeIfAbsent(local(id), _ -> new ArrayList<>());
      if (some.size() < 2) {
        some.add(id);
      }
    }
  }

  private boolean leavesOutSource(String id) {
    return id.contains(":") && labels.mentions(local(id));
  }

  /** An id without its source must name one record, which the labels spell in no other way. */
  private void requireOneRecord(String spelling, List<String> ids) {
    String first = ids.getFirst();
    if (whole.contains(spelling)) {
      String matched = records.getOrDefault(spelling, spelling);
      if (!Labels.trimmed(matched).equals(spelling)) {
        throw ambiguous(spelling, spelling, matched);
      }
    } else if (ids.size() > 1) {
      throw ambiguous(spelling, first, ids.getLast());
    } else if (labels.mentions(Labels.trimmed(first))) {
      throw Failure.badInput(
          "the labels' id %s may be %s, which they also have; spell each id in one way"
              .formatted(spelling, first));
    }
  }

  private static Failure ambiguous(String spelling, String one, String other) {
    return Failure.badInput(
        "the labels' id %s may be %s or %s; name each column's source with --source"
            .formatted(spelling, one, other));
  }

  Map<String, Number> figures() {
    Optional<String> strange = labels.findStrangeIds(known);
    if (strange.isPresent()) {
      throw Failure.badInput(strange.get());
    }
    new TreeMap<>(bearers).forEach(this::requireOneRecord);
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
    String trimmed = Labels.trimmed(id);
    return labels.mentions(trimmed) ? trimmed : local(id);
  }

  private static String local(String id) {
    return Labels.trimmed(id.substring(id.indexOf(':') + 1));
  }

  private String labelled(String id) {
    if (labels.header().getFirst().equals(id) || labels.header().getFirst().equals(local(id))) {
      throw labels.noHeader();
    }
    sourceLeftOut |= leavesOutSource(id);
    String spelling = spelling(id);
    if (!labels.mentions(spelling)) {
      return id;
    }
    known.add(spelling);
    String earlier = records.computeIfAbsent(spelling, _ -> id);
    if (!earlier.equals(id)) {
      throw ambiguous(spelling, earlier, id);
    }
    return spelling;
  }

  private static double share(long part, long whole) {
    return whole == 0 ? 0 : (double) part / whole;
  }
}
