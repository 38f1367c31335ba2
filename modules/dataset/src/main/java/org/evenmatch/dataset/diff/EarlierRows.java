package org.evenmatch.dataset.diff;

import java.util.List;
import java.util.function.Consumer;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Tagged;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;

/** Finds the live records of a diff's earlier snapshot by their ids. It travels in a task. */
@Tagged("earlier-rows")
public interface EarlierRows extends Packed {
  /**
   * Gives each live record among some ids once, and perhaps other live ones. A failed read throws.
   *
   * @param ids ascending
   */
  void read(TaskContext context, List<IdHash> ids, DiffFields fields, Consumer<RecordChunk> rows);

  /** About how long it takes to find so many ids. */
  double nanos(long ids);
}
