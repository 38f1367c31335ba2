package org.evenmatch.entity.split;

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
  private final IntArrayList sources = new IntArrayList();

  ComparedRecords(ScoreModel model) {
    fields = new ColumnBuilder[model.fields().size()];
    Arrays.setAll(fields, _ -> new ColumnBuilder());
  }

  /**
   * Without keys, the record shares none with any other. Without the salt, keys could be crafted to
   * fold alike.
   *
   * @param source the number of the source within which its keys do not count, or -1
   */
  static void write(
      Column[] fields,
      @Nullable PreparedChunk keys,
      long salt,
      int row,
      int source,
      ByteWriter out) {
    out.writeVar(source + 1L);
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
    sources.add(in.readVarInt() - 1);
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

  /** Whether keys count between a record and one of the others. */
  boolean mayPair(int row, ComparedRecords others, int other) {
    return sources.getInt(row) < 0 || sources.getInt(row) != others.sources.getInt(other);
  }

  /** Whether two records share a key that counts, so that the result has their pair. */
  boolean shareKey(int one, int other) {
    if (!mayPair(one, this, other)) {
      return false;
    }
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
    sources.clear();
    keyStarts.size(1);
  }
}
