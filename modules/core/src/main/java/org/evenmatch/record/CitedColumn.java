package org.evenmatch.record;

import java.util.Arrays;
import java.util.BitSet;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Compression;

/**
 * Reads a stored column that does not repeat its rows' originals, but says where its text stands in
 * the heads of their pages. A value is some pieces with a space between each two. See
 * journal/columns-that-cite.md.
 *
 * <pre>
 * column := 1 values bytes sized(ends*) sized(steps) sized(lengths) sized(gaps) sized(texts)
 * ends   := for each page of originals, where it ends in each of those four zstd frames
 * step   := 4 * stream + ending          one byte for each piece, and 3 for a row without values
 * ending := 0 (a space follows) | 1 (of the value) | 2 (of the row)
 * </pre>
 *
 * Each piece has a length. One of stream 0 is the next of the texts. Any other has a gap from the
 * end of its stream's last piece in this page, or from the head's start. Numbers are {@code var}.
 */
public final class CitedColumn {
  static final int MARK = 1;
  static final int ENDING_BITS = 2;
  static final int SPACE = 0;
  static final int ENDS_VALUE = 1;
  static final int ENDS_ROW = 2;
  static final int EMPTY_ROW = 3;
  static final int STREAMS = 1 << (Byte.SIZE - ENDING_BITS);

  private final ByteReader pageEnds;
  private final ByteReader steps;
  private final ByteReader lengths;
  private final ByteReader gaps;
  private final ByteReader texts;
  private final int[] cursors = new int[STREAMS];
  private final ColumnBuilder column;

  /** Takes what {@link CitingWriter} wrote of so many rows, of which some are wanted. */
  public CitedColumn(ByteReader in, int rows, int wanted) {
    in.skip(1);
    long values = in.readVar();
    long bytes = in.readVar();
    column =
        new ColumnBuilder(wanted, (int) (values * wanted / rows), (int) (bytes * wanted / rows));
    pageEnds = new ByteReader(in.readSized());
    steps = unpack(in);
    lengths = unpack(in);
    gaps = unpack(in);
    texts = unpack(in);
  }

  /** A plain column starts as a zstd frame does. */
  public static boolean startsAt(byte[] bytes, int offset) {
    return bytes[offset] == MARK;
  }

  private static ByteReader unpack(ByteReader in) {
    int length = in.readVarInt();
    in.skip(length);
    return new ByteReader(Compression.decompress(in.array(), in.position() - length, length));
  }

  /** Takes the wanted ones of the next page's rows. Its head is needed only if there are any. */
  public void addPage(byte[] head, int first, int rows, BitSet wanted) {
    Arrays.fill(cursors, 0);
    for (int row = first, last = wanted.previousSetBit(first + rows - 1); row <= last; row++) {
      addRow(head, wanted.get(row));
    }
    for (ByteReader part : new ByteReader[] {steps, lengths, gaps, texts}) {
      part.skip(pageEnds.readVarInt() - part.position());
    }
  }

  private void addRow(byte[] head, boolean wanted) {
    int step = steps.readByte();
    for (; step != EMPTY_ROW; step = steps.readByte()) {
      int stream = step >>> ENDING_BITS;
      int ending = step & ((1 << ENDING_BITS) - 1);
      int length = lengths.readVarInt();
      byte[] source = stream == 0 ? texts.array() : head;
      int start = cursors[stream] + (stream == 0 ? texts.position() : gaps.readVarInt());
      if (stream == 0) {
        texts.skip(length);
      } else {
        cursors[stream] = start + length;
      }
      if (wanted && ending == SPACE) {
        column.beginWithSpace(source, start, length);
      } else if (wanted) {
        column.add(source, start, length);
      }
      if (ending == ENDS_ROW) {
        break;
      }
    }
    if (wanted) {
      column.endRow();
    }
  }

  /** The wanted rows of all pages, in rising order. */
  public Column build() {
    return column.build();
  }
}
