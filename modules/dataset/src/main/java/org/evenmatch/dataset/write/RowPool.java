package org.evenmatch.dataset.write;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.evenmatch.dataset.segment.ChunkJoiner;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSink;
import org.evenmatch.record.Originals;
import org.evenmatch.record.RecordChunk;

/** Stores the small chunks of several threads together, as segments of a good size. */
final class RowPool {
  private final FileSink sink;
  private final Map<Integer, Segment> segments = Collections.synchronizedMap(new TreeMap<>());

  /** Joined chunks by their numbers. The thread that filled one writes it, outside the lock. */
  private final Map<Integer, RecordChunk> full = new HashMap<>();

  private int chunks;
  private int rows;
  private final ChunkJoiner joiner = new ChunkJoiner(chunk -> full.put(chunks++, chunk));

  RowPool(FileSink sink) {
    this.sink = sink;
  }

  /** Returns the number of the chunk's first row among all rows of the pool. */
  int add(RecordChunk chunk) {
    // The joiner would compress selected originals under the lock.
    RecordChunk packed = chunk.with(Originals.of(chunk.originals().pages(chunk.rows())));
    int first;
    Map<Integer, RecordChunk> due;
    synchronized (this) {
      first = rows;
      rows += chunk.rows();
      joiner.add(packed);
      due = Map.copyOf(full);
      full.clear();
    }
    write(due);
    return first;
  }

  synchronized int rows() {
    return rows;
  }

  /** The segments with all rows, in order. Every {@link #add} must have succeeded. */
  synchronized List<Segment> finish() {
    joiner.flush();
    write(full);
    if (segments.size() != chunks) {
      throw new IllegalStateException("a segment of pooled rows was not stored");
    }
    return List.copyOf(segments.values());
  }

  private void write(Map<Integer, RecordChunk> due) {
    due.forEach((number, chunk) -> segments.put(number, Segment.write(chunk, sink)));
  }
}
