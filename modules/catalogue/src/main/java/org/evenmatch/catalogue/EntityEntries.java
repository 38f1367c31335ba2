package org.evenmatch.catalogue;

import java.util.Objects;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.catalogue.table.KeyedRow;
import org.jspecify.annotations.Nullable;

/**
 * What the table of entities holds under a lasting id: a row for each member, whose value is the
 * member's id, or else one row that names a retired id's successor.
 */
public final class EntityEntries {
  /** No UTF-8 text has this byte, so a successor sorts after all members. */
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

  public static boolean isMember(ByteSlice value) {
    return !value.isEmpty() && value.reader().readByte() != RETIRED;
  }

  /** Reads a value that is neither a member nor a tombstone. */
  static LastingId successor(ByteSlice value) {
    ByteReader in = value.reader();
    in.skip(1);
    return Objects.requireNonNull(LastingId.read(in));
  }
}
