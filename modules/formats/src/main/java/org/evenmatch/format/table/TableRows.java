package org.evenmatch.format.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.chunk.FileFaults;
import org.evenmatch.format.chunk.UnchangedRows;
import org.evenmatch.format.table.TableHeader.Kind;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;

/**
 * Takes a table's cells from the parser's buffer. The first row that is not empty is the header.
 * Cells are held back only where they may be several rows between stray quotes.
 */
final class TableRows extends AbstractBaseCsvCallbackHandler<TableRows> {
  static final int MAX_CELLS = 16 * InputLimits.FIELDS;

  /** A longer row gets no digest. The quick parser takes none so long. */
  private static final int MOST_DIGESTED_CHARS = 1 << 18;

  private final @Nullable UnchangedRows unchanged;
  private final RowCells row = new RowCells();
  private long rowChars;
  private final ChunkBuilder records;
  private final LongFunction<String> positions;

  private final char delimiter;
  private final boolean doubtsQuotes;
  private final List<String> held = new ArrayList<>();

  /** As much of each cell as a name or an id can have, in case the row is a header or a reject. */
  private final StringBuilder starts = new StringBuilder();

  private final IntArrayList startEnds = new IntArrayList();
  private boolean namesId;

  private long heldChars;
  private @Nullable TableHeader header;
  private boolean onlyHeader;
  private boolean holding;
  private boolean filled;
  private @Nullable BadRecord fault;

  private boolean multiline;

  TableRows(
      ChunkBuilder records,
      char delimiter,
      boolean doubtsQuotes,
      LongFunction<String> positions,
      @Nullable UnchangedRows unchanged) {
    this.unchanged = unchanged;
    this.delimiter = delimiter;
    this.records = records;
    this.doubtsQuotes = doubtsQuotes;
    this.positions = positions;
  }

  /** Goes on under a header that came earlier. */
  void resume(List<String> cells) {
    header = new TableHeader(cells, records);
  }

  /** Whether the latest row that was not empty is the file's first header. */
  boolean hasOnlyAHeader() {
    return onlyHeader;
  }

  /** The cells of the latest header. */
  List<String> header() {
    return header == null ? List.of() : header.cells();
  }

  @Override
  protected void handleField(int cell, char[] chars, int start, int length, boolean quoted) {
    if (cell == MAX_CELLS) {
      throw new CsvParseException("over the maximum limit of " + MAX_CELLS);
    }
    filled = filled || !Text.isBlank(CharBuffer.wrap(chars, start, length));
    if (hasNoText(chars, start, length)) {
      records.faults().noText(positions.apply(line()), new String(chars, start, length));
    }
    TableHeader columns = header;
    // A character may take two chars, and an id may stand in another column.
    int nameLength =
        Math.min(length, Math.max(InputLimits.ID_BYTES, 2 * InputLimits.FIELD_NAME_LENGTH) + 1);
    startEnds.add(starts.append(chars, start, nameLength).length());
    namesId |=
        columns != null
            && columns.mayNameId(cell, chars, start, length)
            && columns.namesId(cell, new String(chars, start, nameLength));
    if (columns == null) {
      return;
    }
    rowChars += length;
    if (unchanged != null && rowChars <= MOST_DIGESTED_CHARS) {
      row.add(chars, start, length);
    }
    if (holding || (quoted && doubtsQuotes && mayHaveLines(chars, start, length))) {
      hold(chars, start, length);
    } else if (filled && cell < columns.size() && fault == null) {
      try {
        records.add(columns.column(cell), chars, start, length);
      } catch (BadRecord e) {
        fault = e;
      }
    } else if (cell >= columns.size()
        && fault == null
        && !UTF_8.newEncoder().canEncode(CharBuffer.wrap(chars, start, length))) {
      fault = BadRecord.badText("a surplus value");
    }
  }

  private static boolean hasNoText(char[] chars, int start, int length) {
    boolean found = false;
    for (int i = start; i < start + length; i++) {
      found |= FileFaults.isSuspect(chars[i]);
    }
    return found;
  }

  private void hold(char[] chars, int start, int length) {
    heldChars += length;
    if (heldChars > 3L * InputLimits.RECORD_BYTES) {
      throw new CsvParseException("the row is too long");
    }
    String text = new String(chars, start, length);
    multiline |= text.contains("\n") || text.contains("\r");
    held.add(text);
    holding = true;
  }

  /** Whether the text may have a line end, which is one of the lowest characters. */
  private static boolean mayHaveLines(char[] chars, int start, int length) {
    int below = 0;
    for (int i = start; i < start + length; i++) {
      below |= chars[i] - '\r' - 1;
    }
    return below < 0;
  }

  @Override
  protected TableRows buildRecord() {
    return this;
  }

  /** Ends the row whose cells came last. */
  void keep() {
    if (filled) {
      keepRow();
    }
    row.clear();
    rowChars = 0;
    held.clear();
    multiline = false;
    heldChars = 0;
    holding = false;

    starts.setLength(0);
    startEnds.clear();
    namesId = false;
    filled = false;
  }

  private void keepRow() {
    TableHeader columns = header;
    Kind kind = columns != null && namesId ? columns.kindOf(names()) : Kind.RECORD;
    int staged = getFieldCount() - held.size();
    onlyHeader = columns == null;
    if (columns == null || kind == Kind.HEADER) {
      keepHeader();
    } else if (kind == Kind.UNCLEAR) {
      throw records.unreadable(
          positions.apply(line()),
          "the row could be a record, or a second header with a new column; if files were joined, load them apart,"
              + " and if it is a record, rename the columns that it spells");
    } else {
      if (multiline) {
        List<String> cells = cells(staged);
        refuseRowsInQuotes(cells, columns.size());
        EnclosedIds.report(cells, columns, delimiter, records);
      }
      keepRecord(columns, staged);
    }
  }

  private List<String> names() {
    List<String> names = new ArrayList<>();
    for (int i = 0; i < startEnds.size(); i++) {
      names.add(starts.substring(i == 0 ? 0 : startEnds.getInt(i - 1), startEnds.getInt(i)));
    }
    return names;
  }

  private List<String> cells(int staged) {
    List<String> cells = new ArrayList<>(names().subList(0, staged));
    cells.addAll(held);
    return cells;
  }

  private void keepHeader() {
    records.discard();
    fault = null;
    try {
      header = new TableHeader(names(), records);
    } catch (BadRecord e) {
      throw records.unreadable(positions.apply(line()), e.reason());
    }
    if (doubtsQuotes) {
      refuseRowsInQuotes(names(), getFieldCount());
    }
  }

  private void refuseRowsInQuotes(List<String> cells, int width) {
    List<String> lines = QuotedLines.of(cells, delimiter);
    if (QuotedLines.mayBeRows(lines, width, delimiter)) {
      throw records.unreadable(
          positions.apply(line()),
          "the quotes from here to %s enclose lines that could be rows; %s"
              .formatted(positions.apply(line() + lines.size() - 1), QuotedLines.REMEDY));
    }
  }

  /** The id is counted from the row's start, or from its end if a value before it was split. */
  private void noteLikelyIds(List<String> cells, TableHeader columns) {
    int column = columns.idColumn();
    int fromEnd = column == 0 ? 0 : column + cells.size() - columns.size();
    for (int at : new int[] {column, fromEnd}) {
      String id = at >= 0 && at < cells.size() ? records.storedId(cells.get(at)) : null;
      if (id != null) {
        records.sink().enclosed(id);
      }
    }
  }

  /** Ends a row of so many cells that are staged, and those that are held. */
  private void keepRecord(TableHeader columns, int staged) {
    try {
      int count = staged + held.size();
      if (count != columns.size()) {
        throw new BadRecord(
            "the row has %d values but the header has %d%s"
                .formatted(count, columns.size(), count > columns.size() ? whyTooWide() : ""));
      }
      if (fault != null) {
        throw fault;
      }
      for (int i = 0; i < held.size(); i++) {
        records.add(columns.column(staged + i), held.get(i));
      }
      if (unchanged != null && rowChars <= MOST_DIGESTED_CHARS) {
        row.beginIn(unchanged, columns).endRecord(0);
      } else {
        records.endRecord();
      }
    } catch (BadRecord e) {
      List<String> cells = cells(staged);
      // In a row of the wrong width, any cell may be the id, and rows may have run together.
      String id = cells.size() == columns.size() ? cells.get(columns.idColumn()) : null;
      if (id == null) {
        noteLikelyIds(cells, columns);
      }
      records.reject(positions.apply(line()), e.withId(id));
    }
    fault = null;
  }

  /** Where no id column is sought, a title above the header passes for the header. */
  private String whyTooWide() {
    return "; a value that holds the delimiter needs quotes"
        + (records.sink().needsIds() ? "" : ", and a title above the header needs --skip-rows");
  }

  long line() {
    return getStartingLineNumber();
  }
}
