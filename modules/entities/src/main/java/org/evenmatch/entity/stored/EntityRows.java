package org.evenmatch.entity.stored;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the {@link EntityTables}. Each value is a byte for its kind, and then an id.
 *
 * <p>On their way to {@link SaveEntityRows}, the rows of a key that is to be replaced follow a row
 * that says so.
 */
public final class EntityRows {
  private static final int REPLACES = 0;
  private static final int FIRST = 1;

  /** What a row under an entity's id names. An entity's rows sort in this order. */
  public enum Link {
    /** One of its records, other than the first. */
    MEMBER(1),

    /** Another entity with which it has a match. Each of the two names the other. */
    NEIGHBOUR(2),

    /**
     * The same in a component that can only be redone whole. That one has too many neighbours to
     * list, or a join in it had to act as a move, which rests on entities that are not stored.
     */
    BOUND(3);

    private final int code;

    Link(int code) {
      this.code = code;
    }

    public static Link of(KeyedRow row) {
      return of(row.value().reader().readByte());
    }

    static Link of(int code) {
      return code == MEMBER.code ? MEMBER : code == NEIGHBOUR.code ? NEIGHBOUR : BOUND;
    }

    public KeyedRow row(ByteSlice entity, ByteSlice other) {
      return new KeyedRow(entity, value(code, other));
    }
  }

  private EntityRows() {}

  /** A record with its entity's id, which is left out if it is the record's own. */
  public static KeyedRow record(ByteSlice id, ByteSlice entity) {
    return new KeyedRow(id, value(FIRST, entity.equals(id) ? ByteSlice.EMPTY : entity));
  }

  /** The id that any stored row names. */
  public static ByteSlice named(KeyedRow row) {
    return row.value().length() == 1 ? row.key() : afterKind(row);
  }

  /** Announces the replacing of a record's row, given its entity so far or null. */
  public static KeyedRow replacingRecord(ByteSlice id, @Nullable ByteSlice entity) {
    return new KeyedRow(
        id, value(REPLACES, entity == null ? ByteSlice.EMPTY : record(id, entity).value()));
  }

  /** Announces the replacing of the rows under an entity's id. */
  public static KeyedRow replacingEntity(ByteSlice id, boolean hasRows) {
    return new KeyedRow(id, hasRows ? ByteSlice.EMPTY : value(REPLACES, ByteSlice.EMPTY));
  }

  static boolean announces(KeyedRow row) {
    return row.isTombstone() || row.value().reader().readByte() == REPLACES;
  }

  static ByteSlice afterKind(KeyedRow row) {
    ByteReader in = row.value().reader();
    return ByteSlice.of(Arrays.copyOfRange(in.array(), in.position() + 1, in.end()));
  }

  private static ByteSlice value(int kind, ByteSlice rest) {
    byte[] value = new byte[1 + rest.length()];
    value[0] = (byte) kind;
    rest.passTo((bytes, start, length) -> System.arraycopy(bytes, start, value, 1, length));
    return ByteSlice.of(value);
  }
}
