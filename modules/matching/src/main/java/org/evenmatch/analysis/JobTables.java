package org.evenmatch.analysis;

import org.evenmatch.files.FileList;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.TableLayout;
import org.jspecify.annotations.Nullable;

/**
 * The tables through which a job's records are found by look-ups. Each version of a record has a
 * number. A full job counts its records from 0, and each later job goes on from there.
 *
 * @param rows from a number to its {@link VersionRows row}. The row of a version that went stays.
 * @param code that of the stored rows, or null if their pages are compressed instead
 * @param keys from each of a live version's {@link TableKeys} to its number
 * @param nextNumber no version has had this number or a higher one
 * @param numbered the big keys of the last full job
 */
public record JobTables(
    LayeredTable rows, @Nullable RowCode code, LayeredTable keys, long nextNumber, BigKeys numbered)
    implements FileList {
  /** For a page of over 8 KiB, Zstandard would first copy the tables of its dictionary. */
  public static final TableLayout ROWS =
      TableLayout.of(
              TableLayout.Keys.NUMBERS, TableLayout.Values.BYTES, TableLayout.Layering.REPLACE)
          .withPageBytes(7 << 10);

  public static final TableLayout KEYS =
      TableLayout.of(TableLayout.Keys.HASHES, TableLayout.Values.NUMBERS, TableLayout.Layering.ADD);

  private static final TableLayout CODED_ROWS =
      TableLayout.of(
          TableLayout.Keys.NUMBERS, TableLayout.Values.CODED, TableLayout.Layering.REPLACE);

  /** Tables without any version. */
  public static JobTables empty(TableLayout rows) {
    return new JobTables(LayeredTable.empty(rows), null, LayeredTable.empty(KEYS), 0, BigKeys.NONE);
  }

  static JobTables empty(RowCode code) {
    return new JobTables(
        LayeredTable.empty(CODED_ROWS), code, LayeredTable.empty(KEYS), 0, BigKeys.NONE);
  }

  /** The {@link VersionRows rows} of versions whose numbers ascend. */
  public RowCursor rowsOf(FileSource files, long... numbers) {
    return decoded(files, rows.probe(files, numbers));
  }

  /** The same for rows that have been read from {@link #rows}. */
  RowCursor decoded(FileSource files, RowCursor stored) {
    RowCode used = code;
    return used == null
        ? stored
        : new RowCursor() {
          @Override
          protected @Nullable KeyedRow fetch() {
            KeyedRow row = stored.take();
            return row == null ? null : row.with(used.decode(files, row.value()));
          }
        };
  }

  public TableKeys tableKeys() {
    return new TableKeys(numbered, numbered.size());
  }
}
