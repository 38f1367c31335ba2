package org.evenmatch.format.read;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import org.apache.commons.io.IOUtils;
import org.evenmatch.base.Failure;
import org.evenmatch.format.Format;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.input.UnpackedInput;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.record.Text;

/** Reads tables whose rows are not records, such as labelled pairs. */
public final class SmallTables {
  private static final int PEEK_CHARS = 4096;
  private static final Set<Format> TYPED = Set.of(Format.PARQUET, Format.JSON, Format.JSONL);

  private SmallTables() {}

  /**
   * Passes each row, the header too, with its line number. Parquet and JSON are known by their
   * names, and their rows count from 2. Any other file is read by {@link #readCsv}.
   */
  public static void read(Path file, ObjLongConsumer<List<String>> rows) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      read(file.toString(), in, rows);
    }
  }

  public static void read(String name, InputStream in, ObjLongConsumer<List<String>> rows)
      throws IOException {
    if (Format.find(name).filter(TYPED::contains).isEmpty()) {
      readCsv(name, in, rows);
      return;
    }
    RecordFiles.read(
        name.substring(name.lastIndexOf('/') + 1),
        in,
        new ReadOptions(null, "(row)", null, null, null, 0),
        Path.of(System.getProperty("java.io.tmpdir")),
        new RowSink(name, rows));
  }

  /** Refuses a value with bytes that were not UTF-8, which are read as halves of characters. */
  public static String decoded(String value) {
    for (int at = 0; at < value.length(); ) {
      int next = value.codePointAt(at);
      if (Character.getType(next) == Character.SURROGATE) {
        throw Failure.badInput("the text is not UTF-8; save the table again in that encoding");
      }
      at += Character.charCount(next);
    }
    return value;
  }

  /** Turns chunks back into rows. The fields of the first are the header. */
  private static final class RowSink implements RecordSink {
    private final String file;
    private final ObjLongConsumer<List<String>> rows;
    private List<String> header = List.of();
    private long line;

    RowSink(String file, ObjLongConsumer<List<String>> rows) {
      this.file = file;
      this.rows = rows;
    }

    @Override
    public boolean numbersRows() {
      return true;
    }

    @Override
    public void accept(RecordChunk chunk) {
      if (line == 0 && !chunk.fields().isEmpty()) {
        header = List.copyOf(chunk.fields().keySet());
        rows.accept(header, ++line);
      }
      if (chunk.fields().size() > header.size()) {
        throw Failure.badInput(
            "%s: a key first comes after line %d; give the first row all of the keys %s"
                .formatted(file, line, chunk.fields().keySet()));
      }
      List<Column> columns = header.stream().map(chunk::field).toList();
      for (int i = 0; i < chunk.rows(); i++) {
        int row = i;
        line++;
        List<String> cells = columns.stream().map(column -> cell(column.texts(row))).toList();
        if (!cells.stream().allMatch(String::isEmpty)) {
          rows.accept(cells, line);
        }
      }
    }

    private String cell(List<String> values) {
      if (values.size() > 1) {
        throw Failure.badInput(file + ", line " + line + ": a column holds a list; leave it out");
      }
      return values.isEmpty() ? "" : values.getFirst();
    }
  }

  /**
   * Passes each row that is not empty, and closes the stream. Rows may differ in length. The first
   * comma, semicolon or tab is the delimiter.
   */
  public static void readCsv(String file, InputStream in, ObjLongConsumer<List<String>> rows)
      throws IOException {
    try (in;
        UnpackedInput upload = new UnpackedInput(file, in)) {
      BufferedReader text = upload.text(StandardCharsets.UTF_8);
      text.mark(PEEK_CHARS);
      char[] head = new char[PEEK_CHARS];
      int delimiter =
          new String(head, 0, IOUtils.read(text, head))
              .chars()
              .filter(c -> ",;\t".indexOf(c) >= 0)
              .findFirst()
              .orElse(',');
      text.reset();
      try {
        for (CsvRecord row :
            CsvReader.builder()
                .fieldSeparator((char) delimiter)
                .allowUnclosedQuote(false)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .ofCsvRecord(text)) {
          if (!row.getFields().stream().allMatch(Text::isBlank)) {
            rows.accept(row.getFields(), row.getStartingLineNumber());
          }
        }
      } catch (CsvParseException e) {
        upload.check();
        throw Failure.badInput(file + ": " + e.getMessage());
      }
    }
  }
}
