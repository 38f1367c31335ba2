package org.evenmatch.analysis.frequency;

import java.util.concurrent.atomic.AtomicLong;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.job.Keys;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Sends a part's counts to the partitions of their values, and answers with the sum of the counts.
 * A common value so travels about once from each part, and skews no partition.
 *
 * <pre>
 * record := field high:8 low:8 count
 * </pre>
 *
 * @param room the values that it adds up at once. They shape the output, so the flow chooses them.
 */
record SendValues(SnapshotPart part, int partitions, int room) implements Work<Long> {
  @Override
  public Long run(TaskContext context) {
    CountedValues values = new CountedValues(context);
    TaskContext.PartitionWriter output = context.output(partitions);
    ByteWriter record = new ByteWriter();
    AtomicLong sent = new AtomicLong();
    ValueCounts.Visitor send =
        (field, high, low, count) -> {
          record.truncate(0);
          record.writeVar(field);
          record.writeLong(high);
          record.writeLong(low);
          record.writeVar(count);
          output.write(Keys.range(high, partitions), record.array(), 0, record.size());
          sent.addAndGet(count);
        };

    ValueCounts counts = new ValueCounts();

    CountedValues.Visitor count =
        (_, field, value) -> {
          counts.add(field, value.getMostSignificantBits(), value.getLeastSignificantBits(), 1);
          if (counts.size() >= room) {
            counts.drain(send);
          }
        };
    part.read(context, values.loadedFields(), chunk -> values.forEach(chunk, count));
    counts.drain(send);
    return sent.get();
  }
}
