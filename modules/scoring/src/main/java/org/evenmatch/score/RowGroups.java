package org.evenmatch.score;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import org.evenmatch.score.kernel.Utf8;
import org.evenmatch.score.measure.Dictionary;
import org.evenmatch.score.measure.FieldValues;
import org.evenmatch.score.measure.Postings;

/**
 * A strip's rows, grouped for one comparison. The rows of a group have the same values in all
 * fields that it tests, and so the same level with any other row. Immutable.
 *
 * @param ofRow each row's group
 * @param rows the rows of each group
 * @param byValue for each tested field, the groups that have each value
 * @param changes the rows that are in another group than the row before
 * @param presenceChanges those of them where one of the two rows lacks the field
 */
record RowGroups(
    int count,
    int[] ofRow,
    Positions rows,
    Postings[] byValue,
    BitSet changes,
    BitSet presenceChanges) {
  /** The group of the rows that lack the comparison's own field. */
  static final int MISSING = 0;

  /** Takes the tested fields, the comparison's own first. */
  static RowGroups of(FieldValues[] fields) {
    int[] ofRow = number(fields[0]);
    for (int field = 1; field < fields.length; field++) {
      divide(ofRow, fields[field]);
    }
    int[] firstRows = orderByLength(ofRow, fields[0]);
    BitSet changes = new BitSet(ofRow.length);
    BitSet presenceChanges = new BitSet(ofRow.length);
    for (int row = 1; row < ofRow.length; row++) {
      if (ofRow[row] != ofRow[row - 1]) {
        changes.set(row);
        if (ofRow[row] == MISSING || ofRow[row - 1] == MISSING) {
          presenceChanges.set(row);
        }
      }
    }
    Postings[] byValue = new Postings[fields.length];
    Arrays.setAll(byValue, field -> byValue(fields[field], firstRows));
    int count = firstRows.length;
    return new RowGroups(
        count, ofRow, Positions.of(count, ofRow), byValue, changes, presenceChanges);
  }

  /** Groups are numbered in the order of their first rows. */
  private static int[] number(FieldValues own) {
    int[] ofRow = new int[own.rows()];
    int[] ofKey = new int[own.keyCount()];
    int count = 0;
    for (int row = 0; row < ofRow.length; row++) {
      int key = own.key(row);
      if (own.count(row) > 0 && ofKey[key] == MISSING) {
        ofKey[key] = ++count;
      }
      ofRow[row] = ofKey[key];
    }
    return ofRow;
  }

  private static void divide(int[] ofRow, FieldValues other) {
    Long2IntOpenHashMap parts = new Long2IntOpenHashMap();
    for (int row = 0; row < ofRow.length; row++) {
      if (ofRow[row] != MISSING) {
        long key = (long) ofRow[row] << Integer.SIZE | other.key(row);
        parts.putIfAbsent(key, parts.size() + 1);
        ofRow[row] = parts.get(key);
      }
    }
  }

  /**
   * Renumbers the groups by the length of their first value, and returns each one's first row. The
   * text kernels go in that order, so a {@link LevelTable} can take their hits by the word.
   */
  private static int[] orderByLength(int[] ofRow, FieldValues own) {
    Dictionary values = own.values();
    long[] sorted = new long[ofRow.length];
    int count = 0;
    for (int row = 0; row < ofRow.length; row++) {
      if (ofRow[row] > count) {
        int value = own.ids()[own.starts()[row]];
        long length = Utf8.count(values.bytes(), values.start(value), values.end(value));
        sorted[count++] = length << Integer.SIZE | row;
      }
    }
    Arrays.sort(sorted, 0, count);
    int[] firstRows = new int[count + 1];
    int[] numbers = new int[count + 1];
    for (int group = 1; group <= count; group++) {
      firstRows[group] = (int) sorted[group - 1];
      numbers[ofRow[firstRows[group]]] = group;
    }
    Arrays.setAll(ofRow, row -> numbers[ofRow[row]]);
    return firstRows;
  }

  private static Postings byValue(FieldValues field, int[] firstRows) {
    int[] values = new int[field.ids().length];
    int[] groups = new int[values.length];
    int size = 0;
    for (int group = MISSING + 1; group < firstRows.length; group++) {
      int row = firstRows[group];
      for (int at = field.starts()[row]; at < field.starts()[row + 1]; at++) {
        values[size] = field.ids()[at];
        groups[size++] = group;
      }
    }
    return Postings.of(field.values().size(), values, groups, size);
  }

  long heapBytes() {
    return 5L * ofRow.length
        + rows.heapBytes()
        + Arrays.stream(byValue).mapToLong(Postings::heapBytes).sum();
  }
}
