package org.evenmatch.evaluate;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.Consumer;
import org.evenmatch.evaluate.Evaluation.Quality;
import org.evenmatch.evaluate.WrongPair.Cause;
import org.jspecify.annotations.Nullable;

/** Reads a job's entities and pairs once each, and counts them against labels. */
public final class Evaluator {
  private final Labels labels;
  private final double threshold;
  private final @Nullable Consumer<WrongPair> errors;
  private final LabelledRecords records;

  /** The true pairs that were read. It is filled only if someone wants the errors. */
  private final LongSet seen = new LongOpenHashSet();

  private long unlabelledMatches;

  private Evaluator(Labels labels, double threshold, @Nullable Consumer<WrongPair> errors) {
    this.labels = labels;
    this.threshold = threshold;
    this.errors = errors;
    records = new LabelledRecords(labels);
  }

  /**
   * Evaluates the matches and the entities at one threshold.
   *
   * @param allPairs whether to read the pairs below the threshold too
   * @param errors takes each false match and each missed pair
   */
  public static Evaluation evaluate(
      JobOutput job,
      Labels labels,
      double threshold,
      boolean allPairs,
      @Nullable Consumer<WrongPair> errors) {
    return new Evaluator(labels, threshold, errors).run(job, allPairs);
  }

  private Evaluation run(JobOutput job, boolean allPairs) {
    FoundEntities entities = new FoundEntities(labels);
    job.forEachEntity(
        threshold,
        (id, entityId) -> {
          records.add(id);
          entities.add(id, entityId, records.number(id));
        });
    records.check();
    long truePairs = labels.countTruePairs(records::exists);
    ThresholdSweep sweep = new ThresholdSweep(truePairs);
    job.forEachPair(
        allPairs ? Double.NEGATIVE_INFINITY : threshold,
        (left, right, score) -> add(left, right, score, sweep));
    if (errors != null) {
      reportUnseen(errors, allPairs ? Cause.LOST_IN_BLOCKING : Cause.MISSED);
    }
    Quality matches = sweep.at(threshold);
    long unread = sweep.at(Double.NEGATIVE_INFINITY).falseNegatives();
    return new Evaluation(
        matches,
        unlabelledMatches,
        labels.countTruePairs(_ -> true) - truePairs,
        allPairs ? unread : null,
        allPairs ? matches.falseNegatives() - unread : null,
        entities.figures(truePairs),
        sweep.best(),
        sweep.steps(threshold));
  }

  private void add(String leftId, String rightId, double score, ThresholdSweep sweep) {
    boolean matched = score >= threshold;
    int left = number(leftId, matched);
    int right = number(rightId, matched);
    Boolean truth = labels.judge(left, right);
    if (truth == null) {
      unlabelledMatches += matched ? 1 : 0;
      return;
    }
    sweep.add(score, truth);
    if (errors != null && truth) {
      seen.add(Labels.pair(left, right));
    }
    if (errors != null && truth != matched) {
      errors.accept(
          new WrongPair(leftId, rightId, truth ? Cause.LOST_IN_SCORING : Cause.FALSE_MATCH, score));
    }
  }

  private int number(String id, boolean matched) {
    if (matched) {
      records.requireUnnamed(id);
    }
    return records.number(id);
  }

  private void reportUnseen(Consumer<WrongPair> to, Cause cause) {
    labels
        .truePairs()
        .filter(pair -> !seen.contains(pair))
        .mapToObj(pair -> unseen(Labels.left(pair), Labels.right(pair), cause))
        .forEach(to);
  }

  private WrongPair unseen(int left, int right, Cause cause) {
    boolean present = records.exists(left) && records.exists(right);
    return new WrongPair(
        records.id(left), records.id(right), present ? cause : Cause.ABSENT_RECORD, null);
  }
}
