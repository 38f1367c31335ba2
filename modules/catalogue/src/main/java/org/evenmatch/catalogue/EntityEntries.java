package org.evenmatch.catalogue;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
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

  /**
   * The row of a last member. These sort by hash, so the first ones are a fair sample.
   *
   * @param issue that of the publication in which the record had this id. Zero does as well until
   *     the first {@link RenamedIds renaming}.
   */
  public static KeyedRow former(LastingId id, ByteSlice record, long issue) {
    ByteWriter value = formerValue(record);
    if (issue > 0) {
      value.writeByte(0);
      value.writeVar(issue);
    }
    return new KeyedRow(id.key(), ByteSlice.of(value));
  }

  /** The same for an id that a revert retires, with the record's id in the publication before. */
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

  /** Gives the members of some entities, each entity's together. */
  public static void forEachMember(
      FileSource files,
      LayeredTable entities,
      Collection<LastingId> ids,
      BiConsumer<LastingId, ByteSlice> members) {
    Map<ByteSlice, LastingId> wanted = new HashMap<>();
    ids.forEach(id -> wanted.put(id.key(), id));
    entities
        .probe(files, wanted.keySet().stream().mapToLong(ByteSlice::hash).sorted().toArray())
        .forEach(
            row -> {
              LastingId id = wanted.get(row.key());
              if (id != null && isMember(row.value())) {
                members.accept(id, row.value());
              }
            });
  }

  public static boolean isSuccessor(ByteSlice value) {
    return value.reader().readByte() == RETIRED;
  }

  public static boolean isFormer(ByteSlice value) {
    return value.reader().readByte() == FORMER;
  }

  /** What a {@link #former} or {@link #withdrawn} row of a retired id says. */
  public record Former(ByteSlice record, long issue, boolean withdrawn) {
    public static Former of(LastingId id, ByteSlice value) {
      ByteReader in = value.reader();
      in.skip(2);
      ByteSlice record = ByteSlice.read(in);
      if (!in.hasMore()) {
        return new Former(record, 0, false);
      }
      return in.readByte() == 0
          ? new Former(record, in.readVar(), false)
          : new Former(record, id.issue(), true);
    }
  }

  /** Reads the value of a {@link #retired} row. */
  static LastingId successor(ByteSlice value) {
    ByteReader in = value.reader();
    in.skip(1);
    return Objects.requireNonNull(LastingId.read(in));
  }
}
