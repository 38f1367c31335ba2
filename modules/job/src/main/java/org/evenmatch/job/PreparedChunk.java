package org.evenmatch.job;

import java.util.BitSet;
import java.util.List;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/**
 * A chunk's rows as a job sees them: normalized, without blank or repeated values.
 *
 * <p>The keys' fields and the other fields are each derived when they are first asked for, on the
 * thread that the {@link Preparer} serves. Any such call may find that a record is bad input.
 */
public final class PreparedChunk {
  private final Preparer preparer;
  private final Column ids;
  private final ChunkFields fields;
  private @Nullable KeyMaker keyMaker;
  private @Nullable Keys keys;

  PreparedChunk(Preparer preparer, Column ids, ChunkFields fields) {
    this.preparer = preparer;
    this.ids = ids;
    this.fields = fields;
  }

  /** The compared fields, in the order of {@link ScoreModel#fields}. */
  public Column[] compared() {
    return fields.columns(preparer.comparedNodes());
  }

  /** Any field that the job blocks on or compares. */
  public Column field(String name) {
    return fields.column(preparer.graph().nodeOf(name));
  }

  /** How many {@link #keys} all rows have. A record with too many is bad input. */
  public long keyCount() {
    return keyMaker().count();
  }

  public int keyCount(int row) {
    return keyMaker().count(row);
  }

  /** The blocking keys, made on the first call. A record with too many is bad input. */
  public Keys keys() {
    if (keys == null) {
      keys = keyMaker().keys();
    }
    return keys;
  }

  /** How many rows lose values or keys because the job {@link JobSpec#truncates truncates}. */
  public int truncatedRows() {
    var _ = compared();
    var _ = keyCount();
    return fields.truncated().cardinality();
  }

  /** How many rows lose a field because none of its values fits a {@code date} format. */
  public int undatedRows() {
    var _ = compared();
    var _ = keyCount();
    BitSet dropped = fields.undated();
    if (dropped.isEmpty()) {
      return 0;
    }
    // Another step of the field may have read the date.
    List<Column> days = preparer.job().dateFields().stream().map(this::field).toList();
    return (int)
        dropped.stream().filter(row -> days.stream().anyMatch(day -> day.count(row) == 0)).count();
  }

  /** Visits a row's keys without holding them, and not in the order of {@link #keys}. */
  public void forEachKey(int row, KeyMaker.Visitor visitor) {
    keyMaker().forEach(row, visitor);
  }

  /** The values of a row's key, one for each field of its rule. */
  public List<String> keyValues(int row, int rule, int combination) {
    return keyMaker().values(row, rule, combination);
  }

  /** The text of one of a row's {@link #keys}, as text 0. */
  public Keys.Texts keyText(int row, int keyIndex) {
    Keys all = keys();
    return keyMaker().text(row, all.rules()[keyIndex], all.combinations()[keyIndex]);
  }

  /** Which of a row's values a key has from one field of its rule. */
  public int keyElement(int row, int keyIndex, int field) {
    Keys all = keys();
    return keyMaker().element(row, all.rules()[keyIndex], all.combinations()[keyIndex], field);
  }

  private KeyMaker keyMaker() {
    if (keyMaker == null) {
      keyMaker =
          new KeyMaker(
              preparer.job(), ids, fields.keyColumns(preparer.ruleNodes()), fields.truncated());
    }
    return keyMaker;
  }
}
