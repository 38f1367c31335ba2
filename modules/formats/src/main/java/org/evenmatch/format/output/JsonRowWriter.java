package org.evenmatch.format.output;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import org.evenmatch.record.Column;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;

/** Writes one JSON object a line, bare or in an array. */
final class JsonRowWriter implements RowWriter {
  private static final JsonFactory JSON = JsonFactory.builder().rootValueSeparator("").build();

  private final JsonGenerator json;
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private final OutputStream out;
  private final SerializedString[] names;
  private final NumberTexts numbers = new NumberTexts();
  private final boolean inArray;
  private int column;
  private boolean inList;
  private boolean started;

  JsonRowWriter(List<String> columns, boolean inArray, OutputStream out) {
    this.inArray = inArray;
    this.out = out;
    names = columns.stream().map(SerializedString::new).toArray(SerializedString[]::new);
    json = JSON.createGenerator(ObjectWriteContext.empty(), buffer);
  }

  @Override
  public void text(byte[] utf8, int offset, int length) {
    name().writeUTF8String(utf8, offset, length);
  }

  @Override
  public void field(Column values, int row) {
    int first = values.rowStarts()[row];
    switch (values.count(row)) {
      case 0 -> column++;
      case 1 -> text(values.bytes(), values.start(first), values.length(first));
      default -> list(values, row);
    }
  }

  @Override
  public void list(Column values, int row) {
    partOfList(values, row);
    json.writeEndArray();
    inList = false;
  }

  @Override
  public void partOfList(Column values, int row) {
    if (inList) {
      drain(false);
    } else {
      name().writeStartArray();
      inList = true;
    }
    for (int value = values.rowStarts()[row]; value < values.rowStarts()[row + 1]; value++) {
      json.writeUTF8String(values.bytes(), values.start(value), values.length(value));
    }
  }

  @Override
  public void number(double value) {
    name().writeNumber(numbers.of(value));
  }

  @Override
  public void endRow() {
    json.writeEndObject();
    if (!inArray) {
      json.writeRaw('\n');
    }
    column = 0;
    if (buffer.size() >= 1 << 16) {
      drain(false);
    }
  }

  @Override
  public void finish() {
    if (inArray) {
      json.writeRaw(started ? "\n]\n" : "[]\n");
    }
    json.close();
    drain(true);
  }

  private JsonGenerator name() {
    if (column == 0) {
      if (inArray) {
        json.writeRaw(started ? ",\n" : "[\n");
        started = true;
      }
      json.writeStartObject();
    }
    return json.writeName(names[column++]);
  }

  private void drain(boolean flush) {
    try {
      buffer.writeTo(out);
      buffer.reset();
      if (flush) {
        out.flush();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
