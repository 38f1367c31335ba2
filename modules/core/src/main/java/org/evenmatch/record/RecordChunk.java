package org.evenmatch.record;

import java.util.BitSet;
import java.util.Map;

/**
 * A bounded run of records.
 *
 * @param ids exactly one value a row, so a row's number is also its value's
 * @param fields the named fields, without blank or repeated values
 * @param deletions the rows that remove their id instead of adding a record
 * @param originals a reader of stored records fills these only if it is asked for {@link
 *     FieldNames#ORIGINAL}
 */
public record RecordChunk(
    Column ids, Map<String, Column> fields, BitSet deletions, Originals originals) {
  public static final int MAX_ROWS = 32_768;

  /** A chunk ends with the record that takes it past this many bytes. */
  public static final int TARGET_BYTES = 6 << 20;

  /** It also ends once its compressed originals take this much, which usual records never reach. */
  public static final int ORIGINAL_BYTES = 12 << 20;

  /** Records without originals. */
  public RecordChunk(Column ids, Map<String, Column> fields, BitSet deletions) {
    this(ids, fields, deletions, Originals.NONE);
  }

  public RecordChunk with(Originals others) {
    return new RecordChunk(ids, fields, deletions, others);
  }

  public int rows() {
    return ids.rows();
  }

  /** The named field, missing in every row if these records do not have it. */
  public Column field(String name) {
    Column column = fields.get(name);
    return column == null ? Column.missing(rows()) : column;
  }
}
