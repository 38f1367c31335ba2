package org.evenmatch.format;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;

/**
 * Takes a table's cells from the parser's buffer. The first row that is not empty is the header.
 * Cells are held back only where their row may be a header, or several rows between stray quotes.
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
    if (columns == null
        || holding
        || (cell == 0 && columns.mayStartWith(chars, start, length))
        || (quoted && findsStrayQuotes && mayHaveLines(chars, start, length))) {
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
    int kept = header == null ? Math.min(length, InputLimits.FIELD_NAME_LENGTH + 1) : length;
    heldChars += kept;
    if (heldChars > 3L * InputLimits.RECORD_BYTES) {
      throw new CsvParseException("the row is too long");
    }
    String cell = new String(chars, start, kept);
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
    if (holding) {
      keepHeld();
    } else if (filled && header != null) {
      keepRecord(header, getFieldCount(), held, line());
    }
    filled = false;
  }

  private void keepHeld() {
    int staged = getFieldCount() - held.size();
    if (filled && (header == null || (staged == 0 && header.isRepeatedBy(held)))) {
      keepHeader();
    } else if (filled && header != null && !keepHiddenRows(header, staged)) {
      keepRecord(header, staged, held, line());
    }
    held.clear();
    multiline.clear();
    heldChars = 0;
    holding = false;
  }

  private void keepHeader() {
    try {
      header = new TableHeader(held, records);
    } catch (BadRecord e) {
      throw records.unreadable(positions.apply(line()), e.reason());
    }
  }

  /**
   * If quotes enclose lines that are whole rows, they were text: one value starts with a quotation
   * mark, and a later one ends with an inch mark.
   */
  private boolean keepHiddenRows(TableHeader columns, int staged) {
    if (multiline.isEmpty() || columns.size() < 2) {
      return false;
    }
    List<List<String>> rows = heldLines();
    int whole = staged + rows.getFirst().size() == columns.size() ? 1 : 0;
    if (whole + rows.stream().skip(1).filter(row -> row.size() == columns.size()).count() < 2) {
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
