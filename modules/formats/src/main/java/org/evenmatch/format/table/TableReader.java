package org.evenmatch.format.table;

import static org.evenmatch.format.table.JoinMarks.END_MARK;
import static org.evenmatch.format.table.JoinMarks.MOST_END_MARKS;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackReader;
import java.io.Reader;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;
import org.evenmatch.base.Failure;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.Format;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.Piece;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.ReaderState;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.chunk.UnchangedRows;
import org.evenmatch.format.input.LineWindow;
import org.evenmatch.format.input.Peek;
import org.evenmatch.format.input.UnpackedInput;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;

/** Reads CSV and TSV. The first row that is not empty is the header. */
public final class TableReader {
  private static final int PEEK_CHARS = 1 << 18;
  private static final int PEEK_BYTES = 3 * PEEK_CHARS + 4;
  private static final int PEEK_ROWS = 30;
  private static final char NO_QUOTE = '\uFFFF';

  private final Format format;
  private final ReadOptions options;
  private final ChunkBuilder records;
  private @Nullable CsvParseException headFault;
  private @Nullable UnchangedRows unchanged;
  private long linesBefore;

  public TableReader(Format format, ReadOptions options, ChunkBuilder records) {
    this.format = format;
    this.options = options;
    this.records = records;
  }

  public ReaderState read(Piece piece, InputStream in) throws IOException {
    unchanged = UnchangedRows.of(piece, records);
    ReaderState.Table table = piece.state().table();
    if (table != null) {
      linesBefore = piece.state().count();

      return readRows(piece, in, table.delimiter().charAt(0), table.header());
    }
    Peek peek = new Peek(in, PEEK_BYTES);
    InputStream all = peek.all();
    if (options.skipRows() > 0 || format == Format.SPARK_CSV || !piece.isUtf8(peek.firstByte())) {
      return readFromStart(UnpackedInput.textOf(piece, all));
    }
    String head = IOUtils.toString(UnpackedInput.textOf(piece, peek.head()));
    return readRows(
        piece, all, delimiter(head.substring(0, Math.min(head.length(), PEEK_CHARS))), List.of());
  }

  /** Reads what is plain from the bytes, and the rest as text. */
  private ReaderState readRows(Piece piece, InputStream in, char delimiter, List<String> header)
      throws IOException {
    if (delimiter > Byte.MAX_VALUE || !options.charset().equals(StandardCharsets.UTF_8)) {
      return readRows(UnpackedInput.textOf(piece, in), delimiter, header);
    }
    LineWindow window = new LineWindow(in);
    PlainTable plain =
        new PlainTable(
            window,
            records,
            delimiter,
            format != Format.PLAIN_TSV,
            doubtsQuotes(delimiter),
            header,
            unchanged);
    plain.read();
    linesBefore += plain.lines();
    return readRows(
        UnpackedInput.decoded(window.rest(), StandardCharsets.UTF_8), delimiter, plain.header());
  }

  private ReaderState readFromStart(BufferedReader file) throws IOException {
    linesBefore = options.skipRows();
    skipLines(file, options.skipRows());
    BufferedReader in =
        format == Format.SPARK_CSV ? new BufferedReader(new BackslashEscapes(file)) : file;
    in.mark(PEEK_CHARS);
    char[] buffer = new char[PEEK_CHARS];
    String head = new String(buffer, 0, IOUtils.read(in, buffer));
    in.reset();
    return readRows(in, delimiter(head), List.of());
  }

  private ReaderState readRows(Reader in, char delimiter, List<String> header) {
    TableRows rows =
        new TableRows(records, delimiter, doubtsQuotes(delimiter), this::position, unchanged);
    if (!header.isEmpty()) {
      rows.resume(header);
    }
    Tail text = new Tail(in);
    JoinMarks marks = new JoinMarks(text, delimiter, quote());
    ObjLongConsumer<String> flaws = (cause, line) -> records.faults().flaw(position(line), cause);
    try {
      for (TableRows row : dialect(delimiter).build(rows, marks)) {
        marks.report(row.line(), flaws);
        row.keep();
      }
      marks.report(Long.MAX_VALUE, flaws);
    } catch (CsvParseException e) {
      throw explain(e, rows.line());
    }
    if (text.last != '\n' && text.last != '\r') {
      records.faults().endsUnterminated();
      refuseRunOnRows(rows);
    }
    if ("\r\n\u001A".indexOf(text.last) < 0) {
      records.faults().endsOpen();
    }

    // The parser has begun a row after the last line end.
    return records.state(
        linesBefore + rows.line() - 1,
        new ReaderState.Table(String.valueOf(delimiter), rows.header()),
        null);
  }

  /** Rows that have run into the header would pass for its names, but for their digits. */
  private void refuseRunOnRows(TableRows rows) {
    if (rows.hasOnlyAHeader()
        && String.join("", rows.header()).chars().anyMatch(Character::isDigit)) {
      throw records.unreadable(
          position(1),
          "the table is a single line, as if its line ends were lost; with curl, send it with --data-binary, not -d."
              + " A header without records needs a line end");
    }
  }

  /** Whether the format leaves open if the writer quotes its values. */
  private boolean doubtsQuotes(char delimiter) {
    // Spark's commas are trusted, as no other format could read a file that was refused.
    return format == Format.CSV
        || format == Format.TSV
        || (format == Format.SPARK_CSV && (delimiter == '\t' || delimiter == '|'));
  }

  /** Remembers the file's last character, and keeps DOS's marks at its end from the parser. */
  private static final class Tail extends PushbackReader {
    private char last = '\n';

    Tail(Reader in) {
      super(in, MOST_END_MARKS);
    }

    @Override
    public int read(char[] chars, int start, int length) throws IOException {
      int count = super.read(chars, start, length);
      last = count > 0 ? chars[start + count - 1] : last;
      int marks = 0;
      while (marks < count && chars[start + count - 1 - marks] == END_MARK) {
        marks++;
      }
      if (marks > 0 && marks < MOST_END_MARKS) {
        char[] ahead = new char[MOST_END_MARKS + 1 - marks];
        int more = 0;
        for (int next; more < ahead.length && (next = read()) >= 0; more++) {
          ahead[more] = (char) next;
        }
        if (more < ahead.length
            && new String(ahead, 0, more).chars().allMatch(c -> c == END_MARK)) {
          return count == marks ? -1 : count - marks;
        }
        unread(ahead, 0, more);
      }
      return count;
    }
  }

  /** Whether one of the first rows could be a header with the id column. */
  public boolean hasIdColumn(String head) {
    return delimiters()
        .chars()
        .anyMatch(d -> firstRows(head, (char) d).stream().anyMatch(this::hasId));
  }

  /** Whether a usual delimiter splits the first row. */
  public boolean hasColumns(String head) {
    return delimiters()
        .chars()
        .anyMatch(
            d ->
                firstRows(head, (char) d).stream()
                    .limit(1)
                    .anyMatch(row -> row.getFieldCount() > 1));
  }

  private String delimiters() {
    return options.delimiter() != null
        ? options.delimiter()
        : format == Format.TSV || format == Format.PLAIN_TSV ? "\t,;|" : ",;\t|";
  }

  /** The first of the usual delimiters under which the header has the id column. */
  private char delimiter(String head) {
    String candidates = delimiters();
    List<CsvRecord> widest = List.of();
    char ofWidest = 0;
    CsvRecord laterHeader = null;
    for (int i = 0; i < candidates.length(); i++) {
      List<CsvRecord> rows = firstRows(head, candidates.charAt(i));
      if (rows.isEmpty()) {
        continue;
      }
      if (hasId(rows.getFirst())) {
        return candidates.charAt(i);
      }
      if (widest.isEmpty() || rows.getFirst().getFieldCount() > widest.getFirst().getFieldCount()) {
        widest = rows;
        ofWidest = candidates.charAt(i);
      }
      laterHeader = rows.stream().filter(this::hasId).findFirst().orElse(laterHeader);
    }
    if (widest.isEmpty()) {
      throw headFault == null
          ? records.unreadable(position(1), "the file has no header")
          : explain(headFault, 1);
    }
    if (records.mayLackIds() && laterHeader == null && head.indexOf('\0') < 0) {
      return ofWidest;
    }
    throw records.unreadable(
        position(widest.getFirst().getStartingLineNumber()),
        noId(head, widest.getFirst(), laterHeader));
  }

  private String noId(String head, CsvRecord header, @Nullable CsvRecord laterHeader) {
    if (head.indexOf('\0') >= 0) {
      return "the file is not text; if it is UTF-16, add --encoding utf-16le";
    }
    String problem = "the header has no column '" + options.idField() + "'";
    if (laterHeader != null) {
      long line = options.skipRows() + laterHeader.getStartingLineNumber();
      return problem + "; if line " + line + " is the header, add --skip-rows " + (line - 1);
    }
    String names = String.join(", ", TableHeader.names(header.getFields()));
    return problem
        + " among ["
        + Text.first(names, 300)
        + "]; name the id column with --id, or the separator with --delimiter"
        + BadRecord.WITHOUT_IDS;
  }

  /** The first rows that are not empty, as far as they parse with this delimiter. */
  private List<CsvRecord> firstRows(String head, char delimiter) {
    List<CsvRecord> rows = new ArrayList<>();
    Reader unmarked = new JoinMarks(new StringReader(head), delimiter, quote());
    try {
      dialect(delimiter).build(handler(), unmarked).stream()
          .filter(row -> !isEmpty(row))
          .limit(PEEK_ROWS)
          .forEach(rows::add);
    } catch (CsvParseException e) {
      headFault = Objects.requireNonNullElse(headFault, e);
    }
    return rows;
  }

  private boolean hasId(CsvRecord row) {
    return TableHeader.names(row.getFields()).stream()
        .map(FieldNames::canonical)
        .anyMatch(options.idField()::equals);
  }

  private Failure explain(CsvParseException e, long nextLine) {
    // FastCSV wraps whatever is thrown, but a lack of memory is not the file's fault.
    if (e.getCause() instanceof Error error) {
      throw error;
    }
    String message =
        e.getMessage() + (e.getCause() == null ? "" : ": " + e.getCause().getMessage());
    Matcher line = Pattern.compile("(?:at|in) line (\\d+)").matcher(message);
    String plain =
        switch (format) {
          case TSV -> " (--format plain-tsv reads quotes as text)";
          case CSV ->
              " (--format spark-csv reads quotes that are escaped with a backslash, and plain-tsv reads them as text)";
          default -> "";
        };
    String cause;
    if (message.startsWith("Unclosed")) {
      cause = "an unclosed quote runs to the end of the file" + plain;
    } else if (message.startsWith("Unexpected character")) {
      cause =
          "text follows a closing quote: a quote is unclosed, or one inside a value is not doubled"
              + plain;
    } else if (message.contains("maximum limit of " + TableRows.MAX_CELLS)) {
      cause = "the row is over the limit of " + InputLimits.FIELDS + " fields";
    } else {
      cause = BadRecord.tooLarge().reason() + ", or has an unclosed quote";
    }
    return records.unreadable(
        position(line.find() ? Long.parseLong(line.group(1)) : nextLine), cause);
  }

  private char quote() {
    return format == Format.PLAIN_TSV ? NO_QUOTE : '"';
  }

  private CsvReader.CsvReaderBuilder dialect(char delimiter) {
    return CsvReader.builder()
        .fieldSeparator(delimiter)
        .quoteCharacter(quote())
        .allowUnclosedQuote(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .maxBufferSize(2 * InputLimits.RECORD_BYTES);
  }

  private static CsvRecordHandler handler() {
    return CsvRecordHandler.of(
        limits ->
            limits
                .maxFields(TableRows.MAX_CELLS)
                .maxFieldSize(2 * InputLimits.RECORD_BYTES)
                .maxRecordSize(2 * InputLimits.RECORD_BYTES));
  }

  private static void skipLines(BufferedReader in, int count) throws IOException {
    for (int left = count, c = 0; left > 0 && c >= 0; ) {
      c = in.read();
      if (c == '\r') {
        in.mark(1);
        if (in.read() != '\n') {
          in.reset();
        }
      }
      if (c == '\r' || c == '\n') {
        left--;
      }
    }
  }

  private static boolean isEmpty(CsvRecord row) {
    for (int i = 0; i < row.getFieldCount(); i++) {
      if (!Text.isBlank(row.getField(i))) {
        return false;
      }
    }
    return true;
  }

  private String position(long line) {
    return "line " + (linesBefore + line);
  }
}
