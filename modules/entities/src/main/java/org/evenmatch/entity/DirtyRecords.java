package org.evenmatch.entity;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.evenmatch.entity.component.Components;
import org.evenmatch.entity.component.IdFilter;
import org.evenmatch.entity.repair.Budget;
import org.evenmatch.entity.repair.FindDirty;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.Work;

/**
 * Some touched records, and all members of their components in a stored set.
 *
 * @param found the stage of {@link FindDirty}
 */
record DirtyRecords(Stage<Long> found, long count) {
  /** About what a full run exchanges for each record. */
  private static final int EXCHANGED_BYTES = 40;

  /** One task lists them, and more would take it as long as all workers need for a full run. */
  private static final long MOST = 10_000_000;

  private static final long LEAST_BYTES = 4 << 20;

  /** Empty unless a run on these alone is cheaper. Every worker fetches and holds their filter. */
  static Optional<DirtyRecords> find(
      FlowContext flow, EntitySet set, Stage<Long> touched, double mostShare) {
    Budget.Limits limits =
        flow.decide(
            "most-dirty",
            Budget.Limits.class,
            () -> limits(flow.workers(), set.records(), mostShare));
    return find(flow, set, touched, limits);
  }

  /** Empty if they outgrow these limits. */
  static Optional<DirtyRecords> find(
      FlowContext flow, EntitySet set, Stage<Long> touched, Budget.Limits limits) {
    FlowContext.Route route = flow.exchange(touched, 1, 1).getFirst();
    Task<Long> task =
        Components.task(
            new FindDirty(set.tables(), limits), List.of(route.input()), route.worker());
    Stage<Long> found = flow.submit("dirty-records", Long.class, List.of(task));
    long count = found.await().getFirst().summary();
    return count == Budget.OUTGROWN
        ? Optional.empty()
        : Optional.of(new DirtyRecords(found, count));
  }

  private static Budget.Limits limits(
      List<FlowContext.Worker> workers, long records, double share) {
    long memory =
        workers.stream().mapToLong(FlowContext.Worker::memoryOfThreads).min().orElseThrow();
    long filterBytes = Math.min(EXCHANGED_BYTES * records / workers.size(), memory / 4);
    return new Budget.Limits(
        Math.max(LEAST_BYTES, memory / 2),
        Math.min(share * records, (double) Math.min(MOST, filterBytes / IdFilter.ID_BYTES)));
  }

  /** A task that reads the list. */
  <S> Task<S> task(Work<S> work) {
    Input listed = found.partitions(0, FindDirty.LISTED, FindDirty.LISTED + 1);
    return Components.task(work, List.of(listed), found.await().getFirst().worker());
  }

  /**
   * Those of some decisions whose records are dirty. Others may pass the filter by chance, without
   * the rest of their entities, so that a run learns nothing true of them.
   */
  BitSet among(FlowContext flow, ActiveOverrides overrides, BitSet decisions) {
    BitSet dirty = new BitSet();
    if (!decisions.isEmpty()) {
      Task<int[]> task =
          task(new FindDirty.KeepDirty(overrides.sideMarks(decisions.stream(), 1).getFirst()));
      IntStream.of(
              flow.submit("dirty-joins", int[].class, List.of(task)).await().getFirst().summary())
          .forEach(dirty::set);
    }
    return dirty;
  }
}
