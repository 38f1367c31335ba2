package org.evenmatch.record;

import java.util.BitSet;
import java.util.Map;

/**
 * A bounded run of records.
 *
 * @param ids exactly one value a row, so a row's number is also its value's
 * @param fields the named fields, without blank or repeated values
 * @param deletions the rows that remove their id instead of adding a record
 */
public record RecordChunk(Column ids, Map<String, Column> fields, BitSet deletions) {
  public static final int MAX_ROWS = 32_768;

  /** A chunk ends with the record that takes it past this many bytes. */
  public static final int TARGET_BYTES = 6 << 20;

  public int rows() {
    return ids.rows();
  }

  /** The named field, missing in every row if these records do not have it. */
  public Column field(String name) {
    Column column = fields.get(name);
    return column == null ? Column.missing(rows()) : column;
  }
}
