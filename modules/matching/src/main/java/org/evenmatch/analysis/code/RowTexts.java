package org.evenmatch.analysis.code;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/**
 * Turns columns into one text for each row. It works a column at a time, which reads memory in
 * order and makes the branches easy to predict. {@link RowTextReader} is the way back.
 *
 * <pre>
 * text  := field*
 * field := 0 | value+
 * value := head shared? suffix? byte*    head = 2 * (bytes + 1) + (1 if another value follows)
 * </pre>
 *
 * Only a field with one of the {@link References} has {@code shared}: the length of a prefix that
 * it leaves out. Its later values also have the length of a {@code suffix} that they leave out.
 */
public final class RowTexts {
  /** A value up to this length is copied as two words, whatever follows it. */
  public static final int SHORT = 2 * Long.BYTES;

  private static final int MOST_HEAD_BYTES = 15;
  private static final int SPARE = Math.max(SHORT, PairCode.PADDING) + Long.BYTES;

  private byte[] texts = {};
  private int[] starts = {};
  private int[] ends = {};
  private int[] weights = {};
  private int first;

  /** Makes the texts of the rows {@code from} up to {@code to}. */
  public RowTexts take(Column[] fields, int[] references, int from, int to) {
    first = from;
    int rows = to - from;
    starts = IntArrays.grow(starts, rows, 0);
    ends = IntArrays.grow(ends, rows, 0);
    weights = IntArrays.grow(weights, rows, 0);
    Arrays.fill(weights, 0, rows, fields.length);
    Arrays.fill(ends, 0, rows, 0);
    for (Column field : fields) {
      measure(field, rows);
    }
    long size = 0;
    for (int row = 0; row < rows; row++) {
      starts[row] = (int) size;
      size += weights[row] + (long) MOST_HEAD_BYTES * ends[row] + SPARE;
      weights[row] += ends[row];
      ends[row] = starts[row];
    }
    if (texts.length < size) {
      texts = new byte[Math.toIntExact(size + size / 8)];
    }
    for (int field = 0; field < fields.length; field++) {
      if (references[field] == References.NONE) {
        addPlain(fields[field], rows);
      } else {
        addShortened(fields[field], References.of(fields, field, references[field]), rows);
      }
    }
    return this;
  }

  /** Holds the texts, each followed by spare bytes. */
  public byte[] array() {
    return texts;
  }

  public int start(int row) {
    return starts[row - first];
  }

  public int end(int row) {
    return ends[row - first];
  }

  /** The bytes of a row's values, and one for each value and field. */
  public int weight(int row) {
    return weights[row - first];
  }

  /** Adds each row's bytes to its weight, and for now its values to its end. */
  private void measure(Column field, int rows) {
    int[] rowStarts = field.rowStarts();
    int[] valueStarts = field.valueStarts();
    int[] bytes = weights;
    int[] values = ends;
    int value = rowStarts[first];
    int start = valueStarts[value];
    for (int row = 0; row < rows; row++) {
      int nextValue = rowStarts[first + row + 1];
      int nextStart = valueStarts[nextValue];
      values[row] += nextValue - value;
      bytes[row] += nextStart - start;
      value = nextValue;
      start = nextStart;
    }
  }

  private void addPlain(Column field, int rows) {
    int[] rowStarts = field.rowStarts();
    int[] valueStarts = field.valueStarts();
    byte[] source = field.bytes();
    byte[] target = texts;
    int[] cursors = ends;
    int value = rowStarts[first];
    for (int row = 0; row < rows; row++) {
      int end = rowStarts[first + row + 1];
      int at = cursors[row];
      int start = valueStarts[value];
      int size = valueStarts[end] - start;
      // No value and one short value take the same branch.
      if (((SHORT - size) | (value + 1 - end) | (source.length - SHORT - start)) >= 0) {
        target[at] = (byte) (2 * (size + end - value));
        copyShort(source, start, target, at + 1);
        cursors[row] = at + 1 + size;
        value = end;
        continue;
      }
      if (value == end) {
        target[at++] = 0;
      }
      while (value < end) {
        int from = valueStarts[value++];
        int length = valueStarts[value] - from;
        at = putVar(target, at, head(length, value, end));
        copy(source, from, target, at, length);
        at += length;
      }
      cursors[row] = at;
    }
  }

  private void addShortened(Column field, @Nullable Column reference, int rows) {
    int[] rowStarts = field.rowStarts();
    byte[] target = texts;
    for (int row = 0; row < rows; row++) {
      int end = rowStarts[first + row + 1];
      int at = ends[row];
      if (rowStarts[first + row] == end) {
        target[at++] = 0;
      }
      for (int value = rowStarts[first + row]; value < end; value++) {
        int shared = References.shared(field, reference, first + row, value);
        boolean isLater = value - rowStarts[first + row] >= References.SUFFIX_DISTANCE;
        int suffix = isLater ? References.sharedSuffix(field, value, shared) : 0;
        int length = field.length(value) - shared - suffix;
        at = putVar(target, putVar(target, at, head(length, value + 1, end)), shared);
        at = isLater ? putVar(target, at, suffix) : at;
        copy(field.bytes(), field.start(value) + shared, target, at, length);
        at += length;
      }
      ends[row] = at;
    }
  }

  private static int head(int length, int nextValue, int end) {
    return 2 * (length + 1) + ((nextValue - end) >>> 31);
  }

  private static int putVar(byte[] target, int start, int value) {
    int at = start;
    int rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      target[at++] = (byte) (rest | 0x80);
    }
    target[at] = (byte) rest;
    return at + 1;
  }

  /** The target must have room for {@link #SHORT} bytes. */
  public static void copy(byte[] source, int from, byte[] target, int at, int length) {
    if (length <= SHORT && from <= source.length - SHORT) {
      copyShort(source, from, target, at);
    } else {
      System.arraycopy(source, from, target, at, length);
    }
  }

  /** Copies {@link #SHORT} bytes. */
  static void copyShort(byte[] source, int from, byte[] target, int at) {
    ByteWriter.setLong(target, at, ByteReader.longAt(source, from));
    ByteWriter.setLong(target, at + Long.BYTES, ByteReader.longAt(source, from + Long.BYTES));
  }
}
