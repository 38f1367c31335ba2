package org.evenmatch.job;

import java.util.BitSet;
import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.record.Column;

/** Finds the rows that have an ISBN, with ten digits or thirteen, and with or without hyphens. */
public final class IsbnQuery {
  private final Column wanted;

  /** Refuses a text that is not one valid ISBN. */
  public IsbnQuery(String typed) {
    wanted = normalize(Normalizer.pool(Column.of(List.of(List.of(typed)))));
    if (wanted.values() != 1) {
      throw Failure.badInput(
          "'"
              + typed
              + "' is not one ISBN: an ISBN has 10 or 13 digits, of which the last checks the others");
    }
  }

  /** The ISBNs by which each row can be found, in one spelling. */
  public static Column normalize(Column column) {
    return IdentifierScan.isbn().applyToAll(column);
  }

  /** The wanted ISBN in that spelling. */
  public String normalized() {
    return wanted.text(0);
  }

  public BitSet rowsIn(Column column) {
    Column isbns = normalize(column);
    BitSet rows = new BitSet();
    for (int row = 0; row < isbns.rows(); row++) {
      for (int value = isbns.rowStarts()[row]; value < isbns.rowStarts()[row + 1]; value++) {
        if (isbns.compare(value, wanted, 0) == 0) {
          rows.set(row);
        }
      }
    }
    return rows;
  }
}
