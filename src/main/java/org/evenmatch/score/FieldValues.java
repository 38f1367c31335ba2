package org.evenmatch.score;

import org.evenmatch.record.Column;

/**
 * One field of a strip of rows, as distinct values. Rows with the same single value form a group,
 * and so do the missing rows, in group 0. A row with a list is a group by itself.
 *
 * @param groups each row's group
 */
record FieldValues(
    Dictionary values, int[] groups, int groupCount, Postings rowsByValue, Postings groupsByValue) {
  static final int MISSING = 0;

  static FieldValues of(Column column, int firstRow, int rows) {
    int firstValue = column.rowStarts()[firstRow];
    int[] ids = new int[column.rowStarts()[firstRow + rows] - firstValue];
    Dictionary values = new Dictionary(rows);
    for (int i = 0; i < ids.length; i++) {
      ids[i] =
          values.add(
              column.bytes(), column.start(firstValue + i), column.start(firstValue + i + 1));
    }
    return group(column, firstRow, rows, values, ids);
  }

  /** Takes the id of each value of the rows, in the column's order. */
  private static FieldValues group(
      Column column, int firstRow, int rows, Dictionary values, int[] ids) {
    int[] rowOfId = new int[ids.length];
    int[] groupValues = new int[ids.length];
    int[] groupIds = new int[ids.length];
    int[] groupOfValue = new int[values.size()];
    int[] groups = new int[rows];
    int groupCount = 1;
    int listed = 0;
    for (int row = 0, at = 0; row < rows; row++) {
      int count = column.count(firstRow + row);
      if (count == 1 && groupOfValue[ids[at]] != MISSING) {
        groups[row] = groupOfValue[ids[at]];
        rowOfId[at++] = row;
      } else if (count > 0) {
        groups[row] = groupCount++;
        if (count == 1) {
          groupOfValue[ids[at]] = groups[row];
        }
        for (int end = at + count; at < end; at++) {
          rowOfId[at] = row;
          groupValues[listed] = ids[at];
          groupIds[listed++] = groups[row];
        }
      }
    }
    return new FieldValues(
        values,
        groups,
        groupCount,
        Postings.of(values.size(), ids, rowOfId, ids.length),
        Postings.of(values.size(), groupValues, groupIds, listed));
  }

  int rows() {
    return groups.length;
  }

  long heapBytes() {
    return values.heapBytes() + 4L * rows() + rowsByValue.heapBytes() + groupsByValue.heapBytes();
  }
}
