package org.evenmatch.dataset.diff;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one task of a {@link SnapshotDiff} has kept for a later stage. Each of its segments
 * has a partition, which is empty if the task kept no excerpt of that segment.
 */
public record Excerpts(
    Stage<?> stage, int task, String worker, int firstPartition, List<Segment> segments) {
  /** The partitions from {@code first} up to {@code end}. */
  public Input input(int first, int end) {
    return stage.partitions(task, first, end);
  }

  /**
   * Reads some rows of an excerpt, or returns null if there is none.
   *
   * @param choice picks among the numbers that the excerpt's rows have in their segment
   */
  public static @Nullable RecordChunk read(
      TaskContext.Partitions input, int partition, UnaryOperator<BitSet> choice) {
    List<HashVersions.Rows> found = new ArrayList<>();
    input.read(partition, in -> found.add(HashVersions.Rows.read(in)));
    if (found.isEmpty()) {
      return null;
    }
    BitSet numbers = new BitSet();
    for (int number : found.getFirst().numbers()) {
      numbers.set(number);
    }
    return found.getFirst().among(choice.apply(numbers)).chunk();
  }
}
