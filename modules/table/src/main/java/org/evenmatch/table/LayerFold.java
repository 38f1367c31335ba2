package org.evenmatch.table;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.Work;

/**
 * Merges the large layers of some tables, while updates go on and merge only small ones. It commits
 * the file of its {@link FoldedLayers}. Whoever starts it keeps the tables' files meanwhile.
 */
public record LayerFold(List<LayeredTable> tables, long largeRows) implements Flow {
  private static final int ROWS_PER_TASK = 1 << 20;
  private static final int MOST_TASKS = 4096;
  private static final double NANOS_PER_ROW = 200;

  public LayerFold(List<LayeredTable> tables) {
    this(tables, FoldedLayers.LARGE_ROWS);
  }

  public boolean isDue() {
    return tables.stream().anyMatch(table -> LayerMerge.ofLarge(table, largeRows).isPresent());
  }

  @Override
  public Commit run(FlowContext flow) {
    List<Supplier<FoldedLayers.Merged>> started = new ArrayList<>();
    for (LayeredTable table : tables) {
      LayerMerge.ofLarge(table, largeRows)
          .ifPresent(merge -> started.add(start(flow, "fold-" + started.size(), merge)));
    }
    List<FoldedLayers.Merged> merged = started.stream().map(Supplier::get).toList();
    byte[] encoded = Wire.compress(new FoldedLayers(largeRows, merged));
    FileRef file = flow.sink().save(encoded, encoded.length);
    return new Commit(
        file, FileRefs.in(file, merged.stream().map(FoldedLayers.Merged::written).toList()));
  }

  /** Starts a stage that fills the waits of others, from the last worker on. */
  public static Supplier<FoldedLayers.Merged> start(
      FlowContext flow, String name, LayerMerge merge) {
    List<Work<SortedTable>> works =
        merge.tasks(Math.clamp(merge.rows() / ROWS_PER_TASK, 1, MOST_TASKS));
    List<FlowContext.Worker> workers = flow.workers();
    List<Task<SortedTable>> tasks = new ArrayList<>();
    for (Work<SortedTable> work : works) {
      String worker = workers.get(workers.size() - 1 - tasks.size() % workers.size()).id();
      tasks.add(
          new Task<>(work, List.of(), worker, 0, NANOS_PER_ROW * merge.rows() / works.size()));
    }
    Stage<SortedTable> stage = flow.submitFiller(name, SortedTable.class, tasks);
    return () ->
        new FoldedLayers.Merged(
            merge,
            SortedTable.concat(
                stage.await().stream().map(Stage.Accepted::summary).toList(), merge.format()));
  }
}
