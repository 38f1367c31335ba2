package org.evenmatch.analysis.code;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.evenmatch.score.kernel.Utf8;
import org.jspecify.annotations.Nullable;

/**
 * Finds, from a sample, the fields that mostly begin like an earlier one, as derived fields often
 * do. Such a field's n-th value leaves out the prefix that it shares with the n-th value of its
 * <em>reference</em>. If that has none, or the field is its own reference, the value before it
 * serves.
 *
 * <p>A later value of a list also leaves out the suffix that it shares with the value {@link
 * #SUFFIX_DISTANCE} before it. A long list is mostly variants of one or two texts.
 */
public final class References {
  public static final int NONE = -1;

  static final int SUFFIX_DISTANCE = 2;

  /** A reference must save so many bytes in the mean record. */
  private static final int LEAST_GAIN = 6;

  /** A field tries only so many of the long fields before it. */
  private static final int MOST_TRIED = 32;

  private static final int ROW_STEP = 4;

  /** By field and reference, the bytes that it would have saved. */
  private final Map<Long, Long> gains = new TreeMap<>();

  private long records;

  /** The bytes that a value of a row can leave out. */
  static int shared(Column field, @Nullable Column reference, int row, int value) {
    int index = value - field.rowStarts()[row];
    if (reference != null && index < reference.count(row)) {
      return commonPrefix(field, value, reference, reference.rowStarts()[row] + index);
    }
    return index == 0 ? 0 : commonPrefix(field, value, field, value - 1);
  }

  /** The bytes at the end of a later value that it can leave out beside a prefix. */
  static int sharedSuffix(Column field, int value, int prefix) {
    int other = value - SUFFIX_DISTANCE;
    return Utf8.commonSuffix(
        field.bytes(),
        field.start(value + 1),
        field.bytes(),
        field.start(other + 1),
        Math.min(field.length(value) - prefix, field.length(other)));
  }

  private static int commonPrefix(Column field, int value, Column source, int other) {
    int differs =
        Arrays.mismatch(
            field.bytes(),
            field.start(value),
            field.start(value + 1),
            source.bytes(),
            source.start(other),
            source.start(other + 1));
    return differs < 0 ? field.length(value) : differs;
  }

  /** A field's reference, or null if it is its own. */
  public static @Nullable Column of(Column[] fields, int field, int reference) {
    return reference == field ? null : fields[reference];
  }

  public void add(Column[] fields, int rows) {
    records += Math.ceilDiv(rows, ROW_STEP);
    int[] candidates =
        IntStream.range(0, fields.length)
            .filter(field -> fields[field].byteSize() >= LEAST_GAIN * rows)
            .toArray();
    for (int at = 0; at < candidates.length; at++) {
      for (int earlier = Math.max(0, at - MOST_TRIED); earlier <= at; earlier++) {
        int field = candidates[at];
        int reference = candidates[earlier];
        gains.merge(
            (long) field << Integer.SIZE | reference,
            gain(fields[field], of(fields, field, reference)),
            Long::sum);
      }
    }
  }

  private static long gain(Column field, @Nullable Column reference) {
    long gain = 0;
    for (int row = 0; row < field.rows(); row += ROW_STEP) {
      for (int value = field.rowStarts()[row]; value < field.rowStarts()[row + 1]; value++) {
        int prefix = shared(field, reference, row, value);
        gain += prefix;
        if (value - field.rowStarts()[row] >= SUFFIX_DISTANCE) {
          gain += sharedSuffix(field, value, prefix) - 1;
        }
      }
    }
    return gain;
  }

  /** For each of so many fields, its reference or {@link #NONE}. */
  public int[] choose(int fields) {
    int[] references = new int[fields];
    long[] best = new long[fields];
    Arrays.fill(references, NONE);
    Arrays.fill(best, LEAST_GAIN * records);
    gains.forEach(
        (pair, gain) -> {
          int field = (int) (pair >>> Integer.SIZE);
          if (gain > best[field]) {
            best[field] = gain;
            references[field] = pair.intValue();
          }
        });
    return references;
  }

  public byte[] pack() {
    ByteWriter out = new ByteWriter();
    out.writeVar(records);
    gains.forEach(
        (pair, gain) -> {
          if (gain > records) {
            out.writeVar(pair);
            out.writeVar(gain);
          }
        });
    return out.toArray();
  }

  public void addPacked(byte[] packed) {
    ByteReader in = new ByteReader(packed);
    records += in.readVar();
    while (in.hasMore()) {
      gains.merge(in.readVar(), in.readVar(), Long::sum);
    }
  }
}
