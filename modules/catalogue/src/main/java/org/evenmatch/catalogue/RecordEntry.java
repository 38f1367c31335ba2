package org.evenmatch.catalogue;

import java.util.Objects;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;

/**
 * What the table of records holds under a record's id.
 *
 * @param first the entity's first record id, after which the job named the entity
 * @param founder the first record id when the lasting id was issued, which orders the ids of one
 *     issue by age
 */
public record RecordEntry(LastingId entity, ByteSlice first, ByteSlice founder) {
  public static RecordEntry of(KeyedRow row) {
    return read(row.key(), row.value().reader());
  }

  public static RecordEntry read(ByteSlice id, ByteReader in) {
    LastingId entity = Objects.requireNonNull(LastingId.read(in));
    ByteSlice first = ByteSlice.readOr(id, in);
    return new RecordEntry(entity, first, ByteSlice.readOr(first, in));
  }

  public KeyedRow row(ByteSlice id) {
    ByteWriter value = new ByteWriter(64);
    LastingId.write(entity, value);
    first.writeUnless(id, value);
    founder.writeUnless(first, value);
    return new KeyedRow(id, ByteSlice.of(value));
  }
}
