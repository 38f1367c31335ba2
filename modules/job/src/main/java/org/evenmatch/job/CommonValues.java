package org.evenmatch.job;

import com.dynatrace.hash4j.hashing.HashValue128;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.index.StrongHash;
import org.evenmatch.dataset.segment.StoredFiles;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;

/**
 * The values of a snapshot that reach a limit of some {@link Rarity}. A value's <i>band</i> is the
 * highest limit that its count reaches, or 0. The table is searched as it is stored.
 *
 * <pre>
 * file  := version entry*            sorted by the signed halves of the hash
 * entry := high:8 low:8 band:4
 * </pre>
 *
 * <p>The hash is 128 bits of the value's SHA-256. The field's number, in the order of the counted
 * fields' names, is added to the hash's lower half.
 */
public final class CommonValues {
  /** Every node that prepares records holds the whole table. */
  public static final int MAX_VALUES = 1_000_000;

  public static final int ENTRY_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private static final int VERSION = 1;

  private final byte[] bytes;

  private CommonValues(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Stands for a value of the counted field with this number, as a key's hash does for the key. */
  public static HashValue128 hash(int field, byte[] utf8, int offset, int length) {
    HashValue128 hash = StrongHash.of(utf8, offset, length);
    return new HashValue128(hash.getMostSignificantBits(), hash.getLeastSignificantBits() + field);
  }

  public static void writeEntry(long high, long low, int band, ByteWriter out) {
    out.writeLong(high);
    out.writeLong(low);
    out.writeInt(band);
  }

  /** Stores entries that come in any order. */
  public static FileRef save(ByteWriter entries, FileSink sink) {
    int[] order = IntStream.range(0, entries.size() / ENTRY_BYTES).toArray();
    long[] highs = new long[order.length];
    long[] lows = new long[order.length];
    Arrays.setAll(highs, n -> ByteReader.longAt(entries.array(), n * ENTRY_BYTES));
    Arrays.setAll(lows, n -> ByteReader.longAt(entries.array(), n * ENTRY_BYTES + Long.BYTES));
    LongArrays.radixSortIndirect(order, highs, lows, false);

    ByteWriter out = new ByteWriter(1 + entries.size());
    out.writeByte(VERSION);
    for (int entry : order) {
      out.write(entries.array(), entry * ENTRY_BYTES, ENTRY_BYTES);
    }
    return sink.save(out);
  }

  public static CommonValues read(FileSource files, FileRef file) {
    byte[] bytes = files.read(file);
    StoredFiles.checkVersion(file, bytes[0], VERSION);
    return new CommonValues(bytes);
  }

  public long heapBytes() {
    return bytes.length;
  }

  /** Whether every value has the same band in both. */
  public boolean agrees(CommonValues other) {
    return Arrays.equals(bytes, other.bytes);
  }

  /** Passes on the hash and the band of each value to which another table gives another band. */
  public void forEachDifference(CommonValues other, ObjIntConsumer<HashValue128> differences) {
    forEach(
        (value, band) -> {
          if (other.band(value) != band) {
            differences.accept(value, band);
          }
        });
    other.forEach(
        (value, _) -> {
          if (band(value) == 0) {
            differences.accept(value, 0);
          }
        });
  }

  /** Stores this table with other bands for some values. */
  public FileRef saveWith(Map<HashValue128, Integer> bands, FileSink sink) {
    ByteWriter entries = new ByteWriter(bytes.length);
    ObjIntConsumer<HashValue128> write =
        (value, band) -> {
          if (band > 0) {
            writeEntry(
                value.getMostSignificantBits(), value.getLeastSignificantBits(), band, entries);
          }
        };
    forEach((value, band) -> write.accept(value, bands.containsKey(value) ? 0 : band));
    bands.forEach(write::accept);
    return save(entries, sink);
  }

  private void forEach(ObjIntConsumer<HashValue128> entries) {
    for (ByteReader in = new ByteReader(bytes, 1, bytes.length - 1); in.hasMore(); ) {
      entries.accept(new HashValue128(in.readLong(), in.readLong()), in.readInt());
    }
  }

  public int band(HashValue128 value) {
    int from = 0;
    for (int to = bytes.length / ENTRY_BYTES; from < to; ) {
      int middle = (from + to) >>> 1;
      int at = 1 + middle * ENTRY_BYTES;
      int order = Long.compare(ByteReader.longAt(bytes, at), value.getMostSignificantBits());
      if (order == 0) {
        order =
            Long.compare(
                ByteReader.longAt(bytes, at + Long.BYTES), value.getLeastSignificantBits());
      }
      if (order == 0) {
        return new ByteReader(bytes, at + 2 * Long.BYTES, Integer.BYTES).readInt();
      } else if (order < 0) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return 0;
  }

  /** Drops the values of a counted field that reach one of its limits. */
  Normalizer rarerThan(int field, int limit) {
    return (utf8, offset, length, results) -> {
      if (band(hash(field, utf8, offset, length)) < limit) {
        results.add(utf8, offset, length);
      }
    };
  }
}
