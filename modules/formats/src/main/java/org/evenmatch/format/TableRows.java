package org.evenmatch.format;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import org.evenmatch.format.TableHeader.Kind;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;

/**
 * Takes a table's cells from the parser's buffer. The first row that is not empty is the header.
 * Cells are held back only where they may be several rows between stray quotes.
 */
final class TableRows extends AbstractBaseCsvCallbackHandler<TableRows> {
  static final int MAX_CELLS = 16 * InputLimits.FIELDS;

  private final ChunkBuilder records;
  private final LongFunction<String> positions;
  private final Pattern delimiter;

  private final boolean findsStrayQuotes;

  private final List<String> held = new ArrayList<>();

  /** The held cells that have several lines. */
  private final BitSet multiline = new BitSet();

  /** As much of each cell as a name can have, in case the row turns out to be a header. */
  private final StringBuilder starts = new StringBuilder();

  private final IntArrayList startEnds = new IntArrayList();
  private boolean namesId;

  private long heldChars;
  private @Nullable TableHeader header;
  private boolean holding;
  private boolean filled;
  private @Nullable BadRecord fault;

  TableRows(ChunkBuilder records, char delimiter, LongFunction<String> positions) {
    this.records = records;
    this.positions = positions;
    this.delimiter = Pattern.compile(String.valueOf(delimiter), Pattern.LITERAL);
    findsStrayQuotes = findsStrayQuotes(delimiter);
  }

  /** Text has commas and semicolons of its own, so lines that look like rows prove nothing. */
  static boolean findsStrayQuotes(char delimiter) {
    return delimiter == '\t' || delimiter == '|';
  }

  /** Goes on under a header that came earlier. */
  void resume(List<String> cells) {
    header = new TableHeader(cells, records);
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
    TableHeader columns = header;
    int nameLength = Math.min(length, InputLimits.FIELD_NAME_LENGTH + 1);
    startEnds.add(starts.append(chars, start, nameLength).length());
    namesId |=
        columns != null
            && columns.mayNameId(cell, chars, start, length)
            && columns.namesId(cell, new String(chars, start, nameLength));
    if (columns == null) {
      return;
    }
    if (holding || (quoted && findsStrayQuotes && mayHaveLines(chars, start, length))) {
      hold(chars, start, length, quoted);
    } else if (filled && cell < columns.size() && fault == null) {
      try {
        records.add(columns.column(cell), chars, start, length);
      } catch (BadRecord e) {
        fault = e;
      }
    }
  }

  private void hold(char[] chars, int start, int length, boolean quoted) {
    heldChars += length;
    if (heldChars > 3L * InputLimits.RECORD_BYTES) {
      throw new CsvParseException("the row is too long");
    }
    String cell = new String(chars, start, length);
    multiline.set(
        held.size(), quoted && findsStrayQuotes && (cell.contains("\n") || cell.contains("\r")));
    held.add(cell);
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
    held.clear();
    multiline.clear();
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
    if (columns == null || kind == Kind.HEADER) {
      keepHeader();
    } else if (kind == Kind.UNCLEAR) {
      throw records.unreadable(
          positions.apply(line()),
          "the row could be a record, or a second header with a new column; if files were joined, load them apart");
    } else if (!keepHiddenRows(columns, staged)) {
      keepRecord(columns, staged, held, line());
    }
  }

  private List<String> names() {
    List<String> names = new ArrayList<>();
    for (int i = 0; i < startEnds.size(); i++) {
      names.add(starts.substring(i == 0 ? 0 : startEnds.getInt(i - 1), startEnds.getInt(i)));
    }
    return names;
  }

  private void keepHeader() {
    records.discard();
    fault = null;
    try {
      header = new TableHeader(names(), records);
    } catch (BadRecord e) {
      throw records.unreadable(positions.apply(line()), e.reason());
    }
  }

  /**
   * If quotes open in one whole row and close in another, they were text: one value starts with a
   * quotation mark, and a later one ends with an inch mark.
   */
  private boolean keepHiddenRows(TableHeader columns, int staged) {
    if (multiline.isEmpty() || columns.size() < 2) {
      return false;
    }
    List<List<String>> rows = heldLines();
    boolean opensWhole = staged + rows.getFirst().size() == columns.size();
    if (!opensWhole || rows.getLast().size() != columns.size()) {
      long whole = rows.stream().skip(1).filter(row -> row.size() == columns.size()).count();
      if (getFieldCount() != columns.size() && whole + (opensWhole ? 1 : 0) >= 2) {
        throw records.unreadable(
            positions.apply(line()),
            "the row has %d values but the header has %d, and its quotes enclose lines that could be rows (--format plain-tsv reads quotes as text)"
                .formatted(getFieldCount(), columns.size()));
      }
      return false;
    }
    for (int i = 0; i < rows.size(); i++) {
      if (!rows.get(i).stream().allMatch(Text::isBlank)) {
        keepRecord(columns, i == 0 ? staged : 0, rows.get(i), line() + i);
      }
    }
    return true;
  }

  /** The held cells, with the quotes around several lines taken for text. */
  private List<List<String>> heldLines() {
    List<List<String>> rows = new ArrayList<>();
    rows.add(new ArrayList<>());
    for (int i = 0; i < held.size(); i++) {
      if (!multiline.get(i)) {
        rows.getLast().add(held.get(i));
        continue;
      }
      String written = '"' + held.get(i).replace("\"", "\"\"") + '"';
      for (String line : written.lines().toList()) {
        Collections.addAll(rows.getLast(), delimiter.split(line, -1));
        rows.add(new ArrayList<>());
      }
      rows.removeLast();
    }
    return rows;
  }

  /** Ends a row of so many cells that are staged, and the rest. */
  private void keepRecord(TableHeader columns, int staged, List<String> rest, long line) {
    try {
      int count = staged + rest.size();
      if (count != columns.size()) {
        throw new BadRecord(
            "the row has %d values but the header has %d%s"
                .formatted(
                    count,
                    columns.size(),
                    count > columns.size()
                        ? "; a value that holds the delimiter needs quotes"
                        : ""));
      }
      if (fault != null) {
        throw fault;
      }
      for (int i = 0; i < rest.size(); i++) {
        records.add(columns.column(staged + i), rest.get(i));
      }
      records.endRecord();
    } catch (BadRecord e) {
      records.reject(positions.apply(line), e);
    }
    fault = null;
  }

  long line() {
    return getStartingLineNumber();
  }
}
