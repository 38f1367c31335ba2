package org.evenmatch.dataset.rename;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Waits;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

/** Sorts rows of texts into numbered buckets, in bounded memory. Only one thread may use it. */
public final class TextBuckets {
  private static final int BUFFER_BYTES = 4 << 20;
  private static final int LEAST_BLOCK_BYTES = 512;
  private static final int MOST_BLOCK_BYTES = 256 << 10;

  private final RunSpool spool;
  private final int blockBytes;

  /** Each bucket's open block, which starts with the place of the block before. */
  private final @Nullable ByteWriter[] open;

  public TextBuckets(RunSpool spool, int count) {
    this.spool = spool;
    open = new ByteWriter[Math.max(1, count)];
    blockBytes = Math.clamp(BUFFER_BYTES / open.length, LEAST_BLOCK_BYTES, MOST_BLOCK_BYTES);
  }

  public int count() {
    return open.length;
  }

  /** The bucket of an id. Each has one range of the ids' hashes, so its look-ups read little. */
  public int of(String id) {
    return (int) Math.unsignedMultiplyHigh(IdHash.of(id).high() ^ Long.MIN_VALUE, open.length);
  }

  public void add(int bucket, List<String> row) {
    ByteWriter block = Objects.requireNonNullElseGet(open[bucket], () -> after(null));
    write(row, block);
    open[bucket] = block.size() < blockBytes ? block : after(spool.save(block));
  }

  /** Gives a bucket's rows, some at a time and in no order, and empties it. */
  public void drain(int bucket, Consumer<List<List<String>>> some) {
    ByteWriter last = open[bucket];
    open[bucket] = null;
    List<List<String>> rows = new ArrayList<>();
    long bytes = 0;
    for (byte[] block = last == null ? null : last.toArray(); block != null; ) {
      Waits.checkInterrupt();
      ByteReader in = new ByteReader(block);
      List<String> before = read(in);
      while (in.hasMore()) {
        rows.add(read(in));
      }
      bytes += block.length;
      block =
          before.isEmpty()
              ? null
              : spool.read(
                  new FileRef(before.getFirst(), Integer.parseInt(before.getLast()), List.of()));
      if (block == null || bytes >= MOST_BLOCK_BYTES) {
        some.accept(rows);
        rows = new ArrayList<>();
        bytes = 0;
      }
    }
  }

  private static ByteWriter after(@Nullable FileRef block) {
    ByteWriter next = new ByteWriter();
    write(block == null ? List.of() : List.of(block.name(), Integer.toString(block.size())), next);
    return next;
  }

  private static void write(List<String> row, ByteWriter out) {
    out.writeVar(row.size());
    for (String text : row) {
      byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
      out.writeSized(utf8, 0, utf8.length);
    }
  }

  private static List<String> read(ByteReader in) {
    String[] row = new String[in.readVarInt()];
    Arrays.setAll(row, _ -> new String(in.readSized(), StandardCharsets.UTF_8));
    return List.of(row);
  }
}
