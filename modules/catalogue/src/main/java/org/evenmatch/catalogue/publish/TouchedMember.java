package org.evenmatch.catalogue.publish;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.RecordEntry;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.jspecify.annotations.Nullable;

/**
 * A record of a touched entity, on its way to its new entity. Members of one old entity sort
 * together.
 *
 * @param removed whether it has no new entity. It then travels alone, under its own id.
 * @param published null for a new record
 * @param formerId its id in the latest publication, if a renaming made that another
 */
record TouchedMember(
    ByteSlice id, boolean removed, @Nullable RecordEntry published, @Nullable ByteSlice formerId) {

  static TouchedMember of(KeyedRow row) {
    ByteReader in = row.value().reader();
    LastingId entity = LastingId.read(in);
    ByteSlice id = ByteSlice.readOr(row.key(), in);
    if (entity == null) {
      return new TouchedMember(id, false, null, readFormerId(in));
    }
    ByteSlice first = ByteSlice.readOr(row.key(), in);
    RecordEntry published = new RecordEntry(entity, first, ByteSlice.readOr(first, in));
    return new TouchedMember(id, in.readByte() != 0, published, readFormerId(in));
  }

  private static @Nullable ByteSlice readFormerId(ByteReader in) {
    return in.hasMore() ? ByteSlice.read(in) : null;
  }

  KeyedRow row(ByteSlice newFirst) {
    ByteWriter value = new ByteWriter(64);
    LastingId.write(published == null ? null : published.entity(), value);
    id.writeUnless(newFirst, value);
    if (published != null) {
      published.first().writeUnless(newFirst, value);
      published.founder().writeUnless(published.first(), value);
      value.writeByte(removed ? 1 : 0);
    }
    if (formerId != null) {
      formerId.write(value);
    }
    return new KeyedRow(newFirst, ByteSlice.of(value));
  }
}
