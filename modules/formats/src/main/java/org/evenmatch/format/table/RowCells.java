package org.evenmatch.format.table;

import java.nio.charset.StandardCharsets;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.format.chunk.UnchangedRows;

/**
 * A row's cells as its digest covers them. The quick and the full parser both go through this, so a
 * row has one digest whichever of them reads it.
 */
final class RowCells {
  /** No UTF-8 has this byte. */
  private static final int END = 0xFF;

  private final ByteWriter text = new ByteWriter();

  void add(byte[] utf8, int start, int length) {
    text.writeValue(utf8, start, length);
    text.writeByte(END);
  }

  void add(char[] chars, int start, int length) {
    if (!text.writeAscii(chars, start, length)) {
      text.write(new String(chars, start, length).getBytes(StandardCharsets.UTF_8));
    }
    text.writeByte(END);
  }

  void clear() {
    text.truncate(0);
  }

  /** Makes this row the one in hand. */
  UnchangedRows beginIn(UnchangedRows rows, TableHeader header) {
    rows.under(header.cells());
    rows.begin(text.array(), 0, text.size());
    return rows;
  }
}
