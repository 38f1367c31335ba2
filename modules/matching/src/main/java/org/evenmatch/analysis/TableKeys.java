package org.evenmatch.analysis;

import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.job.Keys;
import org.evenmatch.record.Column;
import org.evenmatch.table.KeyedRow;

/**
 * The 48 bits under which {@link JobTables#keys} lists the records of a blocking key or of an id. A
 * numbered big key shares them with nothing else. All other hits are only candidates.
 */
public final class TableKeys {
  /** These bits are zero only for big keys. */
  private static final long ORDINARY = 0xFF_FFFF_0000L;

  private final BigKeys.Index big;
  private final int numbered;

  /** The first so many of the big keys are the numbered ones. */
  TableKeys(BigKeys big, int numbered) {
    this.big = big.new Index();
    this.numbered = numbered;
  }

  /** The bits are reversed to spread the big keys over the table. */
  public static long ofBig(int number) {
    return KeyedRow.shorten(Long.reverse(number));
  }

  public static long ofId(Column ids, int row) {
    return ofId(IdHash.of(ids.bytes(), ids.start(row), ids.length(row)));
  }

  static long ofId(IdHash id) {
    return ordinary(id.brief());
  }

  public long of(long high, long low) {
    int number = numberOf(high, low);
    return number >= 0 ? ofBig(number) : ordinary(high);
  }

  long of(Keys keys, int key) {
    return of(keys.high()[key], keys.low()[key]);
  }

  /** -1 unless it is a numbered key. */
  int numberOf(Keys keys, int key) {
    return numberOf(keys.high()[key], keys.low()[key]);
  }

  private int numberOf(long high, long low) {
    int number = big.find(high, low);
    return number < numbered ? number : -1;
  }

  private static long ordinary(long hash) {
    return KeyedRow.shorten((hash & ORDINARY) == 0 ? hash | ORDINARY : hash);
  }
}
