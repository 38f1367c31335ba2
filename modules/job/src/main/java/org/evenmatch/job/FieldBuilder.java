package org.evenmatch.job;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.evenmatch.record.Text;

/** Builds a derived column row by row, leaving out blank values and a row's repeats. */
final class FieldBuilder {
  /** Up to this many values of a row are searched one by one. */
  private static final int SHORT_LIST = 4;

  /** Up to this many are searched by their hashes, and more through a set. */
  private static final int MIDDLE_LIST = 128;

  private final int[] rowStarts;
  private final ByteWriter bytes;
  private int[] valueStarts;
  private int row;
  private int values;

  /** The open row's first value that is not yet in {@link #hashes} or {@link #seen}. */
  private int noted;

  private long[] hashes = {};
  private Set<String> seen = Set.of();

  /** The column will have as many rows as this one, and probably no more values or bytes. */
  FieldBuilder(Column like) {
    this(like.rows(), like.values(), like.byteSize());
  }

  /** The column will have this many rows, and probably no more values or bytes than these. */
  FieldBuilder(int rows, int values, int byteSize) {
    rowStarts = new int[rows + 1];
    valueStarts = new int[values + 2];
    bytes = new ByteWriter(byteSize + byteSize / 32 + 4 * Long.BYTES);
  }

  void add(byte[] utf8, int offset, int length) {
    bytes.writeValue(utf8, offset, length);
    endValue();
  }

  void addRow(Column input, int inputRow) {
    for (int value = input.rowStarts()[inputRow];
        value < input.rowStarts()[inputRow + 1];
        value++) {
      add(input.bytes(), input.start(value), input.length(value));
    }
  }

  /** Copies and ends whole rows that have no blank or repeated values. No row may be open. */
  void addRows(Column input, int from, int to) {
    if (from == to) {
      return;
    }
    int first = input.rowStarts()[from];
    int end = input.rowStarts()[to];
    for (int i = from; i < to; i++) {
      rowStarts[++row] = input.rowStarts()[i + 1] - first + values;
    }
    valueStarts = IntArrays.grow(valueStarts, values + end - first + 1);
    int shift = bytes.size() - input.start(first);
    for (int value = first; value < end; value++) {
      valueStarts[++values] = input.start(value + 1) + shift;
    }
    bytes.write(input.bytes(), input.start(first), input.start(end) - input.start(first));
  }

  /** Where a value can be written in place, before {@link #endValue}. */
  ByteWriter bytes() {
    return bytes;
  }

  void endValue() {
    int start = valueStarts[values];
    int end = bytes.size();
    if (start == end
        || Text.isBlank(bytes.array(), start, end - start)
        || (values > rowStarts[row] && !isNew(start, end))) {
      bytes.truncate(start);
    } else {
      endNewValue();
    }
  }

  /** Ends a value that is known to be neither blank nor in its row already. */
  void endNewValue() {
    if (++values == valueStarts.length) {
      valueStarts = Arrays.copyOf(valueStarts, 2 * values);
    }
    valueStarts[values] = bytes.size();
  }

  /** Whether the open row has no value yet. */
  boolean isRowEmpty() {
    return values == rowStarts[row];
  }

  /** Adds a value that is not blank, and looks for it in the row only if it may be there. */
  void add(byte[] utf8, int offset, int length, boolean isNew) {
    bytes.writeValue(utf8, offset, length);
    if (isNew) {
      endNewValue();
    } else {
      endValue();
    }
  }

  void endRow() {
    rowStarts[++row] = values;
  }

  Column build() {
    return new Column(row, rowStarts, valueStarts, bytes.array());
  }

  private boolean isNew(int start, int end) {
    if (values - rowStarts[row] >= SHORT_LIST) {
      return isNewInLongList(start, end);
    }
    for (int value = rowStarts[row]; value < values; value++) {
      if (isAt(value, start, end)) {
        return false;
      }
    }
    return true;
  }

  private boolean isNewInLongList(int start, int end) {
    int first = rowStarts[row];
    if (hashes.length == 0) {
      hashes = new long[MIDDLE_LIST];
    }
    for (noted = Math.max(noted, first); noted < values; noted++) {
      if (noted - first < MIDDLE_LIST) {
        hashes[noted - first] =
            Groups.hash(bytes.array(), valueStarts[noted], valueStarts[noted + 1]);
      } else {
        seen = noted - first == MIDDLE_LIST ? new HashSet<>() : seen;
        seen.add(copy(valueStarts[noted], valueStarts[noted + 1]));
      }
    }
    long hash = Groups.hash(bytes.array(), start, end);
    for (int i = 0; i < Math.min(values - first, MIDDLE_LIST); i++) {
      if (hashes[i] == hash && isAt(first + i, start, end)) {
        return false;
      }
    }
    if (values - first < MIDDLE_LIST) {
      hashes[noted++ - first] = hash;
    }
    return values - first <= MIDDLE_LIST || !seen.contains(copy(start, end));
  }

  private boolean isAt(int value, int start, int end) {
    int from = valueStarts[value];
    int to = valueStarts[value + 1];
    return to - from == end - start
        && Arrays.equals(bytes.array(), from, to, bytes.array(), start, end);
  }

  private String copy(int start, int end) {
    return new String(bytes.array(), start, end - start, StandardCharsets.ISO_8859_1);
  }
}
