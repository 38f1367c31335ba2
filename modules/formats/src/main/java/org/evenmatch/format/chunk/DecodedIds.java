package org.evenmatch.format.chunk;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.regex.Pattern;
import org.evenmatch.record.Column;

/**
 * Reports the ids that a hole leaves in a Parquet page without a checksum, where any bytes decode.
 */
public final class DecodedIds {
  /** An export may repeat a record a few times. */
  private static final int LONG_RUN = 8;

  /** The integers whose bytes are all 0x00 or all 0xFF. */
  private static final Pattern FILLED_NUMBER = Pattern.compile("([^:]*:)?(0|-1)");

  private final FileFaults faults;
  private final Queue<Long> groups = new ArrayDeque<>();
  private long rowsBefore;
  private long leftInGroup;
  private long seenInGroup;
  private String firstOfGroup = "";

  DecodedIds(FileFaults faults, long rowsBefore) {
    this.faults = faults;
    this.rowsBefore = rowsBefore;
  }

  /** Announces the next row group. */
  public void expectGroup(long rows) {
    groups.add(rows);
  }

  void check(Column ids) {
    byte[] bytes = ids.bytes();
    for (int row = 0, run = 0; row < ids.rows(); row++) {
      if (leftInGroup == 0 && !groups.isEmpty()) {
        leftInGroup = groups.remove();
        seenInGroup = 0;
        firstOfGroup = ids.text(row);
      }
      leftInGroup--;
      seenInGroup++;
      run = row > 0 && ids.compare(row, ids, row - 1) == 0 ? run + 1 : 1;
      // Zeros also stand for the first entry of a row group's dictionary.
      if ((run == 2 && FILLED_NUMBER.matcher(ids.text(row)).matches())
          || (run == LONG_RUN && seenInGroup > run && ids.text(row).equals(firstOfGroup))) {
        faults.habit(position(row), "the id " + ids.text(row) + " fills a run of rows");
      } else if (run == LONG_RUN) {
        faults.habit(position(row), "one id fills a run of rows");
      }
      boolean noText = false;
      for (int at = ids.start(row), end = at + ids.length(row); at < end; at++) {
        noText |= FileFaults.isNoText(bytes[at]);
      }
      if (noText) {
        faults.noText(position(row), ids.text(row));
      }
    }
    rowsBefore += ids.rows();
  }

  private String position(int row) {
    return "row " + (rowsBefore + row + 1);
  }
}
