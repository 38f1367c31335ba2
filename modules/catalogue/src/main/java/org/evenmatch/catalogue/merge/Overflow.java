package org.evenmatch.catalogue.merge;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSorter;
import org.jspecify.annotations.Nullable;

/** The fields of a merged record that is too large for memory, after those that fit. */
public final class Overflow implements AutoCloseable {
  /** Begins the identity of a system number, whose fields give it all their qualifiers. */
  static final String QUALIFIED = "035 ";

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
    // Equal qualifiers sort together.
    value.writeLong(identity.startsWith(QUALIFIED) ? 0 : Long.reverseBytes(added++));
    ByteSlice.of(field.tag()).write(value);
    ByteSlice.of(field.text()).write(value);
    rows.add(new KeyedRow(ByteSlice.of(identity), ByteSlice.of(value)));
  }

  /** Ends the adding. */
  public Iterator<WholeField> fields() {
    RowCursor sorted = rows.sorted();
    return new Iterator<>() {
      private final ArrayDeque<WholeField> pieces = new ArrayDeque<>();

      private Iterator<WholeField.Subfield> qualifiers = Collections.emptyIterator();
      private @Nullable WholeField number;

      @Override
      public boolean hasNext() {
        return !pieces.isEmpty() || qualifiers.hasNext() || sorted.peek() != null;
      }

      @Override
      public WholeField next() {
        if (pieces.isEmpty()) {
          pieces.addAll(written.apply(take()));
        }
        return pieces.removeFirst();
      }

      private WholeField take() {
        if (number != null && qualifiers.hasNext()) {
          return SystemNumbers.qualified(number, qualifiers);
        }
        KeyedRow row = sorted.take();
        if (row == null) {
          throw new NoSuchElementException();
        }
        WholeField field = field(row);
        if (row.key().toString().startsWith(QUALIFIED)) {
          number = WholeField.of(field.tag(), field.indicators(), field.subfields().subList(0, 1));
          qualifiers = qualifiers(row, sorted);
          return SystemNumbers.qualified(number, qualifiers);
        }
        if (!row.key().isEmpty()) {
          sorted.forEachAt(row, _ -> {});
        }
        return field;
      }
    };
  }

  /** The different qualifiers of a row and the next ones of its key, which are taken as needed. */
  private static Iterator<WholeField.Subfield> qualifiers(KeyedRow first, RowCursor sorted) {
    return Stream.iterate(
            Optional.of(first), Optional::isPresent, row -> nextOther(row.get(), sorted))
        .flatMap(row -> field(row.get()).subfields().stream().skip(1))
        .iterator();
  }

  private static Optional<KeyedRow> nextOther(KeyedRow row, RowCursor sorted) {
    KeyedRow next = sorted.takeAt(row);
    while (next != null && next.value().equals(row.value())) {
      next = sorted.takeAt(row);
    }
    return Optional.ofNullable(next);
  }

  private static WholeField field(KeyedRow row) {
    ByteReader in = row.value().reader();
    in.skip(1 + Long.BYTES);
    return WholeField.of(ByteSlice.read(in).toString(), ByteSlice.read(in).toString());
  }

  @Override
  public void close() {
    rows.close();
  }
}
