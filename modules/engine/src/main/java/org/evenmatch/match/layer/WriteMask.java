package org.evenmatch.match.layer;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.FileRange;
import org.evenmatch.result.MaskBucket;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Saves consecutive buckets of a mask, with the ids that {@link SendMasked} sent.
 *
 * @param old the same buckets of the parent's mask; none if the parent has no mask
 * @param layers the parent's, in all of which the new ids are masked
 */
record WriteMask(int partition, int buckets, List<FileRange> old, int layers)
    implements Work<WriteMask.Starts> {
  private static final int FILE_BYTES = 2 << 20;

  /**
   * What was saved.
   *
   * @param ofFiles for each file, where its buckets begin and then its size
   * @param added the new ids, each counted once for each of its buckets
   */
  record Starts(List<int[]> ofFiles, long added) {}

  @Override
  public Starts run(TaskContext context) {
    try (TaskContext.Scratch byBucket = context.scratch(buckets)) {
      long added = sort(context.input(0), byBucket);
      return new Starts(save(context, byBucket), added);
    }
  }

  private long sort(TaskContext.Partitions input, TaskContext.PartitionWriter byBucket) {
    long[] ids = new long[1];
    input.read(
        partition,
        in -> {
          for (; in.hasMore(); ids[0]++) {
            int bucket = in.readVarInt();
            int start = in.position();
            in.skip(in.readVarInt());
            byBucket.write(bucket, in.array(), start, in.position() - start);
          }
        });
    return ids[0];
  }

  private List<int[]> save(TaskContext context, TaskContext.Partitions byBucket) {
    Queue<FileRange> unread = new ArrayDeque<>(old);
    ByteReader stored = new ByteReader(new byte[0]);
    List<int[]> ofFiles = new ArrayList<>();
    IntArrayList starts = IntArrayList.of(0);
    ByteWriter file = new ByteWriter();
    ByteWriter ids = new ByteWriter();
    for (int bucket = 0; bucket < buckets; bucket++) {
      context.progress(0);
      if (!stored.hasMore() && !old.isEmpty()) {
        stored = new ByteReader(unread.remove().read(context.files()));
      }
      ids.truncate(0);
      byBucket.read(bucket, in -> ids.write(in.array(), in.position(), in.end() - in.position()));
      MaskBucket.extend(old.isEmpty() ? new byte[0] : stored.readSized(), layers, ids, file);
      starts.add(file.size());
      if (file.size() >= FILE_BYTES || bucket == buckets - 1) {
        context.spreadingSink().save(file);
        ofFiles.add(starts.toIntArray());
        file.truncate(0);
        starts.size(1);
      }
    }
    return ofFiles;
  }
}
