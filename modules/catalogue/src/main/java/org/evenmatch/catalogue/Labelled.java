package org.evenmatch.catalogue;

import java.util.Arrays;
import java.util.Objects;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowCursor;
import org.jspecify.annotations.Nullable;

/**
 * Rows whose values begin with a publication's number, so that a key's rows are in the order of
 * time.
 */
public final class Labelled {
  private Labelled() {}

  public static KeyedRow row(long number, KeyedRow plain) {
    ByteWriter value = new ByteWriter(Long.BYTES + plain.value().length());
    value.writeLong(Long.reverseBytes(number));
    plain.value().passTo(value::write);
    return plain.with(ByteSlice.of(value));
  }

  public static long number(KeyedRow row) {
    return Long.reverseBytes(row.value().reader().readLong());
  }

  public static KeyedRow plain(KeyedRow row) {
    byte[] value = row.value().toArray();
    return row.with(ByteSlice.of(Arrays.copyOfRange(value, Long.BYTES, value.length)));
  }

  /** The rows of the publications from one to another, still labelled. */
  public static RowCursor within(RowCursor rows, long first, long last) {
    return RowCursor.of(
        () -> rows.stream().filter(row -> first <= number(row) && number(row) <= last).iterator());
  }

  /** Of each key, the rows of the earliest publication, without their labels. */
  public static RowCursor earliest(RowCursor rows) {
    return new RowCursor() {
      @Override
      protected @Nullable KeyedRow fetch() {
        KeyedRow row = rows.take();
        if (row == null) {
          return null;
        }
        if (rows.isAt(row) && number(Objects.requireNonNull(rows.peek())) != number(row)) {
          rows.forEachAt(row, _ -> {});
        }
        return plain(row);
      }
    };
  }
}
