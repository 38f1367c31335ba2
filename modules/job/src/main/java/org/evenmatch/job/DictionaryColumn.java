package org.evenmatch.job;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/**
 * A field whose rows may share their lists of values, so that a normalizer sees each list once.
 *
 * @param lists the lists, each of which some row has, in the order of their first rows
 * @param codes each row's list, or null if row r has list r. Columns with the same array are
 *     aligned, and can be combined list by list.
 */
record DictionaryColumn(Column lists, int @Nullable [] codes) {
  private static final int SHORT = 2 * Long.BYTES;

  static DictionaryColumn of(Column rows) {
    return new DictionaryColumn(rows, null);
  }

  int code(int row) {
    return codes == null ? row : codes[row];
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the codes would cost what alignment spares.
  boolean isAlignedWith(DictionaryColumn other) {
    return codes == other.codes;
  }

  /** The same rows, with a new list for each old one. */
  DictionaryColumn with(Column newLists) {
    return new DictionaryColumn(newLists, codes);
  }

  /** The first row that has a list. */
  int firstRow(int list) {
    int row = list;
    while (code(row) != list) {
      row++;
    }
    return row;
  }

  /** The same rows, with one list for each group of equal ones. */
  DictionaryColumn merged(Groups ofLists) {
    Column kept = gather(lists, ofLists.firsts());
    return new DictionaryColumn(kept, codes == null ? ofLists.codes() : at(ofLists.codes(), codes));
  }

  /** A list for each row. */
  Column rows() {
    return codes == null ? lists : gather(lists, codes);
  }

  /** A list for each of these rows. */
  Column rows(int[] rows) {
    return gather(lists, codes == null ? rows : at(codes, rows));
  }

  static int[] at(int[] numbers, int[] indexes) {
    int[] found = new int[indexes.length];
    for (int i = 0; i < found.length; i++) {
      found[i] = numbers[indexes[i]];
    }
    return found;
  }

  /** Like {@link Column#select}, but made for short lists that are in cache. */
  private static Column gather(Column lists, int[] order) {
    if (lists.rows() <= order.length / 2) {
      int longest = 0;
      for (int value = 0; value < lists.values() && longest <= Long.BYTES; value++) {
        longest = Math.max(longest, lists.length(value));
      }
      if (longest <= Long.BYTES && !Normalizer.hasLists(lists)) {
        return gatherWords(lists, order, longest);
      }
    }
    int[] firstValues = lists.rowStarts();
    int[] starts = lists.valueStarts();
    int[] rowStarts = new int[order.length + 1];
    int values = 0;
    long size = 0;
    for (int row = 0; row < order.length; row++) {
      int first = firstValues[order[row]];
      int end = firstValues[order[row] + 1];
      values += end - first;
      size += starts[end] - starts[first];
      rowStarts[row + 1] = values;
    }
    int[] newStarts = new int[values + 2];
    byte[] bytes = new byte[Math.toIntExact(size + SHORT)];
    if (values > 0) {
      copy(lists, order, newStarts, bytes);
    }
    return new Column(order.length, rowStarts, newStarts, bytes);
  }

  /** The same in one pass, for lists of at most one value, which fits a word. Most are flags. */
  private static Column gatherWords(Column lists, int[] order, int longest) {
    // By list: its bytes, and then its number of values above its number of bytes.
    long[] table = new long[2 * lists.rows()];
    for (int list = 0; list < lists.rows(); list++) {
      int start = lists.start(lists.rowStarts()[list]);
      int end = lists.start(lists.rowStarts()[list + 1]);
      table[2 * list] = ByteReader.paddedLongAt(lists.bytes(), start);
      table[2 * list + 1] = (long) lists.count(list) << Integer.SIZE | (end - start);
    }
    int[] rowStarts = new int[order.length + 1];
    int[] starts = new int[order.length + 2];
    byte[] bytes = new byte[Math.multiplyExact(longest, order.length) + SHORT];
    long sums = 0;
    for (int row = 0; row < order.length; row++) {
      ByteWriter.setLong(bytes, (int) sums, table[2 * order[row]]);
      sums += table[2 * order[row] + 1];
      int values = (int) (sums >>> Integer.SIZE);
      rowStarts[row + 1] = values;
      starts[values] = (int) sums;
    }
    return new Column(order.length, rowStarts, starts, bytes);
  }

  /** No value and one short value take the same branches. */
  private static void copy(Column lists, int[] order, int[] newStarts, byte[] target) {
    int[] firstValues = lists.rowStarts();
    int[] starts = lists.valueStarts();
    byte[] source = lists.bytes();
    int values = 0;
    int size = 0;
    for (int list : order) {
      int first = firstValues[list];
      int end = firstValues[list + 1];
      int start = starts[first];
      int length = starts[end] - start;
      if (length > SHORT || start > source.length - SHORT) {
        System.arraycopy(source, start, target, size, length);
      } else {
        ByteWriter.setLong(target, size, ByteReader.longAt(source, start));
        ByteWriter.setLong(
            target, size + Long.BYTES, ByteReader.longAt(source, start + Long.BYTES));
      }
      for (int value = first + 1; value < end; value++) {
        newStarts[values + value - first] = size + starts[value] - start;
      }
      values += end - first;
      size += length;
      newStarts[values] = size;
    }
  }
}
