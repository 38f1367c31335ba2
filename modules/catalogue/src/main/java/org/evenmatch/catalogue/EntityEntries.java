package org.evenmatch.catalogue;

import java.util.Objects;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.catalogue.table.KeyedRow;
import org.jspecify.annotations.Nullable;

/**
 * What the table of entities holds under a lasting id: a row for each member, whose value is the
 * member's id. A retired id has a row for each of its last members instead, and then perhaps one
 * that names its first successor. Before format 7 it had only that last row.
 *
 * <p>The table also has a row for each record that was removed, with the entity that it left.
 */
public final class EntityEntries {
  /** No UTF-8 text has this byte or the next, so members sort first. */
  private static final int FORMER = 0xFE;

  private static final int RETIRED = 0xFF;

  private EntityEntries() {}

  /** The row of a retired id. Without a successor it is a tombstone. */
  public static KeyedRow retired(LastingId id, @Nullable LastingId successor) {
    ByteWriter value = new ByteWriter(24);
    if (successor != null) {
      value.writeByte(RETIRED);
      LastingId.write(successor, value);
    }
    return new KeyedRow(id.key(), ByteSlice.of(value));
  }

  /** The row of a last member. These sort by hash, so the first ones are a fair sample. */
  public static KeyedRow former(LastingId id, ByteSlice record) {
    return new KeyedRow(id.key(), ByteSlice.of(formerValue(record)));
  }

  /** The same with one more byte, for an id that a revert retires. */
  public static KeyedRow withdrawn(LastingId id, ByteSlice record) {
    ByteWriter value = formerValue(record);
    value.writeByte(1);
    return new KeyedRow(id.key(), ByteSlice.of(value));
  }

  private static ByteWriter formerValue(ByteSlice record) {
    ByteWriter value = new ByteWriter(32);
    value.writeByte(FORMER);
    value.writeByte((int) record.hash());
    record.write(value);
    return value;
  }

  /** The entity that a record left when it was removed, and the issue of that publication. */
  public record Departure(ByteSlice record, LastingId entity, long issue) {
    /** No lasting id's key starts with a zero. */
    public static ByteSlice key(ByteSlice record) {
      ByteWriter key = new ByteWriter(32);
      key.writeByte(0);
      record.write(key);
      return ByteSlice.of(key);
    }

    public static boolean isKey(ByteSlice key) {
      return key.reader().readByte() == 0;
    }

    static Departure of(ByteSlice record, ByteSlice value) {
      ByteReader in = value.reader();
      in.skip(1);
      return new Departure(record, Objects.requireNonNull(LastingId.read(in)), in.readVar());
    }

    public KeyedRow row() {
      ByteWriter value = new ByteWriter(32);
      value.writeByte(RETIRED);
      LastingId.write(entity, value);
      value.writeVar(issue);
      return new KeyedRow(key(record), ByteSlice.of(value));
    }
  }

  public static boolean isMember(ByteSlice value) {
    return !value.isEmpty() && value.reader().readByte() < FORMER;
  }

  public static boolean isSuccessor(ByteSlice value) {
    return value.reader().readByte() == RETIRED;
  }

  static boolean isFormer(ByteSlice value) {
    return value.reader().readByte() == FORMER;
  }

  static ByteSlice formerMember(ByteSlice value) {
    ByteReader in = value.reader();
    in.skip(2);
    return ByteSlice.read(in);
  }

  /** Whether a last member's row is a {@link #withdrawn} one. */
  static boolean isWithdrawn(ByteSlice former) {
    ByteReader in = former.reader();
    in.skip(2);
    var _ = ByteSlice.read(in);
    return in.hasMore();
  }

  /** Reads the value of a {@link #retired} row. */
  static LastingId successor(ByteSlice value) {
    ByteReader in = value.reader();
    in.skip(1);
    return Objects.requireNonNull(LastingId.read(in));
  }
}
