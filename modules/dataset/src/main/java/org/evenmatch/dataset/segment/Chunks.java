package org.evenmatch.dataset.segment;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.evenmatch.record.Column;
import org.evenmatch.record.KnownRecords;
import org.evenmatch.record.Originals;
import org.evenmatch.record.RecordChunk;

/** Operations on whole chunks. */
public final class Chunks {
  private static final Hasher64 ID_HASHER = Hashing.xxh3_64();

  private Chunks() {}

  /** A copy of some rows, none of which is a deletion. */
  public static RecordChunk select(RecordChunk chunk, int[] rows) {
    Map<String, Column> fields = new LinkedHashMap<>();
    chunk.fields().forEach((name, column) -> fields.put(name, column.select(rows, 0, rows.length)));
    return new RecordChunk(
        chunk.ids().select(rows, 0, rows.length),
        fields,
        new BitSet(),
        chunk.originals().select(rows));
  }

  public static long idHash(Column ids, int row) {
    return ID_HASHER.hashBytesToLong(ids.bytes(), ids.start(row), ids.length(row));
  }

  /**
   * One in {@code rate} records, by a hash of their ids. A lower rate draws all that a higher does.
   */
  public static RecordChunk draw(RecordChunk chunk, int rate) {
    int[] rows = drawn(chunk.ids(), rate);
    return rows.length == chunk.rows() ? chunk : select(chunk, rows);
  }

  /** The rows that {@link #draw} picks. */
  public static int[] drawn(Column ids, int rate) {
    IntArrayList rows = new IntArrayList();
    for (int row = 0; row < ids.rows(); row++) {
      if (Math.unsignedMultiplyHigh(idHash(ids, row), rate) == 0) {
        rows.add(row);
      }
    }
    return rows.toIntArray();
  }

  public static RecordChunk without(RecordChunk chunk, BitSet unwanted) {
    if (unwanted.isEmpty()) {
      return chunk;
    }
    BitSet kept = (BitSet) unwanted.clone();
    kept.flip(0, chunk.rows());
    return select(chunk, kept.stream().toArray());
  }

  static RecordChunk concatenate(List<RecordChunk> chunks) {
    if (chunks.size() == 1) {
      return chunks.getFirst();
    }
    Map<String, Column> fields = new LinkedHashMap<>();
    BitSet deletions = new BitSet();
    int rows = 0;
    for (RecordChunk chunk : chunks) {
      for (String name : chunk.fields().keySet()) {
        fields.computeIfAbsent(name, _ -> concatenate(chunks, each -> each.field(name)));
      }
      int first = rows;
      chunk.deletions().stream().forEach(row -> deletions.set(first + row));
      rows += chunk.rows();
    }
    return new RecordChunk(
        concatenate(chunks, RecordChunk::ids), fields, deletions, Originals.concatenate(chunks));
  }

  private static Column concatenate(List<RecordChunk> chunks, Function<RecordChunk, Column> pick) {
    return Column.concatenate(chunks.stream().map(pick).toList());
  }

  /** Adds the {@link #rawBytes} of each field to its total. */
  public static void countBytes(RecordChunk chunk, Map<String, Long> totals) {
    chunk.fields().forEach((name, column) -> totals.merge(name, rawBytes(column), Long::sum));
    totals.remove(KnownRecords.DIGESTS);
  }

  /** About the size of a column once it is written out, before compression. */
  public static long rawBytes(Column column) {
    return (long) column.byteSize() + column.rows() + column.values();
  }

  public static long rawBytes(RecordChunk chunk) {
    return rawBytes(chunk.ids())
        + chunk.fields().values().stream().mapToLong(Chunks::rawBytes).sum();
  }
}
