package org.evenmatch.catalogue.export;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.catalogue.table.KeyedRow;

/**
 * What a record that is to be merged is told.
 *
 * @param entity its entity's id, as it is written
 * @param alone whether it is known to be the only member, and so need not travel
 */
record ChosenMember(ByteSlice entity, boolean alone) {
  static ChosenMember read(ByteReader in) {
    return new ChosenMember(ByteSlice.read(in), in.readByte() != 0);
  }

  KeyedRow row(ByteSlice key) {
    ByteWriter value = new ByteWriter(entity.length() + 16);
    entity.write(value);
    value.writeByte(alone ? 1 : 0);
    return new KeyedRow(key, ByteSlice.of(value));
  }
}
