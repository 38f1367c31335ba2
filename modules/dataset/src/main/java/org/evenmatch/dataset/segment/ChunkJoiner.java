package org.evenmatch.dataset.segment;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.evenmatch.record.Column;
import org.evenmatch.record.Originals;
import org.evenmatch.record.RecordChunk;

/** Joins small chunks into ones of at least half a segment. */
public final class ChunkJoiner {
  /** The chunks that wait, their concatenation and its compressed form. */
  public static final long CHUNK_MEMORY = 4L * RecordChunk.TARGET_BYTES;

  /** The heap that a column takes beside its text. */
  private static final int COLUMN_BYTES = 256;

  private final Consumer<RecordChunk> joined;
  private final List<RecordChunk> pending = new ArrayList<>();
  private final Set<String> fields = new HashSet<>();
  private int rows;
  private long bytes;
  private long originalBytes;

  /** The heap that pending chunks take, and that joining them would free. */
  private long slack;

  public ChunkJoiner(Consumer<RecordChunk> joined) {
    this.joined = joined;
  }

  public int pendingRows() {
    return rows;
  }

  public void add(RecordChunk next) {
    if (next.rows() == 0) {
      return;
    }
    // Selected rows would keep the pages of all the others.
    RecordChunk chunk = next.with(Originals.of(next.originals().pages(next.rows())));
    long more = Chunks.rawBytes(chunk);
    // A joined chunk has a column for every field, with a place for every row.
    long width =
        fields.size()
            + chunk.fields().keySet().stream().filter(name -> !fields.contains(name)).count();
    long table = width * (COLUMN_BYTES + rows + chunk.rows());
    long moreOriginals = chunk.originals().heldBytes();
    if (rows + chunk.rows() > RecordChunk.MAX_ROWS
        || originalBytes + moreOriginals > RecordChunk.ORIGINAL_BYTES
        || Math.max(bytes + more, table) > RecordChunk.TARGET_BYTES) {
      flush();
    }
    fields.addAll(chunk.fields().keySet());
    pending.add(chunk);
    rows += chunk.rows();
    bytes += more;
    originalBytes += moreOriginals;
    slack +=
        slack(chunk.ids()) + chunk.fields().values().stream().mapToLong(ChunkJoiner::slack).sum();
    if (rows > RecordChunk.MAX_ROWS / 2 || bytes > RecordChunk.TARGET_BYTES / 2) {
      flush();
    } else if (slack > RecordChunk.TARGET_BYTES) {
      RecordChunk all = Chunks.concatenate(pending);
      pending.clear();
      pending.add(all);
      slack = 0;
    }
  }

  private static long slack(Column column) {
    return COLUMN_BYTES + (long) column.bytes().length - column.byteSize();
  }

  public void flush() {
    if (!pending.isEmpty()) {
      RecordChunk chunk = Chunks.concatenate(pending);
      pending.clear();
      fields.clear();
      rows = 0;
      bytes = 0;
      originalBytes = 0;
      slack = 0;
      joined.accept(chunk);
    }
  }
}
