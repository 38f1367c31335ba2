package org.evenmatch.format.table;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.chunk.FileFaults;
import org.evenmatch.format.chunk.UnchangedRows;
import org.evenmatch.format.chunk.Utf8Check;
import org.evenmatch.format.input.LineWindow;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;

/**
 * Reads the usual rows of a table in UTF-8 straight from their bytes. It stops before the first row
 * that is malformed, flawed, blank, a second header or no good record, from where the full parser
 * goes on.
 */
final class PlainTable {
  private static final int NOT_PLAIN = -1;
  private static final int CUT_OFF = -2;
  private static final long BYTE_ORDER_MARK = 0xBFBBEF;
  private static final long QUOTES = LineWindow.repeated('"');

  private final LineWindow window;
  private final byte[] bytes;
  private final ChunkBuilder records;
  private final byte delimiter;
  private final long delimiters;
  private final boolean quoting;
  private final boolean doubtsQuotes;
  private final ByteWriter unescaped = new ByteWriter();
  private final @Nullable UnchangedRows unchanged;
  private final RowCells row = new RowCells();
  private @Nullable TableHeader header;
  private long lines;

  // The row in hand. A cell with doubled quotes has a negative length.
  private final int[] starts = new int[InputLimits.FIELDS];
  private final int[] lengths = new int[InputLimits.FIELDS];
  private int cells;
  private int innerLines;

  /** Takes an ASCII delimiter, and the header unless that is the first row. */
  PlainTable(
      LineWindow window,
      ChunkBuilder records,
      char delimiter,
      boolean quoting,
      boolean doubtsQuotes,
      List<String> header,
      @Nullable UnchangedRows unchanged) {
    this.unchanged = unchanged;
    this.window = window;
    this.bytes = window.bytes;
    this.records = records;
    this.delimiter = (byte) delimiter;
    this.delimiters = LineWindow.repeated(delimiter);
    this.quoting = quoting;
    this.doubtsQuotes = doubtsQuotes;
    this.header = header.isEmpty() ? null : new TableHeader(header, records);
  }

  void read() throws IOException {
    int stop = CUT_OFF;
    while (stop == CUT_OFF && window.advance()) {
      stop = readWindow();
    }
  }

  /** The lines that it has taken. */
  long lines() {
    return lines;
  }

  List<String> header() {
    return header == null ? List.of() : header.cells();
  }

  private int readWindow() {
    while (window.start < window.limit) {
      int end = scanRow(window.start);
      if (end < 0) {
        return end;
      }
      if (!Utf8Check.isValid(bytes, window.start, end) || !keepRow()) {
        return NOT_PLAIN;
      }
      window.start = end;
      lines += 1 + innerLines;
    }
    return CUT_OFF;
  }

  /** Finds the cells, and returns the row's end. */
  private int scanRow(int start) {
    innerLines = 0;

    if (header != null && (ByteReader.longAt(bytes, start) & 0xFFFFFF) == BYTE_ORDER_MARK) {
      return NOT_PLAIN;
    }
    for (int cell = 0, at = start; cell < starts.length; cell++, at++) {
      at = quoting && bytes[at] == '"' ? scanQuoted(cell, at + 1) : scanBare(cell, at);
      if (at < 0) {
        return at;
      }
      if (bytes[at] != delimiter) {
        cells = cell + 1;
        return window.afterLineEnd(at);
      }
    }
    return NOT_PLAIN;
  }

  private int scanBare(int cell, int start) {
    int at = window.find(start, delimiters, delimiters);
    while (bytes[at] != delimiter && bytes[at] != '\n' && bytes[at] != '\r') {
      if (FileFaults.isNoText(bytes[at])) {
        return NOT_PLAIN;
      }
      at = window.find(at + 1, delimiters, delimiters);
    }
    starts[cell] = start;
    lengths[cell] = at - start;
    return at;
  }

  private int scanQuoted(int cell, int start) {
    boolean doubled = false;

    for (int at = start; at < window.limit; at++) {
      at = window.find(at, QUOTES, QUOTES);

      if (bytes[at] == '"' && bytes[at + 1] != '"') {
        starts[cell] = start;
        lengths[cell] = doubled ? start - at : at - start;
        return at + 1;
      } else if (bytes[at] == '"') {
        doubled = true;

        at++;
      } else if (bytes[at] == '\n' || bytes[at] == '\r') {
        if (window.afterLineEnd(at) < 0) {
          return NOT_PLAIN;
        }
        innerLines += bytes[at] == '\n' ? 1 : 0;
      } else if (FileFaults.isNoText(bytes[at])) {
        return NOT_PLAIN;
      }
    }
    return CUT_OFF;
  }

  private boolean keepRow() {
    TableHeader columns = header;
    try {
      return columns == null ? keepHeader() : keepRecord(columns);
    } catch (BadRecord _) {
      records.discard();
      return false;
    }
  }

  private boolean keepHeader() {
    List<String> texts = texts();
    if ((doubtsQuotes && innerLines > 0)
        || texts.stream().allMatch(Text::isBlank)
        || texts.stream().anyMatch(name -> name.length() > InputLimits.FIELD_NAME_LENGTH)) {
      return false;
    }
    header = new TableHeader(texts, records);
    return true;
  }

  private boolean keepRecord(TableHeader columns) {
    if (cells != columns.size()
        || (mayBeHeader(columns) && columns.kindOf(texts()) != TableHeader.Kind.RECORD)) {
      return false;
    }
    if (doubtsQuotes && innerLines > 0) {
      List<String> cellTexts = texts();
      if (QuotedLines.mayBeRows(
          QuotedLines.of(cellTexts, (char) delimiter), cells, (char) delimiter)) {
        return false;
      }
      EnclosedIds.report(cellTexts, columns, (char) delimiter, records);
    }
    if (unchanged != null && rowCells().beginIn(unchanged, columns).pass()) {
      return true;
    }
    for (int cell = 0; cell < cells; cell++) {
      if (lengths[cell] >= 0) {
        records.addChecked(columns.column(cell), bytes, starts[cell], lengths[cell]);
      } else {
        unescape(cell);
        records.addChecked(columns.column(cell), unescaped.array(), 0, unescaped.size());
      }
    }
    if (records.isStagedEmpty()) {
      return false;
    }
    if (unchanged == null) {
      records.endRecord();
    } else {
      unchanged.endRecord(0);
    }
    return true;
  }

  private RowCells rowCells() {
    row.clear();
    for (int cell = 0; cell < cells; cell++) {
      if (lengths[cell] >= 0) {
        row.add(bytes, starts[cell], lengths[cell]);
      } else {
        unescape(cell);
        row.add(unescaped.array(), 0, unescaped.size());
      }
    }
    return row;
  }

  private boolean mayBeHeader(TableHeader columns) {
    for (int cell = 0; cell < cells; cell++) {
      if (columns.mayNameId(cell, bytes, starts[cell], Math.abs(lengths[cell]))
          && columns.namesId(cell, text(cell))) {
        return true;
      }
    }
    return false;
  }

  private List<String> texts() {
    return IntStream.range(0, cells).mapToObj(this::text).toList();
  }

  private String text(int cell) {
    String written =
        new String(bytes, starts[cell], Math.abs(lengths[cell]), StandardCharsets.UTF_8);
    return lengths[cell] < 0 ? written.replace("\"\"", "\"") : written;
  }

  private void unescape(int cell) {
    unescaped.truncate(0);
    for (int at = starts[cell]; at < starts[cell] - lengths[cell]; at += bytes[at] == '"' ? 2 : 1) {
      unescaped.writeByte(bytes[at]);
    }
  }
}
