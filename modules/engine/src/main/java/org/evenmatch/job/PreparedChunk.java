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

  /** The blocking keys, made on the first call. A record with too many is bad input. */
  public Keys keys() {
    if (keys == null) {
      keys = keyMaker.keys();
    }
    return keys;
  }

  /** Which of a row's values a key has from one field of its rule. */
  public int keyElement(int row, int keyIndex, int field) {
    Keys all = keys();
    return keyMaker.element(row, all.rules()[keyIndex], all.combinations()[keyIndex], field);
  }

  /** The values of a row's key, one for each field of its rule. The index is into {@link #keys}. */
  public List<String> keyValues(int row, int keyIndex) {
    Keys all = keys();
    return keyMaker.values(row, all.rules()[keyIndex], all.combinations()[keyIndex]);
  }
}
