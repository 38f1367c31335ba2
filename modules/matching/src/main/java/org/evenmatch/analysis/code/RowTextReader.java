package org.evenmatch.analysis.code;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.evenmatch.record.Column;

/** Cuts {@link RowTexts} into columns, a column at a time. */
public final class RowTextReader {
  /** The bits in the head of a missing value, or of a last one of under 15 bytes. */
  private static final int SHORT_HEADS = 30;

  private final int[] references;
  private final Field[] fields;
  private int rows;

  /** A growing column. */
  private static final class Field {
    int[] rowStarts = new int[1];
    int[] valueStarts = new int[16];
    byte[] bytes = new byte[4 * RowTexts.SHORT];

    /** Makes room for a value that ends at an offset. */
    void reserve(int value, int end) {
      valueStarts = IntArrays.grow(valueStarts, value + 2);
      bytes = ByteArrays.grow(bytes, Math.addExact(end, RowTexts.SHORT));
    }
  }

  public RowTextReader(int[] references) {
    this.references = references;
    this.fields = new Field[references.length];
    Arrays.setAll(fields, _ -> new Field());
  }

  /** Adds the rows whose texts start at the first {@code count} cursors, and moves those. */
  public void add(byte[] texts, int[] cursors, int count) {
    for (int number = 0; number < fields.length; number++) {
      Field field = fields[number];
      field.rowStarts = IntArrays.grow(field.rowStarts, rows + count + 1);
      if (references[number] == References.NONE) {
        addPlain(field, texts, cursors, count);
      } else {
        addShortened(field, fields[references[number]], texts, cursors, count);
      }
    }
    rows += count;
  }

  public int size() {
    return fields.length;
  }

  /** The column shares this reader's arrays, so {@link #clear} spoils it. */
  public Column column(int number) {
    Field field = fields[number];
    return new Column(rows, field.rowStarts, field.valueStarts, field.bytes);
  }

  public void clear() {
    rows = 0;
  }

  private void addPlain(Field field, byte[] texts, int[] cursors, int count) {
    int[] rowStarts = field.rowStarts;
    int[] valueStarts = field.valueStarts;
    byte[] bytes = field.bytes;
    int first = rows;
    int value = rowStarts[first];
    int size = valueStarts[value];
    for (int row = 0; row < count; row++) {
      int at = cursors[row];
      int head = texts[at];
      // No value and one short value take the same branch.
      if ((head & ~SHORT_HEADS) == 0
          && size <= bytes.length - RowTexts.SHORT
          && value + 1 < valueStarts.length) {
        int values = -head >>> 31;
        int length = (head >>> 1) - values;
        RowTexts.copyShort(texts, at + 1, bytes, size);
        cursors[row] = at + 1 + length;
        size += length;
        value += values;
        valueStarts[value] = size;
        rowStarts[first + row + 1] = value;
        continue;
      }
      do {
        head = texts[at++];
        if (head == 0) {
          break;
        }
        if (head < 0) {
          head = varAt(texts, at - 1);
          at = afterVar(texts, at - 1);
        }
        int length = (head >>> 1) - 1;
        if (length > bytes.length - RowTexts.SHORT - size || value + 1 == valueStarts.length) {
          field.reserve(value, size + length);
          valueStarts = field.valueStarts;
          bytes = field.bytes;
        }
        RowTexts.copy(texts, at, bytes, size, length);
        at += length;
        size += length;
        valueStarts[++value] = size;
      } while ((head & 1) != 0);
      cursors[row] = at;
      rowStarts[first + row + 1] = value;
    }
  }

  private void addShortened(Field field, Field reference, byte[] texts, int[] cursors, int count) {
    int value = field.rowStarts[rows];
    for (int row = rows; row < rows + count; row++) {
      int at = cursors[row - rows];
      int other = reference.rowStarts[row];
      int otherEnd = reference == field ? other : reference.rowStarts[row + 1];
      for (int head = 1; (head & 1) != 0; other++) {
        head = varAt(texts, at);
        at = afterVar(texts, at);
        if (head != 0) {
          int shared = varAt(texts, at);
          at = afterVar(texts, at);
          int suffix = 0;
          if (value - field.rowStarts[row] >= References.SUFFIX_DISTANCE) {
            suffix = varAt(texts, at);
            at = afterVar(texts, at);
          }
          int length = (head >>> 1) - 1;
          int size = field.valueStarts[value];
          int end = size + shared + length;
          field.reserve(value, end + suffix);
          if (other < otherEnd) {
            RowTexts.copy(reference.bytes, reference.valueStarts[other], field.bytes, size, shared);
          } else if (shared > 0) {
            System.arraycopy(field.bytes, field.valueStarts[value - 1], field.bytes, size, shared);
          }
          RowTexts.copy(texts, at, field.bytes, size + shared, length);
          at += length;
          if (suffix > 0) {
            int from = field.valueStarts[value + 1 - References.SUFFIX_DISTANCE] - suffix;
            RowTexts.copy(field.bytes, from, field.bytes, end, suffix);
          }
          field.valueStarts[++value] = end + suffix;
        }
      }
      cursors[row - rows] = at;
      field.rowStarts[row + 1] = value;
    }
  }

  private static int varAt(byte[] texts, int start) {
    int at = start;
    int value = texts[at] & 0x7F;
    for (int shift = 7; texts[at] < 0; shift += 7) {
      value |= (texts[++at] & 0x7F) << shift;
    }
    return value;
  }

  private static int afterVar(byte[] texts, int start) {
    int at = start;
    while (texts[at] < 0) {
      at++;
    }
    return at + 1;
  }
}
