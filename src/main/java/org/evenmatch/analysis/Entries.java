package org.evenmatch.analysis;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.Keys;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;

/**
 * The bytes in which a record travels to each of its blocks.
 *
 * <pre>
 * entry := key size earlierCount key* body      size counts the bytes after it
 * key   := high low
 * body  := idLength id field*
 * field := 0 | ((length * 2 + hasMore) value)+
 * </pre>
 */
public final class Entries {
  static final int KEY_BYTES = 2 * Long.BYTES;
  private static final Hasher64 ID_HASHER = Hashing.xxh3_64();

  private Entries() {}

  public static long idHash(Column ids, int row) {
    return idHash(ids.bytes(), ids.start(row), ids.length(row));
  }

  static long idHash(byte[] bytes, int offset, int length) {
    return ID_HASHER.hashBytesToLong(bytes, offset, length);
  }

  /** A member's share of a {@link Tally}'s digest, or that of several from their hashes' sum. */
  public static long digest(long keyLow, long idHash) {
    return (keyLow | 1) * idHash;
  }

  static void writeKey(Keys keys, int key, ByteWriter out) {
    out.writeLong(keys.high()[key]);
    out.writeLong(keys.low()[key]);
  }

  static void writeBody(Column ids, Column[] fields, int row, ByteWriter out) {
    out.writeVar(ids.length(row));
    out.writeValue(ids.bytes(), ids.start(row), ids.length(row));
    for (Column field : fields) {
      int first = field.rowStarts()[row];
      int end = field.rowStarts()[row + 1];
      if (first == end) {
        out.writeByte(0);
      }
      for (int value = first; value < end; value++) {
        int length = field.length(value);
        out.writeVar(length * 2L + (value + 1 < end ? 1 : 0));
        out.writeValue(field.bytes(), field.start(value), length);
      }
    }
  }

  static void readBody(ByteReader in, ColumnBuilder ids, ColumnBuilder[] fields) {
    readValue(in, in.readVarInt(), ids);
    ids.endRow();
    for (ColumnBuilder field : fields) {
      int header = in.readVarInt();
      while (header != 0) {
        readValue(in, header >>> 1, field);
        header = (header & 1) == 0 ? 0 : in.readVarInt();
      }
      field.endRow();
    }
  }

  private static void readValue(ByteReader in, int length, ColumnBuilder column) {
    column.add(in.array(), in.position(), length);
    in.skip(length);
  }
}
