package org.evenmatch.analysis;

import java.util.Arrays;
import org.evenmatch.analysis.code.KeyCodec;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;

/**
 * The beginnings of compared fields that a key spells out. Every entry has its record's first key,
 * so its body can leave those out. An instance is a cursor.
 */
final class KeyPrefixes {
  /** For each field of each rule, the compared field that it begins, or -1. */
  private final int[][] begun;

  private final int[] starts;
  private final int[] lengths;
  private byte[] text = {};

  KeyPrefixes(JobSpec job) {
    Preparer preparer = new Preparer(job);
    begun = new int[job.blocking().size()][];
    for (int rule = 0; rule < begun.length; rule++) {
      begun[rule] =
          job.blocking().get(rule).stream().mapToInt(preparer::comparedWithPrefix).toArray();
    }
    starts = new int[job.model().fields().size()];
    lengths = new int[starts.length];
  }

  /** Whether any key of the job begins a compared field. */
  boolean arePossible() {
    return Arrays.stream(begun).flatMapToInt(Arrays::stream).anyMatch(field -> field >= 0);
  }

  /** Takes the prefixes in a key's text, which must be {@link KeyCodec#isCodable}. */
  void read(byte[] keyText, int from) {
    text = keyText;
    Arrays.fill(lengths, 0);
    int at = from + 1;
    for (int field : begun[keyText[from]]) {
      if (field >= 0) {
        starts[field] = at + 1;
        lengths[field] = keyText[at];
      }
      at += 1 + keyText[at];
    }
  }

  /** Takes those of a row's key, and returns their bytes. It takes none if one is of a list. */
  int read(Keys keys, int key, Column[] fields, int row) {
    int number = keys.textNumbers()[key];
    if (!KeyCodec.isCodable(keys.texts(), number)) {
      return 0;
    }
    read(keys.texts().bytes(), keys.texts().starts()[number]);
    int bytes = 0;
    for (int field : begun[keys.rules()[key]]) {
      if (field >= 0) {
        if (fields[field].count(row) != 1 || !begins(fields[field], row, field)) {
          return 0;
        }
        bytes += lengths[field];
      }
    }
    return bytes;
  }

  /** A truncated field lacks the values of its late keys. */
  private boolean begins(Column column, int row, int field) {
    int value = column.rowStarts()[row];
    int start = column.start(value);
    int length = lengths[field];
    return column.length(value) >= length
        && Arrays.equals(
            column.bytes(), start, start + length, text, starts[field], starts[field] + length);
  }

  byte[] text() {
    return text;
  }

  int start(int field) {
    return starts[field];
  }

  int length(int field) {
    return lengths[field];
  }
}
