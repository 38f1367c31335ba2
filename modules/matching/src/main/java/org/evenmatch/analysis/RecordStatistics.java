package org.evenmatch.analysis;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.record.Column;
import org.evenmatch.score.measure.Decimals;

/**
 * What a job can use of some records.
 *
 * @param keyless the records without any key
 * @param keylessBySource where those are
 * @param keyed for each blocking rule, the records that it gives a key
 * @param missing for each compared field, the records without a value
 * @param notNumbers for each compared field with a {@code within} level, the values it cannot read
 * @param truncated the records that lose values or keys to a limit
 * @param undated the records that lose a field because it fits no {@code date} format
 */
public record RecordStatistics(
    long records,
    long keyless,
    KeylessCounts keylessBySource,
    long[] keyed,
    long[] missing,
    long[] notNumbers,
    long truncated,
    long undated) {
  public static RecordStatistics none(JobSpec job) {
    return new Counter(job).result();
  }

  public RecordStatistics plus(RecordStatistics other) {
    return add(other, 1);
  }

  private RecordStatistics add(RecordStatistics other, int sign) {
    return new RecordStatistics(
        records + sign * other.records,
        keyless + sign * other.keyless,
        keylessBySource.add(other.keylessBySource, sign),
        sum(keyed, other.keyed, sign),
        sum(missing, other.missing, sign),
        sum(notNumbers, other.notNumbers, sign),
        truncated + sign * other.truncated,
        undated + sign * other.undated);
  }

  public RecordStatistics minus(RecordStatistics other) {
    return add(other, -1);
  }

  private static long[] sum(long[] one, long[] other, int sign) {
    return IntStream.range(0, one.length).mapToLong(i -> one[i] + sign * other[i]).toArray();
  }

  /** Counts records as they are prepared. */
  static final class Counter {
    private final boolean[] numeric;
    private final long[] keyed;
    private final long[] missing;
    private final long[] notNumbers;
    private final KeylessCounts.Counter keylessBySource = new KeylessCounts.Counter();
    private long records;
    private long keyless;
    private long truncated;
    private long undated;

    Counter(JobSpec job) {
      List<String> fields = job.model().fields();
      keyed = new long[job.blocking().size()];
      numeric = new boolean[fields.size()];
      missing = new long[fields.size()];
      notNumbers = new long[fields.size()];
      for (Comparison comparison : job.model().comparisons()) {
        for (Comparison.Level level : comparison.levels()) {
          numeric[fields.indexOf(comparison.fieldOf(level))] |=
              level.condition() instanceof Condition.Within;
        }
      }
    }

    void add(Column ids, Column[] fields, PreparedChunk prepared) {
      int rows = ids.rows();
      Keys all = prepared.keys();
      truncated += prepared.truncatedRows();
      undated += prepared.undatedRows();
      records += rows;
      for (int row = 0; row < rows; row++) {
        if (all.rowStarts()[row] == all.rowStarts()[row + 1]) {
          keyless++;
          keylessBySource.add(ids, row);
        }
      }
      for (int field = 0; field < fields.length; field++) {
        missing[field] += countMissing(fields[field]);
        notNumbers[field] += numeric[field] ? countNotNumbers(fields[field]) : 0;
      }
      for (int rule = 0; rule < keyed.length; rule++) {
        keyed[rule] += all.keyedRows()[rule];
      }
    }

    RecordStatistics result() {
      return new RecordStatistics(
          records,
          keyless,
          keylessBySource.result(),
          keyed,
          missing,
          notNumbers,
          truncated,
          undated);
    }

    private static int countMissing(Column field) {
      int count = 0;
      for (int row = 0; row < field.rows(); row++) {
        count += (field.count(row) - 1) >>> 31;
      }
      return count;
    }

    private static boolean areDigits(byte[] bytes, int size) {
      int outside = 0;
      for (int at = 0; at < size; at++) {
        outside |= (bytes[at] - '0') | ('9' - bytes[at]);
      }
      return outside >= 0;
    }

    private static int countNotNumbers(Column field) {
      if (areDigits(field.bytes(), field.byteSize())) {
        return 0;
      }
      int count = 0;
      for (int value = 0; value < field.values(); value++) {
        count += Decimals.isPlain(field.bytes(), field.start(value), field.length(value)) ? 0 : 1;
      }
      return count;
    }
  }
}
