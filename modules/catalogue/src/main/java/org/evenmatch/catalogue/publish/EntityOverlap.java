package org.evenmatch.catalogue.publish;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;

/**
 * The records that an old and a new entity share. Under one key, overlaps sort in the order in
 * which the greedy pairing takes them: most records, the older id, the first record id.
 *
 * @param shared zero for a removed record, which stands in for a new entity that never pairs
 * @param founder see {@link RecordEntry}
 * @param first the new entity's first record id
 * @param oldNumber a dense number of the old entity among the unpaired, once it has one
 * @param newNumber the same for the new entity
 */
record EntityOverlap(
    long shared,
    LastingId old,
    ByteSlice founder,
    ByteSlice first,
    int marks,
    int oldNumber,
    int newNumber) {
  /** It sorts before the new entity's other overlaps. */
  static final int BEST_OF_NEW = 1;

  /** It sorts before the old entity's other overlaps, and so leads to that entity's successor. */
  static final int BEST_OF_OLD = 2;

  /** The new entity takes the old one's id. */
  static final int PAIRED = 4;

  static EntityOverlap of(KeyedRow row) {
    ByteReader in = row.value().reader();
    long shared = ~Long.reverseBytes(in.readLong());
    long issue = Long.reverseBytes(in.readLong());
    ByteSlice founder = ByteSlice.readSortable(in);
    ByteSlice first = ByteSlice.readSortable(in);
    LastingId old =
        issue == 0
            ? LastingId.imported(ByteSlice.read(in).toString())
            : new LastingId(issue, in.readVar());
    return new EntityOverlap(
        shared, old, founder, first, in.readVarInt(), in.readVarInt(), in.readVarInt());
  }

  KeyedRow under(ByteSlice key) {
    ByteWriter value = new ByteWriter(96);
    value.writeLong(Long.reverseBytes(~shared));
    value.writeLong(Long.reverseBytes(old.issue()));
    founder.writeSortable(value);
    first.writeSortable(value);
    if (old.issue() == 0) {
      ByteSlice.of(old.toString()).write(value);
    } else {
      value.writeVar(old.serial());
    }
    value.writeVar(marks);
    value.writeVar(oldNumber);
    value.writeVar(newNumber);
    return new KeyedRow(key, ByteSlice.of(value));
  }

  boolean is(int mark) {
    return (marks & mark) != 0;
  }

  EntityOverlap marked(int mark) {
    return new EntityOverlap(shared, old, founder, first, mark, oldNumber, newNumber);
  }

  EntityOverlap numbered(long ofOld, long ofNew) {
    return new EntityOverlap(
        shared, old, founder, first, marks, Math.toIntExact(ofOld), Math.toIntExact(ofNew));
  }
}
