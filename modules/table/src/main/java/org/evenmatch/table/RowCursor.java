package org.evenmatch.table;

import java.util.Iterator;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives rows in the order of their keys. The rows may be kept. */
public abstract class RowCursor {
  private @Nullable KeyedRow next;
  private boolean fetched;

  /** The next row, or null at the end. */
  protected abstract @Nullable KeyedRow fetch();

  /** Rows that are in order. */
  public static RowCursor of(Iterable<KeyedRow> rows) {
    Iterator<KeyedRow> rest = rows.iterator();
    return new RowCursor() {
      @Override
      protected @Nullable KeyedRow fetch() {
        return rest.hasNext() ? rest.next() : null;
      }
    };
  }

  /** The rows of so many cursors, each of which is opened when the one before has ended. */
  static RowCursor concat(int count, IntFunction<RowCursor> cursors) {
    return new RowCursor() {
      private @Nullable RowCursor rows;
      private int opened;

      @Override
      protected @Nullable KeyedRow fetch() {
        KeyedRow row = rows == null ? null : rows.take();
        while (row == null && opened < count) {
          rows = cursors.apply(opened);
          opened++;
          row = rows.take();
        }
        return row;
      }
    };
  }

  /** Of two cursors' next rows, the one with the first key; null if both have ended. */
  public static @Nullable KeyedRow first(RowCursor one, RowCursor other) {
    return first(one.peek(), other.peek());
  }

  /** The same for three. */
  public static @Nullable KeyedRow first(RowCursor one, RowCursor other, RowCursor third) {
    return first(first(one, other), third.peek());
  }

  private static @Nullable KeyedRow first(@Nullable KeyedRow left, @Nullable KeyedRow right) {
    return left == null || (right != null && right.compareKeys(left) < 0) ? right : left;
  }

  public final @Nullable KeyedRow peek() {
    if (!fetched) {
      next = fetch();
      fetched = true;
    }
    return next;
  }

  public final @Nullable KeyedRow take() {
    KeyedRow row = peek();
    fetched = row == null;
    return row;
  }

  /** Whether the next row has the key of another. */
  public final boolean isAt(KeyedRow key) {
    KeyedRow row = peek();
    return row != null && row.hash() == key.hash() && row.key().equals(key.key());
  }

  /** Takes the rows before those with the key of another. */
  public final void skipTo(KeyedRow key) {
    for (KeyedRow row; (row = peek()) != null && row.compareKeys(key) < 0; ) {
      var _ = take();
    }
  }

  /** Takes the next row only if it has the key of another. */
  public final @Nullable KeyedRow takeAt(KeyedRow key) {
    return isAt(key) ? take() : null;
  }

  /** The rows, which are taken as the stream is read. */
  public final Stream<KeyedRow> stream() {
    return Stream.iterate(
            Optional.ofNullable(take()), Optional::isPresent, _ -> Optional.ofNullable(take()))
        .map(Optional::get);
  }

  public final void forEach(Consumer<KeyedRow> rows) {
    for (KeyedRow row = take(); row != null; row = take()) {
      rows.accept(row);
    }
  }

  /** Takes all next rows that have the key of another. */
  public final void forEachAt(KeyedRow key, Consumer<KeyedRow> rows) {
    for (KeyedRow row = takeAt(key); row != null; row = takeAt(key)) {
      rows.accept(row);
    }
  }

  /** Each of several equal rows once. */
  public final RowCursor distinct() {
    RowCursor all = this;
    return new RowCursor() {
      @Override
      protected @Nullable KeyedRow fetch() {
        KeyedRow row = all.take();
        while (row != null && row.equals(all.peek())) {
          var _ = all.take();
        }
        return row;
      }
    };
  }

  public final RowCursor withoutTombstones() {
    RowCursor all = this;
    return new RowCursor() {
      @Override
      protected @Nullable KeyedRow fetch() {
        KeyedRow row = all.take();
        while (row != null && row.isTombstone()) {
          row = all.take();
        }
        return row;
      }
    };
  }
}
