package org.evenmatch.analysis;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.evenmatch.analysis.code.KeyCodec;
import org.evenmatch.base.ByteReader;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** Hands over entries in groups of whole blocks that fit in memory. */
final class EntryGroups {
  private static final int SLICES = 256;

  /** An entry with its copy and the tables that group it, over its own bytes. */
  private static final int HEAP_PER_BYTE = 3;

  /** Entries in chunks of whole ones. */
  interface Source {
    void read(Consumer<ByteReader> chunks);
  }

  private final TaskContext context;
  private final GroupLimits limits;
  private final Consumer<List<ByteReader>> groups;
  private final Consumer<byte[]> tooLarge;

  /** A block that fits in no group is passed over, and its coded key goes to {@code tooLarge}. */
  EntryGroups(
      TaskContext context,
      GroupLimits limits,
      Consumer<List<ByteReader>> groups,
      Consumer<byte[]> tooLarge) {
    this.context = context;
    this.limits = limits;
    this.groups = new EntrySubgroups(groups);
    this.tooLarge = tooLarge;
  }

  /** Reads all entries of some keys. */
  void read(Source source) {
    read(source, 0);
  }

  private void read(Source source, int level) {
    try (Reading reading = new Reading(level)) {
      source.read(reading::add);
      reading.finish();
    }
  }

  /** Keeps chunks, and cuts them into slices in scratch space if they grow too large. */
  private final class Reading implements AutoCloseable {
    /** Each level slices by another byte of the key. */
    private final int level;

    private final List<ByteReader> chunks = new ArrayList<>();
    private final long[] sliceBytes = new long[SLICES];
    private final byte[][] firstKeys = new byte[SLICES][];
    private final long[] firstBits = new long[2 * SLICES];
    private final KeyCodec key = new KeyCodec();
    private final BitSet mixed = new BitSet();
    private TaskContext.@Nullable Scratch slices;
    private long bytes;

    Reading(int level) {
      this.level = level;
    }

    void add(ByteReader chunk) {
      bytes += chunk.end() - chunk.position();
      chunks.add(chunk);
      if (bytes > limits.groupBytes()) {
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
        int size = EntryFormat.readSize(in);
        int keyEnd = key.read(in.array(), in.position());
        long bits = level < Long.BYTES ? key.low() : key.high();
        int slice = (int) ((bits << (Byte.SIZE * level)) >>> -Byte.SIZE);
        if (sliceBytes[slice] == 0) {
          firstKeys[slice] = Arrays.copyOfRange(in.array(), in.position(), keyEnd);
          firstBits[2 * slice] = key.high();
          firstBits[2 * slice + 1] = key.low();
        } else if (firstBits[2 * slice] != key.high() || firstBits[2 * slice + 1] != key.low()) {
          mixed.set(slice);
        }
        in.skip(size);
        into.write(slice, in.array(), start, in.position() - start);
        sliceBytes[slice] += in.position() - start;
      }
    }

    void finish() {
      TaskContext.Scratch cut = slices;
      if (cut == null) {
        groups.accept(chunks);
        return;
      }
      for (int from = 0, to; from < SLICES; from = to) {
        int first = from;
        long size = sliceBytes[from];
        for (to = from + 1; to < SLICES && size + sliceBytes[to] <= limits.groupBytes(); to++) {
          size += sliceBytes[to];
        }
        boolean fits = size <= limits.blockBytes();
        if (!fits && mixed.get(from)) {
          read(again -> cut.read(first, again), level + 1);
        } else if (!fits) {
          tooLarge.accept(firstKeys[from]);
        } else {
          context.needs(HEAP_PER_BYTE * size);
          IntStream.range(from, to).forEach(slice -> cut.read(slice, chunks::add));
          groups.accept(chunks);
          chunks.clear();
        }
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
