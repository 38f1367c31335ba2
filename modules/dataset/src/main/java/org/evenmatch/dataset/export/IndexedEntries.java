package org.evenmatch.dataset.export;

import java.util.List;
import java.util.function.ToLongFunction;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;

/**
 * The file that lists an export's parts. It starts with the offsets of its entries, so that a
 * reader fetches only the entry that it needs.
 */
public final class IndexedEntries {
  private static final int USUAL_PARTS = 64;
  private static final long LEAST_PART_BYTES = 8 << 20;
  private static final long MOST_PART_BYTES = 128 << 20;

  private IndexedEntries() {}

  /** Groups stored items into the parts of an export. */
  public static <T> List<List<T>> cut(List<T> items, ToLongFunction<T> bytes) {
    long each =
        Math.clamp(
            items.stream().mapToLong(bytes).sum() / USUAL_PARTS, LEAST_PART_BYTES, MOST_PART_BYTES);
    return FileShares.runsOf(items, bytes, each);
  }

  public static FileRef write(List<?> values, FileSink sink) {
    List<byte[]> entries = values.stream().map(Wire::compress).toList();
    ByteWriter out = new ByteWriter();
    int offset = Integer.BYTES * (entries.size() + 1);
    out.writeInt(offset);
    for (byte[] entry : entries) {
      offset += entry.length;
      out.writeInt(offset);
    }
    entries.forEach(out::write);
    return sink.save(out);
  }

  public static <T> T read(FileSource files, FileRef file, int number, Class<T> type) {
    ByteReader offsets =
        new ByteReader(files.read(file, number * Integer.BYTES, 2 * Integer.BYTES));
    int start = offsets.readInt();
    return Wire.decode(files.read(file, start, offsets.readInt() - start), type);
  }
}
