package org.evenmatch.analysis;

import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Counts the blocks of one shard: a range of buckets of the key exchange. Its partitions are the
 * {@link SizeClass}es.
 *
 * @param groupBytes the entries to hold at once. The flow fixes it, so that all nodes write alike.
 */
public record CountWork(int firstBucket, int endBucket, long groupBytes) implements Work<Counts> {
  @Override
  public Counts run(TaskContext context) {
    TaskContext.Partitions input = context.input(0);
    BlockCounter counter = new BlockCounter(context.output(SizeClass.COUNT));
    Groups groups = new Groups(context, groupBytes, counter::count);
    for (int bucket = firstBucket; bucket < endBucket; bucket++) {
      groups.read(input, bucket);
      context.progress(0);
    }
    return counter.finish();
  }
}
