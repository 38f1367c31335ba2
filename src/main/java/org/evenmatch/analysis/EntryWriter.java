package org.evenmatch.analysis;

import java.util.List;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.Keys;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.score.Decimals;
import org.evenmatch.task.TaskContext;

/** Writes records as {@link Entries}, and counts them and their unusable values. */
final class EntryWriter {
  private final TaskContext.PartitionWriter output;
  private final int buckets;
  private final boolean[] numeric;
  private final long[] missing;
  private final long[] notNumbers;
  private final ByteWriter body = new ByteWriter();
  private final ByteWriter entry = new ByteWriter();
  private long records;
  private long entries;
  private long digest;
  private long bytes;

  EntryWriter(ScoreModel model, TaskContext.PartitionWriter output, int buckets) {
    this.output = output;
    this.buckets = buckets;
    List<String> fields = model.fields();
    numeric = new boolean[fields.size()];
    missing = new long[fields.size()];
    notNumbers = new long[fields.size()];
    for (Comparison comparison : model.comparisons()) {
      numeric[fields.indexOf(comparison.field())] |=
          comparison.levels().stream()
              .anyMatch(level -> level.condition() instanceof Condition.Within);
    }
  }

  void write(Column ids, Column[] fields, Keys keys) {
    records += ids.rows();
    for (int field = 0; field < fields.length; field++) {
      missing[field] += countMissing(fields[field]);
      notNumbers[field] += numeric[field] ? countNotNumbers(fields[field]) : 0;
    }
    for (int row = 0; row < ids.rows(); row++) {
      writeRecord(ids, fields, keys, row);
    }
  }

  KeyWork.Summary summary() {
    return new KeyWork.Summary(records, entries, digest, bytes, missing, notNumbers);
  }

  private void writeRecord(Column ids, Column[] fields, Keys keys, int row) {
    int first = keys.rowStarts()[row];
    int end = keys.rowStarts()[row + 1];
    if (first == end) {
      return;
    }
    body.truncate(0);
    Entries.writeBody(ids, fields, row, body);
    long idHash = Entries.idHash(ids, row);
    for (int key = first; key < end; key++) {
      int earlier = key - first;
      entry.truncate(0);
      writeKey(keys, key);
      entry.writeVar(
          ByteWriter.varSize(earlier) + (long) earlier * Entries.KEY_BYTES + body.size());
      entry.writeVar(earlier);
      for (int other = first; other < key; other++) {
        writeKey(keys, other);
      }
      entry.write(body.array(), 0, body.size());
      output.write(Keys.range(keys.high()[key], buckets), entry.array(), 0, entry.size());
      digest += Entries.digest(keys.low()[key], idHash);
      bytes += entry.size();
    }
    entries += end - first;
  }

  private void writeKey(Keys keys, int key) {
    entry.writeLong(keys.high()[key]);
    entry.writeLong(keys.low()[key]);
  }

  private static int countMissing(Column field) {
    int count = 0;
    for (int row = 0; row < field.rows(); row++) {
      count += field.count(row) == 0 ? 1 : 0;
    }
    return count;
  }

  private static int countNotNumbers(Column field) {
    int count = 0;
    for (int value = 0; value < field.values(); value++) {
      count += Decimals.isPlain(field.bytes(), field.start(value), field.length(value)) ? 0 : 1;
    }
    return count;
  }
}
