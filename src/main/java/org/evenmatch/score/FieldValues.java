package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrayList;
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
    int[] rowStarts = column.rowStarts();
    int total = rowStarts[firstRow + rows] - rowStarts[firstRow];
    Dictionary values = new Dictionary(rows);
    IntArrayList rowValues = new IntArrayList(total);
    IntArrayList rowIds = new IntArrayList(total);
    IntArrayList groupValues = new IntArrayList(total);
    IntArrayList groupIds = new IntArrayList(total);
    int[] groups = new int[rows];
    int[] groupOfValue = new int[total];
    int groupCount = 1;
    for (int row = 0; row < rows; row++) {
      boolean single = column.count(firstRow + row) == 1;
      for (int v = rowStarts[firstRow + row]; v < rowStarts[firstRow + row + 1]; v++) {
        int id = values.add(column.bytes(), column.start(v), column.start(v + 1));
        rowValues.add(id);
        rowIds.add(row);
        if (single && groupOfValue[id] != MISSING) {
          groups[row] = groupOfValue[id];
          continue;
        }
        if (groups[row] == MISSING) {
          groups[row] = groupCount++;
        }
        if (single) {
          groupOfValue[id] = groups[row];
        }
        groupValues.add(id);
        groupIds.add(groups[row]);
      }
    }
    return new FieldValues(
        values,
        groups,
        groupCount,
        Postings.of(values.size(), rowValues, rowIds),
        Postings.of(values.size(), groupValues, groupIds));
  }

  int rows() {
    return groups.length;
  }

  long heapBytes() {
    return values.heapBytes() + 4L * rows() + rowsByValue.heapBytes() + groupsByValue.heapBytes();
  }
}
