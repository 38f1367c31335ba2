package org.evenmatch.dataset;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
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
final class IndexWriter {
  private static final Hasher128 HASHER = Hashing.xxh3_128();

  private final FileSink sink;
  private final ByteWriter out;
  private final List<IndexFile> files = new ArrayList<>();
  private int entries;

  IndexWriter(FileSink sink, long expectedEntries) {
    this.sink = sink;
    int capacity = (int) Math.min(expectedEntries, IndexFile.MAX_ENTRIES);
    this.out = new ByteWriter(capacity * (IndexFile.ENTRY_BYTES + 1) + 16);
  }

  static HashValue128 hash(byte[] bytes, int offset, int length) {
    return HASHER.hashBytesTo128Bits(bytes, offset, length);
  }

  /** Writes the index of one chunk, whose first record is the batch's row {@code firstRow}. */
  static List<IndexFile> write(RecordChunk chunk, int firstRow, FileSink sink) {
    Column ids = chunk.ids();
    long[] high = new long[ids.rows()];
    long[] low = new long[ids.rows()];
    int[] positions = new int[ids.rows()];
    int row = firstRow;
    for (int i = 0; i < positions.length; i++) {
      HashValue128 hash = hash(ids.bytes(), ids.start(i), ids.length(i));
      high[i] = hash.getMostSignificantBits();
      low[i] = hash.getLeastSignificantBits();
      positions[i] =
          chunk.deletions().get(i) ? IndexFile.deletionPosition(row) : IndexFile.rowPosition(row++);
    }
    int[] order = IntStream.range(0, positions.length).toArray();
    LongArrays.radixSortIndirect(order, high, low, true);
    IndexWriter writer = new IndexWriter(sink, order.length);
    for (int i : order) {
      writer.add(high[i], low[i], positions[i]);
    }
    return writer.finish();
  }

  void add(long high, long low, int position) {
    out.writeLong(high);
    out.writeLong(low);
    out.writeInt(position);
    if (++entries == IndexFile.MAX_ENTRIES) {
      flush();
    }
  }

  List<IndexFile> finish() {
    if (entries > 0) {
      flush();
    }
    return files;
  }

  private void flush() {
    for (int entry = 0; entry < entries; entry += IndexFile.PAGE_ENTRIES) {
      out.writeLong(hashAt(entry));
    }
    out.writeByte(IndexFile.VERSION);
    files.add(new IndexFile(sink.save(out), entries, hashAt(0), hashAt(entries - 1)));
    out.truncate(0);
    entries = 0;
  }

  private long hashAt(int entry) {
    return ByteReader.longAt(out.array(), entry * IndexFile.ENTRY_BYTES);
  }
}
