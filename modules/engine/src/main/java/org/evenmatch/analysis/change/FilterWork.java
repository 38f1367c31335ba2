package org.evenmatch.analysis.change;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Packed;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Stores one slice of a {@link KeyFilter}. Its input has a hash and a cover for each key of a
 * changed record.
 */
public record FilterWork(int slice, int slices, int words) implements Work<FilterWork.Summary> {
  /** The slice is the task's file. */
  public record Summary(int hashes) implements Packed {}

  /** Sends a changed record's keys, {@code from} up to {@code to}, to their slices. */
  public static void send(
      int[] hashes,
      int from,
      int to,
      NumberedKeys numbered,
      int slices,
      TaskContext.PartitionWriter output) {
    int firstStored = numbered.firstStored(hashes, from, to);
    byte[] key = new byte[2 * Integer.BYTES];
    for (int at = from; at < to; at++) {
      if (!numbered.isStored(hashes[at])) {
        ByteWriter.setInt(key, 0, hashes[at]);
        ByteWriter.setInt(key, Integer.BYTES, numbered.cover(firstStored, hashes[at]));
        output.write(KeyFilter.range(hashes[at], slices), key, 0, key.length);
      }
    }
  }

  @Override
  public Summary run(TaskContext context) {
    Int2IntOpenHashMap covers = new Int2IntOpenHashMap();
    context
        .input(0)
        .read(
            slice,
            in -> {
              while (in.hasMore()) {
                covers.mergeInt(
                    in.readInt(),
                    in.readInt(),
                    (one, other) -> one == other ? one : NumberedKeys.NO_COVER);
              }
              context.needs(32L * covers.size());
              context.progress(0);
            });
    context.spreadingSink().save(KeyFilter.slice(covers, slices, words));
    return new Summary(covers.size());
  }
}
