package org.evenmatch.analysis;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.task.TaskContext;

/** The entries of one bucket, handed over in groups of whole blocks that fit in memory. */
final class Bucket {
  /**
   * Groups are cut by this size, and not by a node's memory, so that every node writes the same.
   */
  static final long GROUP_BYTES = 24 << 20;

  private static final int SLICES = 4096;
  private static final int CHUNK_BYTES = 1 << 18;

  private final TaskContext.Partitions input;
  private final int bucket;
  private final List<ByteReader> chunks = new ArrayList<>();
  private long bytes;

  /** Receives an entry's place in a chunk, and its slice: a few bits of its key. */
  private interface EntryVisitor {
    void accept(int slice, byte[] chunk, int offset, int length);
  }

  Bucket(TaskContext.Partitions input, int bucket) {
    this.input = input;
    this.bucket = bucket;
  }

  void forEachGroup(Consumer<List<ByteReader>> groups) {
    input.read(
        bucket,
        chunk -> {
          bytes += chunk.end() - chunk.position();
          if (bytes <= GROUP_BYTES) {
            chunks.add(chunk);
          }
        });
    if (bytes <= GROUP_BYTES) {
      groups.accept(chunks);
      return;
    }
    chunks.clear();
    long[] sliceBytes = new long[SLICES];
    forEachEntry((slice, _, _, length) -> sliceBytes[slice] += length);
    for (int from = 0, to; from < SLICES; from = to) {
      long size = sliceBytes[from];
      for (to = from + 1; to < SLICES && size + sliceBytes[to] <= GROUP_BYTES; to++) {
        size += sliceBytes[to];
      }
      requireRoom(size);
      groups.accept(copySlices(from, to));
    }
  }

  private static void requireRoom(long size) {
    long limit = Math.min(Runtime.getRuntime().maxMemory() / 4, 1 << 30);
    if (size > limit) {
      throw Failure.badInput(
          "the records of one block take "
              + (size >> 20)
              + " MiB, and a node can split at most "
              + (limit >> 20)
              + " MiB (a quarter of its heap, up to 1 GiB): use a narrower blocking rule or nodes with more memory");
    }
  }

  private List<ByteReader> copySlices(int from, int to) {
    List<ByteReader> copies = new ArrayList<>();
    ByteWriter open = new ByteWriter(CHUNK_BYTES);
    forEachEntry(
        (slice, chunk, offset, length) -> {
          if (slice >= from && slice < to) {
            open.write(chunk, offset, length);
            if (open.size() >= CHUNK_BYTES) {
              copies.add(new ByteReader(open.toArray()));
              open.truncate(0);
            }
          }
        });
    copies.add(new ByteReader(open.toArray()));
    return copies;
  }

  private void forEachEntry(EntryVisitor visitor) {
    input.read(
        bucket,
        in -> {
          while (in.hasMore()) {
            int start = in.position();
            // The bucket comes from the key's top bits, so these are independent of it.
            int slice = (int) in.readLong() & (SLICES - 1);
            in.skip(Long.BYTES);
            in.skip(in.readVarInt());
            visitor.accept(slice, in.array(), start, in.position() - start);
          }
        });
  }
}
