package org.evenmatch.entity;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.jspecify.annotations.Nullable;

/** Some records' compared fields and blocking keys: all that decides their pairs and scores. */
final class ComparedRecords {
  private final ColumnBuilder[] fields;

  /** Each key's hash, folded in half, rising within a record. */
  private final LongArrayList keys = new LongArrayList();

  private final IntArrayList keyStarts = IntArrayList.of(0);

  ComparedRecords(ScoreModel model) {
    fields = new ColumnBuilder[model.fields().size()];
    Arrays.setAll(fields, _ -> new ColumnBuilder());
  }

  /**
   * Without keys, the record shares none with any other. Without the salt, keys could be crafted to
   * fold alike.
   */
  static void write(
      Column[] fields, @Nullable PreparedChunk keys, long salt, int row, ByteWriter out) {
    for (Column field : fields) {
      field.writeRow(row, out);
    }
    if (keys == null) {
      out.writeVar(0);
      return;
    }
    out.writeVar(keys.keyCount(row));
    keys.forEachKey(
        row, (_, _, high, low) -> out.writeLong(low ^ HashCommon.murmurHash3(high ^ salt)));
  }

  /** Adds a record that {@link #write} wrote, as the next row. */
  void add(ByteReader in) {
    for (ColumnBuilder field : fields) {
      field.readRow(in);
    }
    int first = keys.size();
    for (int left = in.readVarInt(); left > 0; left--) {
      keys.add(in.readLong());
    }
    Arrays.sort(keys.elements(), first, keys.size());
    keyStarts.add(keys.size());
  }

  int size() {
    return keyStarts.size() - 1;
  }

  int keyCount() {
    return keys.size();
  }

  long heapBytes() {
    long bytes = (long) Long.BYTES * (keys.size() + (long) size() * fields.length);
    for (ColumnBuilder field : fields) {
      bytes += field.byteSize();
    }
    return 2 * bytes;
  }

  /** The columns for a scorer. */
  Column[] fields() {
    return Stream.of(fields).map(ColumnBuilder::build).toArray(Column[]::new);
  }

  long[] keys(int row) {
    return Arrays.copyOfRange(keys.elements(), keyStarts.getInt(row), keyStarts.getInt(row + 1));
  }

  boolean shareKey(int one, int other) {
    long[] all = keys.elements();
    int a = keyStarts.getInt(one);
    int b = keyStarts.getInt(other);
    while (a < keyStarts.getInt(one + 1) && b < keyStarts.getInt(other + 1)) {
      if (all[a] == all[b]) {
        return true;
      } else if (all[a] < all[b]) {
        a++;
      } else {
        b++;
      }
    }
    return false;
  }

  void clear() {
    Stream.of(fields).forEach(ColumnBuilder::clear);
    keys.clear();
    keyStarts.size(1);
  }
}
