package org.evenmatch.match;

import java.util.function.LongSupplier;
import org.evenmatch.analysis.EarlierKeys;
import org.evenmatch.analysis.Members;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.files.FileSink;
import org.evenmatch.job.JobSpec;
import org.evenmatch.record.Column;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.PageShape;
import org.evenmatch.result.ResultWriter;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** Scores tiles into a task's result. */
final class TileScorer {
  /** Members as a scorer wants them. Only columns may have bits in {@code gone}. */
  record Side(Column ids, EarlierKeys earlierKeys, Scorer.Rows rows, long[] gone) {
    static Side of(Members members, Scorer scorer) {
      return new Side(
          members.ids(), members.earlierKeys(), scorer.prepare(members.fields()), new long[0]);
    }

    long heapBytes() {
      return rows.heapBytes()
          + ids.bytes().length
          + 12L * ids.rows()
          + 4L * earlierKeys.keys().length;
    }
  }

  private final TaskContext context;
  private final Scorer scorer;
  private final ResultWriter result;

  TileScorer(TaskContext context, Scorer scorer, ResultWriter result) {
    this.context = context;
    this.scorer = scorer;
    this.result = result;
    scorer.keepFrom(RunJob.of(context).threshold());
  }

  /** With a scorer and a result for the run's job. */
  static TileScorer into(FileSink sink, TaskContext context) {
    return into(sink, context, context.memory());
  }

  /** The same for a task that has got so much memory. */
  static TileScorer into(FileSink sink, TaskContext context, long memory) {
    JobSpec job = RunJob.of(context);
    return new TileScorer(
        context,
        Scorers.create(job.model(), memory),
        new ResultWriter(sink, new Outcomes(job.model()), job.threshold(), context.memory()));
  }

  Scorer scorer() {
    return scorer;
  }

  ResultWriter result() {
    return result;
  }

  /** Scores the owned pairs within one side, and returns their number. */
  long within(Side side) {
    return between(side, side);
  }

  /** Scores the owned pairs between two sides, and returns their number. */
  long between(Side left, Side right) {
    ResultWriter.Corner first = result.tile(left.ids(), right.ids());
    return score(
        left,
        right,
        result::pairs,
        (row, _, column, columns, page) ->
            result.page(
                new PageShape.Rectangle(first.row() + row, first.column() + column, columns),
                page));
  }

  /** Like {@link #between}, but only counts the pairs. */
  long count(Side left, Side right, Histogram counts) {
    return score(left, right, counts::pairs, (_, _, _, _, page) -> counts.add(page));
  }

  private long score(Side left, Side right, LongSupplier pairs, Scorer.PageSink pages) {
    // Scorer and result fit themselves to the task's memory, which usual sides add little to.
    long sides = left.heapBytes() + right.heapBytes();
    long scratch = Math.max(left.rows().scratchBytes(), right.rows().scratchBytes());
    context.needs(2 * (sides + scratch));
    long start = pairs.getAsLong();
    scorer.scoreTile(
        left.rows(),
        right.rows(),
        exclusions(left, right),
        (row, rows, column, columns, page) -> {
          long before = pairs.getAsLong();
          pages.accept(row, rows, column, columns, page);
          context.needs(2 * (sides + scratch) + result.histogramBytes());
          context.progress(pairs.getAsLong() - before);
        });
    return pairs.getAsLong() - start;
  }

  private static Scorer.@Nullable Exclusions exclusions(Side left, Side right) {
    Scorer.Exclusions owned = left.earlierKeys().exclusions(right.earlierKeys());
    if (right.gone.length == 0) {
      return owned;
    }
    return (row, columns) -> {
      System.arraycopy(right.gone, 0, columns, 0, right.gone.length);
      if (owned != null) {
        owned.mark(row, columns);
      }
    };
  }
}
