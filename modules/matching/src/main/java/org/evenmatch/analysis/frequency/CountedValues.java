package org.evenmatch.analysis.frequency;

import com.dynatrace.hash4j.hashing.HashValue128;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.analysis.ChunkSlicer;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.job.CommonValues;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Preparer;
import org.evenmatch.job.Rarity;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;

/** Derives and hashes the values that a job counts. An instance serves one task. */
final class CountedValues {
  /** Takes one value. A row has each value once. */
  interface Visitor {
    void accept(int row, int field, HashValue128 value);
  }

  private final TaskContext context;
  private final JobSpec counted;
  private final Preparer preparer;

  CountedValues(TaskContext context) {
    this.context = context;
    JobSpec job = RunJob.uncounted(context);
    counted = job.onlyFields(Rarity.limits(job).keySet());
    preparer = new Preparer(counted);
  }

  Set<String> loadedFields() {
    return counted.loadedFields();
  }

  void forEach(RecordChunk chunk, Visitor visitor) {
    AtomicInteger rows = new AtomicInteger();
    ChunkSlicer.prepare(
        context,
        preparer,
        chunk,
        (ids, prepared) -> visit(prepared.compared(), rows.getAndAdd(ids.rows()), visitor));
  }

  private static void visit(Column[] fields, int firstRow, Visitor visitor) {
    for (int field = 0; field < fields.length; field++) {
      Column column = fields[field];
      for (int row = 0; row < column.rows(); row++) {
        for (int value = column.rowStarts()[row]; value < column.rowStarts()[row + 1]; value++) {
          visitor.accept(
              firstRow + row,
              field,
              CommonValues.hash(field, column.bytes(), column.start(value), column.length(value)));
        }
      }
    }
  }
}
