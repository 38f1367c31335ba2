package org.evenmatch.dataset.diff;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.dataset.read.Placement;
import org.evenmatch.task.Task;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Tells the {@link MovedRows} of some ranges to the flow. */
record FindMovedRows(List<Slice> slices) implements Work<FindEarlierRows.Found> {
  /**
   * One of so many slices of a range's hashes.
   *
   * @param group the number under which its rows that went are told. Those that came have the next.
   */
  record Slice(int group, RewrittenRange range, int number, int of, long nanos) {}

  /** Tasks of about so many nanoseconds each, whose groups count on from the given one. */
  static List<Task<FindEarlierRows.Found>> tasks(
      List<RewrittenRange> ranges, int firstGroup, double each, Placement placement) {
    List<Slice> all = new ArrayList<>();
    for (int at = 0; at < ranges.size(); at++) {
      long nanos = (long) ranges.get(at).nanos();
      int slices = Math.clamp((long) (nanos / each), 1, RewrittenRange.MOST_SLICES);
      for (int slice = 0; slice < slices; slice++) {
        all.add(new Slice(firstGroup + 2 * at, ranges.get(at), slice, slices, nanos / slices));
      }
    }
    List<Task<FindEarlierRows.Found>> tasks = new ArrayList<>();
    for (List<Slice> run : FileShares.runsOf(all, Slice::nanos, (long) each)) {
      long nanos = run.stream().mapToLong(Slice::nanos).sum();
      String worker = placement.assign(List.of(), nanos).id();
      tasks.add(new Task<>(new FindMovedRows(run), List.of(), worker, 0, nanos));
    }
    return tasks;
  }

  @Override
  public FindEarlierRows.Found run(TaskContext context) {
    IntArrayList rows = new IntArrayList();
    for (Slice slice : slices) {
      context.progress(0);
      for (MovedRows.Move move :
          MovedRows.find(context.files(), slice.range, slice.number, slice.of)) {
        if (move.went() != null) {
          rows.addAll(IntList.of(slice.group, move.went().batch(), move.went().position()));
        }
        if (move.came() != null) {
          rows.addAll(IntList.of(slice.group + 1, move.came().batch(), move.came().position()));
        }
      }
    }
    return new FindEarlierRows.Found(rows.toIntArray());
  }
}
