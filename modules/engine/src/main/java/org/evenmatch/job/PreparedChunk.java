package org.evenmatch.job;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/** A chunk's rows as a job sees them: normalized, without blank or repeated values. */
public final class PreparedChunk {
  private final List<String> compared;
  private final Map<String, Column> fields;
  private final KeyMaker keyMaker;
  private @Nullable Keys keys;

  PreparedChunk(JobSpec job, List<String> compared, Column ids, Map<String, Column> fields) {
    this.compared = compared;
    this.fields = fields;
    this.keyMaker =
        new KeyMaker(
            job.keyHash(),
            ids,
            job.blocking().stream()
                .map(rule -> rule.stream().map(fields::get).toArray(Column[]::new))
                .toArray(Column[][]::new));
  }

  /** The compared fields, in the order of {@link ScoreModel#fields}. */
  public Column[] compared() {
    return compared.stream().map(this::field).toArray(Column[]::new);
  }

  /** Any field that the job blocks on or compares. */
  public Column field(String name) {
    return Objects.requireNonNull(fields.get(name), name);
  }

  /** How many {@link #keys} all rows have. A record with too many is bad input. */
  public long keyCount() {
    return keyMaker.count();
  }

  public int keyCount(int row) {
    return keyMaker.count(row);
  }

  /** The blocking keys, made on the first call. A record with too many is bad input. */
  public Keys keys() {
    if (keys == null) {
      keys = keyMaker.keys();
    }
    return keys;
  }

  /** Visits a row's keys without holding them, and not in the order of {@link #keys}. */
  public void forEachKey(int row, KeyMaker.Visitor visitor) {
    keyMaker.forEach(row, visitor);
  }

  /** The values of a row's key, one for each field of its rule. */
  public List<String> keyValues(int row, int rule, int combination) {
    return keyMaker.values(row, rule, combination);
  }

  /** The text of one of a row's {@link #keys}, as text 0. */
  public Keys.Texts keyText(int row, int keyIndex) {
    Keys all = keys();
    return keyMaker.text(row, all.rules()[keyIndex], all.combinations()[keyIndex]);
  }

  /** Which of a row's values a key has from one field of its rule. */
  public int keyElement(int row, int keyIndex, int field) {
    Keys all = keys();
    return keyMaker.element(row, all.rules()[keyIndex], all.combinations()[keyIndex], field);
  }
}
