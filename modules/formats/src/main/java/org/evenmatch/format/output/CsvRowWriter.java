package org.evenmatch.format.output;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.BufferedOutputStream;
import java.io.CharArrayWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/** Writes CSV or TSV with a header. */
final class CsvRowWriter implements RowWriter {
  /**
   * Where a spreadsheet may start a cell that it takes for a formula. Depending on its locale it
   * also splits a line at semicolons, whatever the quotes say, and it may drop what cannot be seen.
   */
  private static final Pattern FORMULA =
      Pattern.compile(
          "(?:^|(?<=[;\\t\\r\\n]))(?=[\"\\p{Z}\\p{Cf}\\p{Cc}&&[^\\t\\r\\n]]*+[-=+@\\uFF0B\\uFF0D\\uFF1D\\uFF20])|^(?=[\\t\\r\\n])");

  private final CsvWriter csv;
  private final boolean forSpreadsheet;
  private final String[] row;
  private final NumberTexts numbers = new NumberTexts();
  private final CharArrayWriter jsonText = new CharArrayWriter();
  private @Nullable JsonGenerator json;
  private int column;

  CsvRowWriter(List<String> columns, TableFormat format, OutputStream out) {
    forSpreadsheet = format == TableFormat.SPREADSHEET;
    row = new String[columns.size()];
    csv =
        CsvWriter.builder()
            .fieldSeparator(format == TableFormat.TSV ? '\t' : ',')
            .lineDelimiter(forSpreadsheet ? LineDelimiter.CRLF : LineDelimiter.LF)
            .bufferSize(1 << 16)
            .build(
                new OutputStreamWriter(
                    new BufferedOutputStream(out, 1 << 16), StandardCharsets.UTF_8));
    // Fields are named by users too.
    columns.forEach(this::cell);
    column = 0;
    if (forSpreadsheet) {
      // Without a byte order mark, Excel does not take the file for UTF-8.
      row[0] = '\uFEFF' + row[0];
    }
    csv.writeRecord(row);
  }

  @Override
  public void text(byte[] utf8, int offset, int length) {
    cell(new String(utf8, offset, length, StandardCharsets.UTF_8));
  }

  @Override
  public void field(Column values, int number) {
    switch (values.count(number)) {
      case 0 -> cell("");
      case 1 -> cell(values.text(values.rowStarts()[number]));
      default -> list(values, number);
    }
  }

  @Override
  public void list(Column values, int number) {
    // Each new generator takes its buffers from a pool, over which threads would fight.
    if (json == null) {
      json = JsonMapper.shared().writer().withRootValueSeparator("").createGenerator(jsonText);
    }
    jsonText.reset();
    json.writeStartArray();
    for (int value = values.rowStarts()[number]; value < values.rowStarts()[number + 1]; value++) {
      json.writeString(values.text(value));
    }
    json.writeEndArray();
    json.flush();
    cell(jsonText.toString());
  }

  private void cell(String value) {
    row[column++] =
        forSpreadsheet && mayHoldFormula(value) ? FORMULA.matcher(value).replaceAll("'") : value;
  }

  private static boolean mayHoldFormula(String value) {
    return (!value.isEmpty() && !Character.isLetterOrDigit(value.charAt(0)))
        || value.chars().anyMatch(c -> c == ';' || c < ' ');
  }

  @Override
  public void number(double value) {
    row[column++] = numbers.of(value);
  }

  @Override
  public void endRow() {
    csv.writeRecord(row);
    column = 0;
  }

  @Override
  public void finish() {
    try {
      csv.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
