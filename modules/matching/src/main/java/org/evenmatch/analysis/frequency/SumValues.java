package org.evenmatch.analysis.frequency;

import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.atomic.AtomicLong;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Packed;
import org.evenmatch.job.CommonValues;
import org.evenmatch.job.Rarity;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Adds up what {@link SendValues} wrote to some partitions, and passes on the common values. */
record SumValues(int firstPartition, int partitions) implements Work<SumValues.Sums> {
  /** The sum of all counts, and the number of common values. */
  record Sums(long counted, long common) implements Packed {}

  @Override
  public Sums run(TaskContext context) {
    List<NavigableSet<Integer>> limits =
        List.copyOf(Rarity.limits(RunJob.uncounted(context)).values());
    TaskContext.Partitions input = context.input(0);
    TaskContext.PartitionWriter output = context.output(1);
    ByteWriter entry = new ByteWriter();
    AtomicLong counted = new AtomicLong();
    AtomicLong common = new AtomicLong();
    ValueCounts.Visitor passOn =
        (field, high, low, count) -> {
          counted.addAndGet(count);
          Integer band = limits.get(field).floor(Math.clamp(count, 0, Integer.MAX_VALUE));
          if (band != null) {
            entry.truncate(0);
            CommonValues.writeEntry(high, low, band, entry);
            output.write(0, entry.array(), 0, entry.size());
            common.incrementAndGet();
          }
        };

    ValueCounts counts = new ValueCounts();
    for (int partition = firstPartition; partition < firstPartition + partitions; partition++) {
      input.read(
          partition,
          in -> {
            while (in.hasMore()) {
              counts.add(in.readVarInt(), in.readLong(), in.readLong(), in.readVar());
            }
            context.needs(ValueCounts.HEAP_PER_VALUE * counts.size());
            context.progress(0);
          });
      counts.drain(passOn);
    }
    return new Sums(counted.get(), common.get());
  }
}
