package org.evenmatch.catalogue.export;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;

/**
 * What a record that is to be merged is told.
 *
 * @param entity its entity's id, as it is written
 * @param alone whether it is known to be the only member, and so need not travel
 * @param changed when the entity last changed, or {@link #NO_TIME}
 */
record ChosenMember(ByteSlice entity, boolean alone, long changed) {
  /** For an entity that is not published, and for a format that has no such time. */
  static final long NO_TIME = 0;

  static ChosenMember read(ByteReader in) {
    return new ChosenMember(ByteSlice.read(in), in.readByte() != 0, in.readVar());
  }

  KeyedRow row(ByteSlice key) {
    ByteWriter value = new ByteWriter(entity.length() + 24);
    entity.write(value);
    value.writeByte(alone ? 1 : 0);
    value.writeVar(changed);
    return new KeyedRow(key, ByteSlice.of(value));
  }
}
