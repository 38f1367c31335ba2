package org.evenmatch.match;

import org.evenmatch.analysis.EarlierKeys;
import org.evenmatch.analysis.Members;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.record.Column;
import org.evenmatch.result.PageShape;
import org.evenmatch.result.ResultWriter;
import org.evenmatch.score.Scorer;
import org.evenmatch.task.TaskContext;

/** Scores tiles into a task's result. */
final class TileScorer {
  /** Members as a scorer wants them. */
  record Side(Column ids, EarlierKeys earlierKeys, Scorer.Rows rows) {
    static Side of(Members members, Scorer scorer) {
      return new Side(members.ids(), members.earlierKeys(), scorer.prepare(members.fields()));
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

  /** Scores the owned pairs within one side, and returns their number. */
  long within(Side side) {
    return between(side, side);
  }

  /** Scores the owned pairs between two sides, and returns their number. */
  long between(Side left, Side right) {
    // Scorer and result fit themselves to the task's memory, which usual sides add little to.
    long sides = left.heapBytes() + right.heapBytes();
    long scratch = Math.max(left.rows().scratchBytes(), right.rows().scratchBytes());
    context.needs(2 * (sides + scratch));
    ResultWriter.Corner first = result.tile(left.ids(), right.ids());
    long start = result.pairs();
    scorer.scoreTile(
        left.rows(),
        right.rows(),
        left.earlierKeys().exclusions(right.earlierKeys()),
        (row, _, column, columns, page) -> {
          long before = result.pairs();
          result.page(
              new PageShape.Rectangle(first.row() + row, first.column() + column, columns), page);
          context.needs(2 * (sides + scratch + result.histogramBytes()));
          context.progress(result.pairs() - before);
        });
    return result.pairs() - start;
  }
}
