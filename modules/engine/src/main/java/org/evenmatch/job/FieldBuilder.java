package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;

/** Builds a derived column row by row, leaving out blank values and a row's repeats. */
final class FieldBuilder {
  private static final int SHORT_LIST = 8;

  private final int[] rowStarts;
  private final ByteWriter bytes;
  private int[] valueStarts;
  private @Nullable Set<String> seen;
  private int seenRow;
  private int row;
  private int values;

  /** The column will have as many rows as this one, and probably no more values or bytes. */
  FieldBuilder(Column like) {
    rowStarts = new int[like.rows() + 1];
    valueStarts = new int[like.values() + 1];
    bytes = new ByteWriter(like.byteSize() + 4 * Long.BYTES);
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

  /** Where a value can be written in place, before {@link #endValue}. */
  ByteWriter bytes() {
    return bytes;
  }

  void endValue() {
    int start = valueStarts[values];
    int length = bytes.size() - start;
    if (Text.isBlank(bytes.array(), start, length)
        || (values > rowStarts[row] && !isNew(bytes.array(), start, length))) {
      bytes.truncate(start);
      return;
    }
    if (++values == valueStarts.length) {
      valueStarts = Arrays.copyOf(valueStarts, 2 * values);
    }
    valueStarts[values] = bytes.size();
  }

  void endRow() {
    rowStarts[++row] = values;
  }

  Column build() {
    return new Column(row, rowStarts, valueStarts, bytes.array());
  }

  /** Only a long list pays for a set. */
  private boolean isNew(byte[] utf8, int offset, int length) {
    int[] starts = valueStarts;
    if (values - rowStarts[row] < SHORT_LIST) {
      for (int value = rowStarts[row]; value < values; value++) {
        if (Arrays.equals(
            bytes.array(), starts[value], starts[value + 1], utf8, offset, offset + length)) {
          return false;
        }
      }
      return true;
    }
    if (seen == null || seenRow != row) {
      seenRow = row;
      seen = new HashSet<>();
      for (int value = rowStarts[row]; value < values; value++) {
        seen.add(
            new String(
                bytes.array(),
                starts[value],
                starts[value + 1] - starts[value],
                StandardCharsets.ISO_8859_1));
      }
    }
    return seen.add(new String(utf8, offset, length, StandardCharsets.ISO_8859_1));
  }
}
