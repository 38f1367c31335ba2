package org.evenmatch.format;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.evenmatch.format.ChunkBuilder.Field;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;

/**
 * Takes a table's cells from the parser's buffer. The first row that is not empty is the header.
 */
final class TableRows extends AbstractBaseCsvCallbackHandler<TableRows> {
  static final int MAX_CELLS = 16 * InputLimits.FIELDS;

  private final ChunkBuilder records;
  private final LongFunction<String> positions;
  private final List<Field> columns = new ArrayList<>();
  private final List<String> names = new ArrayList<>();
  private boolean filled;
  private @Nullable BadRecord fault;

  TableRows(ChunkBuilder records, LongFunction<String> positions) {
    this.records = records;
    this.positions = positions;
  }

  @Override
  protected void handleField(int cell, char[] chars, int start, int length, boolean quoted) {
    if (cell == MAX_CELLS) {
      throw new CsvParseException("over the maximum limit of " + MAX_CELLS);
    }
    filled = filled || !Text.isBlank(CharBuffer.wrap(chars, start, length));
    if (columns.isEmpty()) {
      names.add(new String(chars, start, Math.min(length, InputLimits.FIELD_NAME_LENGTH + 1)));
    } else if (filled && cell < columns.size() && fault == null) {
      try {
        records.add(columns.get(cell), chars, start, length);
      } catch (BadRecord e) {
        fault = e;
      }
    }
  }

  @Override
  protected TableRows buildRecord() {
    return this;
  }

  /** Ends the row whose cells came last. */
  void keep() {
    if (filled && columns.isEmpty()) {
      keepHeader();
    } else if (filled) {
      keepRecord();
    }
    names.clear();
    filled = false;
    fault = null;
  }

  private void keepHeader() {
    try {
      for (String name : names) {
        Field field = records.field(Text.isBlank(name) ? "column_" + (columns.size() + 1) : name);
        if (columns.contains(field)) {
          throw new BadRecord("the header has two columns named '" + field.name() + "'");
        }
        columns.add(field);
      }
    } catch (BadRecord e) {
      throw records.unreadable(positions.apply(getStartingLineNumber()), e.reason());
    }
  }

  private void keepRecord() {
    try {
      if (getFieldCount() != columns.size()) {
        throw new BadRecord(
            "the row has %d values but the header has %d%s"
                .formatted(
                    getFieldCount(),
                    columns.size(),
                    getFieldCount() > columns.size()
                        ? "; a value that holds the delimiter needs quotes"
                        : ""));
      }
      if (fault != null) {
        throw fault;
      }
      records.endRecord();
    } catch (BadRecord e) {
      records.reject(positions.apply(getStartingLineNumber()), e);
    }
  }

  long line() {
    return getStartingLineNumber();
  }
}
