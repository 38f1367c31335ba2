package org.evenmatch.format.chunk;

import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.jspecify.annotations.Nullable;

/** Gives back the leading zeros that a spreadsheet has taken from ids. */
public final class PaddedIds {
  public static final int MOST_DIGITS = 64;

  private PaddedIds() {}

  /** Fills each id that is only digits behind its source's name up to so many. */
  public static Column of(Column ids, @Nullable String source, int digits) {
    if (digits == 0) {
      return ids;
    }
    int start = source == null ? 0 : source.length() + 1;
    ColumnBuilder padded = new ColumnBuilder(ids);
    for (int row = 0; row < ids.rows(); row++) {
      String id = ids.text(row);
      String own = id.substring(start);
      int zeros = own.chars().allMatch(c -> c >= '0' && c <= '9') ? digits - own.length() : 0;
      padded.add(id.substring(0, start) + "0".repeat(Math.max(0, zeros)) + own);
      padded.endRow();
    }
    return padded.build();
  }
}
