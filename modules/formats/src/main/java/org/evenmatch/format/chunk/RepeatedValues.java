package org.evenmatch.format.chunk;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.evenmatch.record.ColumnBuilder;
import org.jspecify.annotations.Nullable;

/** Tells whether the open row of one column has a value already. */
final class RepeatedValues {
  private static final int SHORT_LIST = 24;

  /** The row's values, once they are many. */
  private @Nullable Set<ByteBuffer> index;

  void startRow() {
    index = null;
  }

  boolean isIn(ColumnBuilder column, byte[] bytes, int start, int length) {
    int count = column.openValues();
    if (count <= SHORT_LIST) {
      return column.hasOpenValue(bytes, start, length);
    }
    if (index == null) {
      index = new HashSet<>();
    }
    for (int value = index.size(); value < count; value++) {
      index.add(column.openValue(value));
    }
    return index.contains(ByteBuffer.wrap(bytes, start, length));
  }
}
