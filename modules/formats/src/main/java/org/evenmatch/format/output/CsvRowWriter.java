package org.evenmatch.format.output;

import java.io.CharArrayWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/** Writes CSV or TSV with a header. A text that needs no quotes is copied as the bytes it is. */
final class CsvRowWriter implements RowWriter {
  /**
   * Where a spreadsheet may start a cell that it takes for a formula. Depending on its locale it
   * also splits a line at semicolons, whatever the quotes say, and it may drop what cannot be seen.
   */
  private static final Pattern FORMULA =
      Pattern.compile(
          "(?:^|(?<=[;\\t\\r\\n]))(?=[\"\\p{Z}\\p{Cf}\\p{Cc}&&[^\\t\\r\\n]]*+[-=+@\\uFF0B\\uFF0D\\uFF1D\\uFF20])|^(?=[\\t\\r\\n])");

  private static final int BUFFER_BYTES = 1 << 16;

  /** The bytes that never call for quotes or for decoding. */
  private static final boolean[] PLAIN = new boolean[256];

  static {
    IntStream.rangeClosed(' ', '~').forEach(c -> PLAIN[c] = "\",#".indexOf(c) < 0);
  }

  private final OutputStream out;
  private final ByteWriter buffer = new ByteWriter();
  private final char separator;
  private final boolean forSpreadsheet;
  private final NumberTexts numbers = new NumberTexts();
  private final CharArrayWriter jsonText = new CharArrayWriter();
  private @Nullable JsonGenerator json;
  private int column;
  private boolean inList;

  CsvRowWriter(List<String> columns, TableFormat format, OutputStream out) {
    forSpreadsheet = format == TableFormat.SPREADSHEET;
    separator = format == TableFormat.TSV ? '\t' : ',';
    this.out = out;
    if (forSpreadsheet) {
      // Without a byte order mark, Excel does not take the file for UTF-8.
      buffer.write("\uFEFF".getBytes(StandardCharsets.UTF_8));
    }
    // Fields are named by users too.
    columns.forEach(this::cell);
    endRow();
  }

  @Override
  public void text(byte[] utf8, int offset, int length) {
    if (!forSpreadsheet && isPlain(utf8, offset, length)) {
      separate();
      buffer.write(utf8, offset, length);
    } else {
      cell(new String(utf8, offset, length, StandardCharsets.UTF_8));
    }
  }

  private static boolean isPlain(byte[] utf8, int offset, int length) {
    boolean plain = true;
    for (int at = offset; at < offset + length; at++) {
      plain &= PLAIN[utf8[at] & 0xff];
    }
    return plain;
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
    list(values, number, true);
  }

  private void list(Column values, int number, boolean ends) {
    // Each new generator takes its buffers from a pool, over which threads would fight.
    if (json == null) {
      json = JsonMapper.shared().writer().withRootValueSeparator("").createGenerator(jsonText);
    }
    boolean quoted = inList || !ends || values.count(number) > 0;
    if (!inList) {
      append(quoted ? "\"" : "");
      jsonText.reset();
      json.writeStartArray();
    }
    inList = !ends;
    for (int value = values.rowStarts()[number]; value < values.rowStarts()[number + 1]; value++) {
      json.writeString(values.text(value));
      if (jsonText.size() >= BUFFER_BYTES) {
        moveJson(json);
        drain();
      }
    }
    if (!ends) {
      return;
    }
    json.writeEndArray();
    moveJson(json);
    if (quoted) {
      buffer.writeByte('"');
    }
  }

  @Override
  public void partOfList(Column values, int number) {
    list(values, number, false);
  }

  /** Each piece starts with a bracket or a comma, so no formula spans two. */
  private void moveJson(JsonGenerator from) {
    from.flush();
    buffer.write(
        guarded(jsonText.toString()).replace("\"", "\"\"").getBytes(StandardCharsets.UTF_8));
    jsonText.reset();
  }

  private void cell(String value) {
    String text = guarded(value);
    append(needsQuotes(text) ? '"' + text.replace("\"", "\"\"") + '"' : text);
  }

  private String guarded(String value) {
    return forSpreadsheet && mayHoldFormula(value) ? FORMULA.matcher(value).replaceAll("'") : value;
  }

  /** At a line's start, readers take a bare # for a comment, and drop the marks of joined files. */
  private boolean needsQuotes(String text) {
    return text.indexOf(separator) >= 0
        || text.indexOf('"') >= 0
        || text.indexOf('\n') >= 0
        || text.indexOf('\r') >= 0
        || (column == 0 && !text.isEmpty() && "#\uFEFF\u001A".indexOf(text.charAt(0)) >= 0);
  }

  private void append(String cell) {
    separate();
    buffer.write(cell.getBytes(StandardCharsets.UTF_8));
  }

  private void separate() {
    if (column++ > 0) {
      buffer.writeByte(separator);
    }
  }

  private static boolean mayHoldFormula(String value) {
    return (!value.isEmpty() && !Character.isLetterOrDigit(value.charAt(0)))
        || value.chars().anyMatch(c -> c == ';' || c < ' ');
  }

  @Override
  public void number(double value) {
    append(numbers.of(value));
  }

  @Override
  public void endRow() {
    if (forSpreadsheet) {
      buffer.writeByte('\r');
    }
    buffer.writeByte('\n');
    column = 0;
    if (buffer.size() >= BUFFER_BYTES) {
      drain();
    }
  }

  private void drain() {
    try {
      out.write(buffer.array(), 0, buffer.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    buffer.truncate(0);
  }

  @Override
  public void finish() {
    drain();
    try {
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
