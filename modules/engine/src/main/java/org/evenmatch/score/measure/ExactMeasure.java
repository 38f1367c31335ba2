package org.evenmatch.score.measure;

import java.util.Arrays;
import org.evenmatch.base.Waits;
import org.evenmatch.record.Column;

/** Equality, as a hash join. */
record ExactMeasure(int firstLevel) implements Measure<Dictionary> {
  @Override
  public int level(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo) {
    return Arrays.equals(a, aFrom, aTo, b, bFrom, bTo) ? firstLevel : NONE;
  }

  /** The level of two rows' lists, in linear time. */
  int level(Column column, int leftRow, int rightRow) {
    Waits.checkInterrupt();
    int[] rowStarts = column.rowStarts();
    int shorter = column.count(leftRow) <= column.count(rightRow) ? leftRow : rightRow;
    int longer = shorter == leftRow ? rightRow : leftRow;
    Dictionary values = new Dictionary(column.count(shorter));
    for (int value = rowStarts[shorter]; value < rowStarts[shorter + 1]; value++) {
      values.add(column.bytes(), column.start(value), column.start(value + 1));
    }
    for (int value = rowStarts[longer]; value < rowStarts[longer + 1]; value++) {
      if (values.find(column.bytes(), column.start(value), column.start(value + 1)) >= 0) {
        return firstLevel;
      }
    }
    return NONE;
  }

  @Override
  public Dictionary index(Dictionary values) {
    return values;
  }

  @Override
  public long heapBytes(Dictionary index) {
    return 0;
  }

  @Override
  public void join(Dictionary left, Dictionary right, HitSink hits) {
    for (int value = 0; value < left.size(); value++) {
      int equal = right.find(left, value);
      if (equal >= 0) {
        hits.add(value, equal, firstLevel);
      }
    }
  }

  @Override
  public double cost(double length) {
    return 0;
  }
}
