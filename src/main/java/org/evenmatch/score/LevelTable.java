package org.evenmatch.score;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * One comparison's digits for each group of left rows against each right row. It starts at "else"
 * and "missing", and hits lower it. Digits are held multiplied by their unit in the byte plane.
 */
final class LevelTable {
  private static final VectorSpecies<Byte> BYTES = Planes.BYTES;
  private static final Postings NOTHING = new Postings(new int[0], new int[0]);

  /** Rows are padded with zeros to whole vectors. */
  private byte[] cells = new byte[0];

  private int stride;
  private int unit;
  private int levels;
  private Postings leftGroups = NOTHING;
  private Postings rightRows = NOTHING;

  void reset(FieldValues left, FieldValues right, int levels, int unit) {
    this.levels = levels;
    this.unit = unit;
    leftGroups = left.groupsByValue();
    rightRows = right.rowsByValue();
    int columns = right.rows();
    stride = BYTES.loopBound(columns + BYTES.length() - 1);
    int size = Math.max(2, left.groupCount()) * stride;
    if (cells.length < size) {
      cells = new byte[size];
    }
    byte missing = (byte) ((levels + 1) * unit);
    Arrays.fill(cells, 0, 2 * stride, (byte) 0);
    Arrays.fill(cells, 0, columns, missing);
    for (int column = 0; column < columns; column++) {
      boolean absent = right.groups()[column] == FieldValues.MISSING;
      cells[stride + column] = absent ? missing : (byte) (levels * unit);
    }
    for (int group = 2; group < left.groupCount(); group++) {
      System.arraycopy(cells, stride, cells, group * stride, stride);
    }
  }

  /** Notes that a level holds between two values. {@link Measure#NONE} changes nothing. */
  void add(int leftValue, int rightValue, int level) {
    int digit = Math.min(level, levels) * unit;
    int[] rows = rightRows.members();
    int from = rightRows.starts()[rightValue];
    int to = rightRows.starts()[rightValue + 1];
    int g = leftGroups.starts()[leftValue];
    do {
      int base = leftGroups.members()[g] * stride;
      int r = from;
      do {
        int cell = base + rows[r];
        cells[cell] = (byte) Math.min(cells[cell] & 0xFF, digit);
      } while (++r < to);
    } while (++g < leftGroups.starts()[leftValue + 1]);
  }

  /** Adds each left row's digits to its row of a plane. */
  void addTo(byte[] plane, int[] groups, int columns) {
    for (int row = 0; row < groups.length; row++) {
      addRow(groups[row] * stride, plane, row * columns);
    }
  }

  private void addRow(int from, byte[] plane, int to) {
    for (int i = 0; i < stride; i += BYTES.length()) {
      ByteVector.fromArray(BYTES, cells, from + i)
          .add(ByteVector.fromArray(BYTES, plane, to + i))
          .intoArray(plane, to + i);
    }
  }
}
