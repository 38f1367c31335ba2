package org.evenmatch.catalogue.merge;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Function;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.catalogue.table.KeyedRow;
import org.evenmatch.catalogue.table.RowCursor;
import org.evenmatch.catalogue.table.RowSorter;
import org.evenmatch.format.whole.WholeField;

/** The fields of a merged record that is too large for memory, after those that fit. */
public final class Overflow implements AutoCloseable {
  private final RowSorter rows;
  private final Function<WholeField, List<WholeField>> written;
  private long added;

  /**
   * Takes an empty sorter, and closes it.
   *
   * @param written gives the one or more fields as which a field is written
   */
  public Overflow(RowSorter rows, Function<WholeField, List<WholeField>> written) {
    this.written = written;
    this.rows = rows;
  }

  /** Adds a field that keeps its place in the order. */
  void add(WholeField field) {
    addOnce("", false, field);
  }

  /** Of the fields with one identity, the first preferred one stays, or else the first. */
  void addOnce(String identity, boolean preferred, WholeField field) {
    ByteWriter value = new ByteWriter(field.length() + 32);
    value.writeByte(preferred ? 0 : 1);
    value.writeLong(Long.reverseBytes(added++));
    ByteSlice.of(field.tag()).write(value);
    ByteSlice.of(field.text()).write(value);
    rows.add(new KeyedRow(ByteSlice.of(identity), ByteSlice.of(value)));
  }

  /** Ends the adding. */
  public Iterator<WholeField> fields() {
    RowCursor sorted = rows.sorted();
    return new Iterator<>() {
      private final ArrayDeque<WholeField> pieces = new ArrayDeque<>();

      @Override
      public boolean hasNext() {
        return !pieces.isEmpty() || sorted.peek() != null;
      }

      @Override
      public WholeField next() {
        if (pieces.isEmpty()) {
          pieces.addAll(written.apply(take()));
        }
        return pieces.removeFirst();
      }

      private WholeField take() {
        KeyedRow row = sorted.take();
        if (row == null) {
          throw new NoSuchElementException();
        }
        if (!row.key().isEmpty()) {
          sorted.forEachAt(row, _ -> {});
        }
        ByteReader in = row.value().reader();
        in.skip(1 + Long.BYTES);
        return WholeField.of(ByteSlice.read(in).toString(), ByteSlice.read(in).toString());
      }
    };
  }

  @Override
  public void close() {
    rows.close();
  }
}
