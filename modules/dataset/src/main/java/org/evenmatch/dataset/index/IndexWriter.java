package org.evenmatch.dataset.index;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.FileSink;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;

/** Cuts ascending index entries into files. */
public final class IndexWriter {
  private final FileSink sink;
  private final ByteWriter out;
  private final List<IndexFile> files = new ArrayList<>();
  private final ByteWriter trailer = new ByteWriter();
  private int entries;
  private long lastHash;

  public IndexWriter(FileSink sink, long expectedEntries) {
    this.sink = sink;
    int most = IndexFile.MOST_ENTRY_BYTES;
    int bytes = (int) Math.min(expectedEntries * most, IndexFile.FULL_BYTES + most);
    this.out = new ByteWriter(bytes + bytes / IndexFile.PAGE_ENTRIES + 16);
  }

  /** Writes the index of one chunk, whose first record is the batch's row {@code firstRow}. */
  public static List<IndexFile> write(RecordChunk chunk, int firstRow, FileSink sink) {
    return write(chunk, firstRow, HashRange.ALL, sink);
  }

  /** The same for the ids in a range of hashes. */
  public static List<IndexFile> write(
      RecordChunk chunk, int firstRow, HashRange range, FileSink sink) {
    int[] positions = new int[chunk.rows()];
    int row = firstRow;
    for (int i = 0; i < positions.length; i++) {
      positions[i] =
          chunk.deletions().get(i) ? IndexFile.deletionPosition(row) : IndexFile.rowPosition(row++);
    }
    return write(chunk.ids(), positions, range, sink);
  }

  /** Writes ids with any positions. The entries of one id stay in the order given. */
  public static List<IndexFile> write(Column ids, int[] positions, HashRange range, FileSink sink) {
    IdHash[] hashes = new IdHash[ids.rows()];
    long[] high = new long[ids.rows()];
    for (int i = 0; i < positions.length; i++) {
      hashes[i] = IdHash.of(ids.bytes(), ids.start(i), ids.length(i));
      high[i] = hashes[i].high();
    }
    IntStream all = IntStream.range(0, positions.length);
    int[] order =
        (range.equals(HashRange.ALL) ? all : all.filter(i -> range.holds(high[i]))).toArray();
    LongArrays.radixSortIndirect(order, high, 0, order.length, true);
    for (int first = 0, end = 1; end <= order.length; end++) {
      if (end == order.length || high[order[end]] != high[order[first]]) {
        if (end - first > 1) {
          IntArrays.mergeSort(order, first, end, (a, b) -> hashes[a].compareTo(hashes[b]));
        }
        first = end;
      }
    }
    IndexWriter writer = new IndexWriter(sink, order.length);
    for (int i : order) {
      writer.add(hashes[i], positions[i]);
    }
    return writer.finish();
  }

  public void add(IdHash id, int position) {
    if (entries++ % IndexFile.PAGE_ENTRIES == 0) {
      trailer.writeLong(id.high());
      trailer.writeInt(out.size());
    }
    id.write(out);
    out.writeInt(position);
    lastHash = id.high();
    if (out.size() >= IndexFile.FULL_BYTES) {
      flush();
    }
  }

  public void addAll(IndexCursor cursor) {
    while (!cursor.advance().ended) {
      add(cursor.id, cursor.position);
    }
  }

  public List<IndexFile> finish() {
    if (entries > 0) {
      flush();
    }
    return files;
  }

  private void flush() {
    out.write(trailer.array(), 0, trailer.size());
    out.writeByte(IndexFile.VERSION);
    files.add(new IndexFile(sink.save(out), entries, ByteReader.longAt(out.array(), 0), lastHash));
    out.truncate(0);
    trailer.truncate(0);
    entries = 0;
  }
}
