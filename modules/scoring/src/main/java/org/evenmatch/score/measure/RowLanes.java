package org.evenmatch.score.measure;

import java.util.Arrays;

/**
 * A lane for each value of each row of a field, for kernels that have a bit for each lane. The
 * rows' first values lie in the order of the rows if a quarter of the rows have one, then their
 * second values likewise, and so on. A word of hits in such a <i>plane</i> is a word of a line. All
 * further values follow without gaps. Immutable.
 */
final class RowLanes {
  /** The value of a lane that is a gap. */
  static final int GAP = -1;

  final int[] valueOfLane;

  /** The row of each lane after the planes. */
  private final int[] laterRows;

  private final int planeWords;
  private final int wordsInPlanes;

  RowLanes(FieldLists field) {
    int[] starts = field.lists.starts();
    int[] ids = field.lists.members();
    planeWords = Math.ceilDiv(field.rows(), Long.SIZE);
    int[] sizes = new int[field.rows()];
    Arrays.setAll(sizes, row -> starts[field.listOfRow[row] + 1] - starts[field.listOfRow[row]]);
    int planes = 0;
    int later = field.entries();
    for (int having; (having = countAbove(sizes, planes)) >= 16 * planeWords; planes++) {
      later -= having;
    }
    wordsInPlanes = planes * planeWords;
    laterRows = new int[later];
    valueOfLane = new int[Long.SIZE * wordsInPlanes + later];
    Arrays.fill(valueOfLane, GAP);
    for (int row = 0, next = 0; row < sizes.length; row++) {
      for (int i = 0; i < sizes[row]; i++) {
        int value = ids[starts[field.listOfRow[row]] + i];
        if (i < planes) {
          valueOfLane[Long.SIZE * planeWords * i + row] = value;
        } else {
          valueOfLane[Long.SIZE * wordsInPlanes + next] = value;
          laterRows[next++] = row;
        }
      }
    }
  }

  private static int countAbove(int[] sizes, int size) {
    int count = 0;
    for (int each : sizes) {
      count += each > size ? 1 : 0;
    }
    return count;
  }

  int size() {
    return valueOfLane.length;
  }

  int row(int lane) {
    int later = lane - Long.SIZE * wordsInPlanes;
    return later >= 0 ? laterRows[later] : lane % (Long.SIZE * planeWords);
  }

  /** The lanes before the returned one all belong to rows up to this one. */
  int firstLaneAfter(int row) {
    return wordsInPlanes == 0 ? 0 : row;
  }

  /** Sets the bits of the rows of some lanes, from a word of the first plane on. */
  void addRows(long[] lanes, int from, long[] line) {
    for (int first = 0; first < wordsInPlanes; first += planeWords) {
      for (int word = from; word < planeWords; word++) {
        line[word] |= lanes[first + word];
      }
    }
    for (int word = wordsInPlanes; word < lanes.length; word++) {
      for (long rest = lanes[word]; rest != 0; rest &= rest - 1) {
        int row = laterRows[Long.SIZE * (word - wordsInPlanes) + Long.numberOfTrailingZeros(rest)];
        line[row >> 6] |= 1L << row;
      }
    }
  }

  long heapBytes() {
    return 4L * (valueOfLane.length + laterRows.length);
  }
}
