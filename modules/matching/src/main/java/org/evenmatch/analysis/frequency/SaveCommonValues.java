package org.evenmatch.analysis.frequency;

import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.CommonValues;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Stores the so many entries of all {@link SumValues} as one table, and counts them. */
record SaveCommonValues(int values) implements Work<Long> {
  /** The entries, their sort keys, the file, and the store's copy of it. */
  private static final long COPIES = 4;

  @Override
  public Long run(TaskContext context) {
    context.needs(COPIES * CommonValues.ENTRY_BYTES * values);
    ByteWriter entries = new ByteWriter(1 + CommonValues.ENTRY_BYTES * values);
    context
        .input(0)
        .read(0, in -> entries.write(in.array(), in.position(), in.end() - in.position()));
    CommonValues.save(entries, context.spreadingSink());
    return (long) entries.size() / CommonValues.ENTRY_BYTES;
  }
}
