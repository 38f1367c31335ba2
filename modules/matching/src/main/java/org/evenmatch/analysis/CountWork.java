package org.evenmatch.analysis;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Counts the blocks of one shard: a range of buckets of the key exchange. Its partitions are the
 * {@link SizeClass}es, then the entries that wait for wide records, and then each part's requests
 * and answers to probes.
 *
 * @param layout the name of the {@link KeyLayout} decision
 * @param limits the flow fixes them, so that all nodes write alike.
 * @param second whether this counts the blocks that waited, which are its second input
 * @param watched keys whose blocks it reports, whatever their size
 */
public record CountWork(
    String layout,
    int firstBucket,
    int endBucket,
    GroupLimits limits,
    Probes probes,
    boolean second,
    List<Key> watched)
    implements Work<ShardCounts> {
  public static final int WAITING = SizeClass.COUNT;
  public static final int FIRST_REPLIES = WAITING + 1;

  /** Groups a preview's sample of small keys, which is the task's input, into counted blocks. */
  public static void countSample(
      TaskContext context,
      KeyLayout layout,
      GroupLimits limits,
      TaskContext.PartitionWriter blocks) {
    BlockCounter counter =
        new BlockCounter(
            context,
            blocks,
            layout,
            BlockCounter.Bodies.WHOLE,
            limits,
            Probes.of(1, 0, limits.groupBytes()),
            List.of());
    new EntryGroups(context, limits, counter::count, _ -> {})
        .read(chunks -> context.input(0).read(layout.samplePartition(-1), chunks));
  }

  /** Groups some partitions of late entries, which are the task's input, into blocks. */
  public static void group(
      TaskContext context,
      String layout,
      int firstPartition,
      int endPartition,
      GroupLimits limits,
      TaskContext.PartitionWriter blocks) {
    TaskContext.Partitions input = context.input(0);
    BlockCounter counter =
        new BlockCounter(
            context,
            blocks,
            KeyLayout.of(context, layout),
            BlockCounter.Bodies.COUNTED,
            limits,
            Probes.of(1, 0, limits.groupBytes()),
            List.of());
    EntryGroups groups = new EntryGroups(context, limits, counter::count, counter::tooLarge);
    IntStream.range(firstPartition, endPartition)
        .forEach(partition -> groups.read(chunks -> input.read(partition, chunks)));
  }

  @Override
  public ShardCounts run(TaskContext context) {
    TaskContext.Partitions input = context.input(0);
    TaskContext.PartitionWriter output =
        context.output(second ? FIRST_REPLIES : probes.requestsOf(probes.parts()));
    KeyLayout where = KeyLayout.of(context, layout);
    BlockCounter counter =
        new BlockCounter(context, output, where, bodies(where), limits, probes, watched);
    EntryGroups groups = new EntryGroups(context, limits, counter::count, counter::tooLarge);
    if (second && !where.keysFirst()) {
      groups.read(
          chunks -> {
            context.input(1).read(WAITING, chunks);
            IntStream.range(firstBucket, endBucket).forEach(bucket -> input.read(bucket, chunks));
          });
    } else {
      for (int bucket = firstBucket; bucket < endBucket; bucket++) {
        int partition = bucket;
        counter.enter(bucket);
        groups.read(chunks -> input.read(partition, chunks));
        context.progress(0);
      }
    }
    return counter.finish();
  }

  private BlockCounter.Bodies bodies(KeyLayout where) {
    if (!where.withFields()) {
      return BlockCounter.Bodies.IDS;
    }
    return where.keysFirst() && !second ? BlockCounter.Bodies.STUBS : BlockCounter.Bodies.WHOLE;
  }
}
