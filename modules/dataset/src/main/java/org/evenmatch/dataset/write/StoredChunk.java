package org.evenmatch.dataset.write;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexWriter;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSink;
import org.evenmatch.record.Column;
import org.evenmatch.record.KnownRecords;
import org.evenmatch.record.Originals;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * A chunk that is in the store, but has no place in a batch yet. Any node can make one.
 *
 * @param segment its new rows, unless there are none or they are {@code few}
 * @param few new rows that are left to be stored with those of other chunks
 * @param rows its records, reused ones included
 * @param index with new rows counted from the chunk's first, and the position {@code ~n} for the
 *     reused row n; it is not stored
 * @param indexBytes its content
 * @param lastRecord the {@link IdHash#brief} of its last entry that is no deletion
 * @param doubledIds see {@link SourcePrefixes#doubled}
 */
public record StoredChunk(
    @Nullable Segment segment,
    @Nullable Few few,
    int rows,
    IndexFile index,
    byte[] indexBytes,
    IdRange ids,
    long idBytes,
    Map<String, Long> fieldBytes,
    @Nullable Long lastRecord,
    List<String> doubledIds) {

  /** Rows that fill less than a quarter of a segment. */
  public record Few(Column ids, Map<String, Column> fields, List<Originals.Page> originals) {
    RecordChunk chunk() {
      return new RecordChunk(ids, fields, new BitSet(), Originals.of(originals));
    }
  }

  /** Stores a chunk that has rows, but for those that are reusable. */
  public static StoredChunk write(
      RecordChunk chunk, FileSink sink, @Nullable ReusableRows reusable) {
    Map<String, Long> fieldBytes = ReusableRows.fieldBytes(chunk, reusable);
    int[] reused = reusable == null ? null : reusable.find(chunk);
    BitSet unwritten = (BitSet) chunk.deletions().clone();
    int[] positions = new int[chunk.rows()];
    for (int i = 0, row = 0; i < positions.length; i++) {
      if (reused != null && reused[i] != DigestTable.ABSENT) {
        positions[i] = ~reused[i];
        unwritten.set(i);
      } else {
        positions[i] =
            unwritten.get(i) ? IndexFile.deletionPosition(row) : IndexFile.rowPosition(row++);
      }
    }
    RecordChunk fresh = Chunks.without(chunk, unwritten);
    fresh = fresh.with(Originals.of(fresh.originals().pages(fresh.rows())));
    if (KnownRecords.unparsed(fresh) > 0) {
      throw new IllegalStateException("a record is neither parsed nor stored");
    }
    boolean few =
        reusable != null
            && 4 * fresh.rows() < RecordChunk.MAX_ROWS
            && 4 * (Chunks.rawBytes(fresh) + fresh.originals().heldBytes())
                < RecordChunk.TARGET_BYTES;
    RunSpool memory = RunSpool.inMemory();
    IndexFile index = IndexWriter.write(chunk.ids(), positions, HashRange.ALL, memory).getFirst();
    return new StoredChunk(
        fresh.rows() == 0 || few ? null : Segment.write(fresh, sink),
        fresh.rows() > 0 && few
            ? new Few(fresh.ids(), fresh.fields(), fresh.originals().pages(fresh.rows()))
            : null,
        chunk.rows() - chunk.deletions().cardinality(),
        index,
        memory.read(index.file()),
        IdRange.of(chunk.ids()),
        Chunks.rawBytes(chunk.ids()),
        fieldBytes,
        lastRecord(chunk),
        SourcePrefixes.doubled(chunk.ids()));
  }

  static @Nullable Long lastRecord(RecordChunk chunk) {
    int row = chunk.deletions().previousClearBit(chunk.rows() - 1);
    Column ids = chunk.ids();
    return row < 0 ? null : IdHash.of(ids.bytes(), ids.start(row), ids.length(row)).brief();
  }

  /** Its records and deletions. */
  public int entries() {
    return index.entries();
  }
}
