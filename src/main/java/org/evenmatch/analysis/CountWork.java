package org.evenmatch.analysis;

import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Counts the blocks of one shard: a range of buckets of the key exchange. Its partitions are the
 * {@link SizeClass}es.
 */
public record CountWork(int firstBucket, int endBucket) implements Work<Counts> {
  @Override
  public Counts run(TaskContext context) {
    TaskContext.Partitions input = context.input(0);
    BlockCounter counter = new BlockCounter(context.output(SizeClass.COUNT));
    for (int bucket = firstBucket; bucket < endBucket; bucket++) {
      new Bucket(input, bucket).forEachGroup(counter::count);
      context.progress(0);
    }
    return counter.finish();
  }
}
