package org.evenmatch.analysis;

import org.evenmatch.files.FileList;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.TableLayout;

/**
 * The tables through which a job's records are found by look-ups. Each version of a record has a
 * number. A full job counts its records from 0, and each later job goes on from there.
 *
 * @param rows from a number to its {@link VersionRows row}. The row of a version that went stays.
 * @param keys from each of a live version's {@link TableKeys} to its number
 * @param nextNumber no version has had this number or a higher one
 * @param numbered the big keys of the last full job
 */
public record JobTables(LayeredTable rows, LayeredTable keys, long nextNumber, BigKeys numbered)
    implements FileList {
  /** For a page of over 8 KiB, Zstandard would first copy the tables of its dictionary. */
  public static final TableLayout ROWS =
      TableLayout.of(
              TableLayout.Keys.NUMBERS, TableLayout.Values.BYTES, TableLayout.Layering.REPLACE)
          .withPageBytes(7 << 10);

  public static final TableLayout KEYS =
      TableLayout.of(TableLayout.Keys.HASHES, TableLayout.Values.NUMBERS, TableLayout.Layering.ADD);

  public TableKeys tableKeys() {
    return new TableKeys(numbered, numbered.size());
  }
}
