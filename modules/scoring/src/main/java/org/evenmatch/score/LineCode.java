package org.evenmatch.score;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.score.lanes.Lines;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of one test in a factored page: its distinct lines, and which of them each row
 * has. A line is a list of columns or plain bits, either by itself or as its difference from the
 * line before.
 *
 * <p>A line has a bit for each column, in words of 64. It begins with {@code 4 * count + 2 * plain
 * + difference}. A plain line has {@code count} words of eight bytes, from the last word down. Any
 * other has {@code count} columns from the highest down, each as the number of columns skipped,
 * starting at the end of the last word. A difference is XORed with the test's line before.
 */
final class LineCode {
  /** The number of a line without bits. */
  static final int EMPTY = 0;

  // A line's head has these flags, under its count of listed columns.
  private static final int IS_DIFFERENCE = 1;
  private static final int IS_PLAIN = 2;
  private static final int FLAG_BITS = 2;

  // A row's code is one of these, or else its line's number plus the last.
  private static final int NO_LINE = 0;
  private static final int NEXT_LINE = 1;
  private static final int SAME_LINE = 2;

  /** With more listed columns a word than this, plain bits are as small. */
  private static final int MOST_PER_WORD = 5;

  private LineCode() {}

  /** Writes one test's part of a page. */
  static final class Writer {
    private final ByteWriter lines = new ByteWriter();
    private final char[] lineOfRow;
    private final int words;
    private final long[] nothing;
    private final int[] columns;
    private long[] last;
    private long[] next;
    private int count;
    private int cleared;

    /** Writers share a line without bits, and room to list the columns of a line. */
    Writer(int rows, int width, long[] nothing, int[] columns) {
      this.columns = columns;
      this.nothing = nothing;
      lineOfRow = new char[rows];
      words = RowBits.words(width);
      last = new long[nothing.length];
      next = new long[nothing.length];
    }

    /**
     * Stores a line from a column on, which never falls, and returns its number. The next row that
     * is {@link #set} must have it.
     */
    int add(long[] line, int firstColumn) {
      int first = firstColumn >> 6;
      for (; cleared < first; cleared++) {
        last[cleared] = next[cleared] = 0;
      }
      System.arraycopy(line, first, next, first, words - first);
      next[first] &= -1L << firstColumn;
      last[first] &= -1L << firstColumn;
      int from = Lines.firstWord(firstColumn);
      long counts = Lines.countAndDistance(next, last, from);
      int own = (int) counts;
      if (own == 0) {
        return EMPTY;
      }
      int changed = (int) (counts >>> Integer.SIZE);
      if (changed > 0) {
        write(changed < own ? last : nothing, Math.min(own, changed), changed < own, first);
        long[] older = last;
        last = next;
        next = older;
        count++;
      }
      return count;
    }

    private void write(long[] base, int bits, boolean isDifference, int first) {
      boolean isPlain = bits > MOST_PER_WORD * (words - first);
      lines.writeVar(
          (isPlain ? (words - first) << FLAG_BITS | IS_PLAIN : bits << FLAG_BITS)
              | (isDifference ? IS_DIFFERENCE : 0));
      if (isPlain) {
        for (int word = words - 1; word >= first; word--) {
          lines.writeLong(next[word] ^ base[word]);
        }
      } else {
        list(base, bits, Lines.firstWord(Long.SIZE * first));
      }
    }

    private void list(long[] base, int bits, int from) {
      SetBits.differences(next, base, from, columns);
      byte[] out = lines.room(2 * bits + 1);
      int size = lines.size();
      columns[bits] = Long.SIZE * words;
      for (int i = bits; i > 0; i--) {
        size = putShortVar(columns[i] - columns[i - 1] - 1, out, size);
      }
      lines.truncate(size);
    }

    void set(int row, int number) {
      lineOfRow[row] = (char) number;
    }

    int count() {
      return count;
    }

    void writeTo(int rows, ByteWriter rowCodes, ByteWriter allLines) {
      rowCodes.writeVar(count);
      byte[] out = rowCodes.room(2 * rows);
      int size = rowCodes.size();
      for (int row = 0, known = 0, before = EMPTY; row < rows && count > 0; row++) {
        int line = lineOfRow[row];
        int code =
            line == EMPTY
                ? NO_LINE
                : line > known ? NEXT_LINE : line == before ? SAME_LINE : line + SAME_LINE;
        size = putShortVar(code, out, size);
        known = Math.max(known, line);
        before = line == EMPTY ? before : line;
      }
      rowCodes.truncate(size);
      allLines.write(lines.array(), 0, lines.size());
    }
  }

  /**
   * Writes a varint below 2^14 without a branch, and returns its end. It needs two bytes of room.
   */
  private static int putShortVar(int number, byte[] out, int at) {
    int more = (127 - number) >>> 31;
    out[at] = (byte) (number | more << 7);
    out[at + 1] = (byte) (number >> 7);
    return at + 1 + more;
  }

  /**
   * Reads each row's line in the next test. Rows share lines, a line without bits is null, and a
   * test without lines has no rows.
   */
  static long[] @Nullable [] read(int rows, int columns, ByteReader rowCodes, ByteReader allLines) {
    int count = rowCodes.readVarInt();
    long[][] lines = new long[count + 1][];
    lines[EMPTY] = new long[Lines.words(columns)];
    for (int line = 1; line <= count; line++) {
      int head = allLines.readVarInt();
      lines[line] = lines[(head & IS_DIFFERENCE) == 0 ? EMPTY : line - 1].clone();
      flip(head, RowBits.words(columns), allLines, lines[line]);
    }
    long[] @Nullable [] ofRow = new long[count == 0 ? 0 : rows][];
    for (int row = 0, known = 0, line = EMPTY; row < ofRow.length; row++) {
      int code = rowCodes.readVarInt();
      if (code != NO_LINE) {
        line = code == NEXT_LINE ? ++known : code == SAME_LINE ? line : code - SAME_LINE;
        ofRow[row] = lines[line];
      }
    }
    return ofRow;
  }

  /** Words and columns are stored from the last to the first. */
  private static void flip(int head, int words, ByteReader in, long[] line) {
    int count = head >> FLAG_BITS;
    if ((head & IS_PLAIN) != 0) {
      for (int word = words - 1; word >= words - count; word--) {
        line[word] ^= ByteReader.longAt(in.array(), in.position());
        in.skip(Long.BYTES);
      }
      return;
    }
    for (int column = Long.SIZE * words; count > 0; count--) {
      column -= in.readVarInt() + 1;
      line[column >> 6] ^= 1L << column;
    }
  }
}
