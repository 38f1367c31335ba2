package org.evenmatch.analysis;

import java.util.List;
import java.util.function.Consumer;
import org.evenmatch.analysis.code.KeyCodec;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;

/**
 * Cuts a group of whole blocks into some that fit the processor's cache. On a large cluster a
 * bucket is several times as large, and one more copy is cheaper than missing the cache throughout.
 */
final class EntrySubgroups implements Consumer<List<ByteReader>> {
  private static final int BYTES = 1 << 19;
  private static final int LEAST_COUNT = 6;
  private static final int MOST_COUNT = 64;

  private final Consumer<List<ByteReader>> listener;
  private final KeyCodec key = new KeyCodec();
  private final ByteWriter subgroupOf = new ByteWriter();
  private byte[] sorted = new byte[0];

  EntrySubgroups(Consumer<List<ByteReader>> listener) {
    this.listener = listener;
  }

  @Override
  public void accept(List<ByteReader> chunks) {
    int bytes = chunks.stream().mapToInt(in -> in.end() - in.position()).sum();
    int count = Math.min(MOST_COUNT, bytes / BYTES);
    if (count < LEAST_COUNT) {
      listener.accept(chunks);
      return;
    }
    int[] starts = new int[count + 1];
    subgroupOf.truncate(0);
    chunks.forEach(chunk -> measure(chunk, starts));
    for (int subgroup = 0; subgroup < count; subgroup++) {
      starts[subgroup + 1] += starts[subgroup];
    }
    sorted = sorted.length < bytes ? new byte[bytes + bytes / 16] : sorted;
    int[] next = starts.clone();
    int entry = 0;
    for (ByteReader chunk : chunks) {
      entry = copy(chunk, entry, next);
    }
    for (int subgroup = 0; subgroup < count; subgroup++) {
      int size = starts[subgroup + 1] - starts[subgroup];
      listener.accept(List.of(new ByteReader(sorted, starts[subgroup], size)));
    }
  }

  private void measure(ByteReader chunk, int[] sizes) {
    ByteReader in = new ByteReader(chunk.array(), chunk.position(), chunk.end() - chunk.position());
    EntrySorter.prefetch(in);
    while (in.hasMore()) {
      int start = in.position();
      int size = EntryFormat.readSize(in);
      key.read(in.array(), in.position());
      in.skip(size);
      // Groups go by the key's highest bits, and tables by its lowest.
      int subgroup = (int) ((((key.low() >>> 24) & 0xFFFF) * (sizes.length - 1)) >>> 16);
      subgroupOf.writeByte(subgroup);
      sizes[subgroup + 1] += in.position() - start;
    }
  }

  private int copy(ByteReader in, int firstEntry, int[] next) {
    int entry = firstEntry;
    EntrySorter.prefetch(in);
    while (in.hasMore()) {
      int start = in.position();
      in.skip(EntryFormat.readSize(in));
      int subgroup = subgroupOf.array()[entry++];
      System.arraycopy(in.array(), start, sorted, next[subgroup], in.position() - start);
      next[subgroup] += in.position() - start;
    }
    return entry;
  }
}
