package org.evenmatch.analysis;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Failure;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** Hands over the entries of buckets in groups of whole blocks that fit in memory. */
final class Groups {
  private static final int SLICES = 256;

  /** Each level takes a byte from the low end of a key's high half. Buckets use the other end. */
  private static final int LEVELS = 4;

  /** An entry with the tables that group it, over its own bytes. */
  private static final int HEAP_A_BYTE = 2;

  private final TaskContext context;
  private final long groupBytes;
  private final Consumer<List<ByteReader>> listener;

  Groups(TaskContext context, long groupBytes, Consumer<List<ByteReader>> listener) {
    this.context = context;
    this.groupBytes = groupBytes;
    this.listener = listener;
  }

  void read(TaskContext.Partitions input, int bucket) {
    read(input, bucket, 0);
  }

  private void read(TaskContext.Partitions input, int partition, int level) {
    try (Reading reading = new Reading(level)) {
      input.read(partition, reading::add);
      reading.finish();
    }
  }

  private void requireRoom(long size) {
    long limit = Math.min(Runtime.getRuntime().maxMemory() / 4, 1 << 30);
    if (size > limit) {
      throw Failure.badInput(
          "the records of one block take "
              + (size >> 20)
              + " MiB, and a node can split at most "
              + (limit >> 20)
              + " MiB (a quarter of its heap, up to 1 GiB): use a narrower blocking rule or nodes with more memory");
    }
    context.needs(HEAP_A_BYTE * size);
  }

  /**
   * Keeps a partition's chunks, and cuts it into slices in scratch space if they grow too large.
   */
  private final class Reading implements AutoCloseable {
    private final int level;
    private final List<ByteReader> chunks = new ArrayList<>();
    private final long[] sliceBytes = new long[SLICES];
    private TaskContext.@Nullable Scratch slices;
    private long bytes;

    Reading(int level) {
      this.level = level;
    }

    void add(ByteReader chunk) {
      bytes += chunk.end() - chunk.position();
      chunks.add(chunk);
      if (bytes > groupBytes) {
        if (slices == null) {
          slices = context.scratch(SLICES);
        }
        for (ByteReader kept : chunks) {
          cut(kept, slices);
        }
        chunks.clear();
      }
    }

    private void cut(ByteReader in, TaskContext.Scratch into) {
      while (in.hasMore()) {
        int start = in.position();
        int slice = (int) (in.readLong() >>> (level * Byte.SIZE)) & (SLICES - 1);
        in.skip(Long.BYTES);
        in.skip(in.readVarInt());
        into.write(slice, in.array(), start, in.position() - start);
        sliceBytes[slice] += in.position() - start;
      }
    }

    void finish() {
      if (slices == null) {
        listener.accept(chunks);
        return;
      }
      // Where the usual slice is small, a large one is a giant, which no further cut would help.
      long usual = Arrays.stream(sliceBytes).sorted().toArray()[SLICES / 2];
      boolean cutAgain = usual > groupBytes / 4 && level + 1 < LEVELS;
      for (int from = 0, to; from < SLICES; from = to) {
        long size = sliceBytes[from];
        for (to = from + 1; to < SLICES && size + sliceBytes[to] <= groupBytes; to++) {
          size += sliceBytes[to];
        }
        if (size > groupBytes && cutAgain) {
          read(slices, from, level + 1);
          continue;
        }
        requireRoom(size);
        for (int slice = from; slice < to; slice++) {
          slices.read(slice, chunks::add);
        }
        listener.accept(chunks);
        chunks.clear();
        context.progress(0);
      }
    }

    @Override
    public void close() {
      if (slices != null) {
        slices.close();
      }
    }
  }
}
