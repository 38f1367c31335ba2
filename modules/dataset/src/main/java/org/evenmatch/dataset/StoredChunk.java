package org.evenmatch.dataset;

import java.util.LinkedHashMap;
import java.util.Map;
import org.evenmatch.files.FileSink;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * A chunk that is in the store, but has no place in a batch yet. Any node can make one.
 *
 * @param segment null if it has only deletions
 * @param index with rows counted from the chunk's first; it is not stored
 * @param indexBytes its content
 */
public record StoredChunk(
    @Nullable Segment segment,
    IndexFile index,
    byte[] indexBytes,
    IdRange ids,
    long idBytes,
    Map<String, Long> fieldBytes) {
  /** Stores a chunk that has rows. */
  public static StoredChunk write(RecordChunk chunk, FileSink sink) {
    Map<String, Long> fieldBytes = new LinkedHashMap<>();
    Chunks.countBytes(chunk, fieldBytes);
    RecordChunk records = Chunks.without(chunk, chunk.deletions());
    RunSpool memory = RunSpool.inMemory();
    IndexFile index = IndexWriter.write(chunk, 0, memory).getFirst();
    return new StoredChunk(
        records.rows() == 0 ? null : Segment.write(records, sink),
        index,
        memory.read(index.file()),
        IdRange.of(chunk.ids()),
        Chunks.rawBytes(chunk.ids()),
        fieldBytes);
  }

  /** Its records and deletions. */
  public int entries() {
    return index.entries();
  }

  int rows() {
    return segment == null ? 0 : segment.rows();
  }
}
