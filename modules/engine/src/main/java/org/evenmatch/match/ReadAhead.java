package org.evenmatch.match;

import java.util.List;
import java.util.function.Function;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.analysis.change.ExcerptWork;
import org.evenmatch.analysis.change.KeyFilter;
import org.evenmatch.dataset.diff.DiffPiece;
import org.evenmatch.dataset.diff.HashVersions;
import org.evenmatch.dataset.diff.SnapshotDiff;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Lets the diff and the change round share one decoding of a segment. Before the diff reads any
 * record, this makes a filter of the keys of all rows that it will compare. The diff then keeps the
 * rows that pass, which include all that the round needs.
 */
final class ReadAhead implements SnapshotDiff.Excerpter {
  private static final String PREFIX = "ahead-";

  /** If one row in so many is compared, too many pass the filter to be worth keeping. */
  private static final int MANY_IN = 32;

  private static final int FEW_ROWS = 256;

  /** The filter serves the round too if at least this share of its rows have proved changed. */
  private static final double NEARLY_ALL = 0.8;

  private final FlowContext flow;
  private final String yaml;
  private final StoredAnalysis parent;
  private final long rows;
  private KeyFilter.@Nullable Stored filter;
  private long compared;

  ReadAhead(FlowContext flow, String yaml, StoredAnalysis parent, long rows) {
    this.flow = flow;
    this.yaml = yaml;
    this.parent = parent;
    this.rows = rows;
  }

  @Override
  public @Nullable Function<HashVersions, Work<Long>> prepare(List<DiffPiece> pieces) {
    compared = pieces.stream().mapToLong(DiffPiece::leastOneSided).sum();
    if (compared > Math.max(FEW_ROWS, rows / MANY_IN)
        || pieces.stream().noneMatch(ReadAhead::isReadTwice)) {
      return null;
    }
    RunJob.share(flow, yaml);
    PlanResources resources = PlanResources.decide(flow, PREFIX + "workers");
    KeyFilter.Stored made = FilterStages.run(flow, PREFIX, resources, parent, pieces, rows);
    filter = made;
    return versions -> new ExcerptWork(versions, parent.hashesOf(versions.pieces()), made);
  }

  /** Null unless it has a filter that is about as tight as one of the changes alone. */
  KeyFilter.@Nullable Stored filterFor(SnapshotDiff diff) {
    return diff.cameRecords() + diff.wentRecords() >= NEARLY_ALL * compared ? filter : null;
  }

  private static boolean isReadTwice(DiffPiece piece) {
    return piece.before() != null && piece.after() != null && piece.leastOneSided() > 0;
  }
}
