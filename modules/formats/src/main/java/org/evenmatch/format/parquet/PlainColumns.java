package org.evenmatch.format.parquet;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.chunk.Utf8Check;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;

/**
 * Builds the columns of some Parquet row groups in memory, with no rows in between. It gives up if
 * they outgrow its budget or any row might be no good record, and the row reader then takes them.
 */
final class PlainColumns implements ParquetCells {
  /** What a value takes beside its bytes. */
  static final int VALUE_BYTES = 2 * Integer.BYTES;

  private static final int LONGEST_LIST = 24;

  /** The row groups are not plain. */
  private static final class NotPlain extends RuntimeException {}

  private final ParquetFile file;
  private final int first;
  private final int end;
  private final List<List<Column>> chunks = new ArrayList<>();
  private int chunkRows;
  private long room;

  // The column in hand.
  private ColumnBuilder builder = new ColumnBuilder();
  private int chunk;
  private long rows;
  private boolean rowOpen;
  private int longestValue;
  private int longestList;

  /**
   * Takes the row groups from {@code first} up to {@code end}, whose {@link #statedBytes} fit the
   * budget.
   */
  PlainColumns(ParquetFile file, int first, int end, long budget) {
    this.file = file;
    this.first = first;
    this.end = end;
    room = budget;
  }

  /**
   * The size of a row group's columns by its footer. Values that share a dictionary's entry add to
   * it.
   */
  static long statedBytes(ParquetFile file, int group) {
    long bytes = 0;
    for (int column = 0; column < file.columns(); column++) {
      bytes +=
          Math.clamp(file.statedBytes(group, column), 0, Integer.MAX_VALUE)
              + VALUE_BYTES * (long) Math.clamp(file.rows(group), 0, Integer.MAX_VALUE);
    }
    return bytes;
  }

  /** Each chunk's columns in the file's order, or null. */
  @Nullable List<List<Column>> read(int idColumn) {
    long all = IntStream.range(first, end).mapToLong(file::rows).sum();
    long bytes = IntStream.range(first, end).mapToLong(group -> statedBytes(file, group)).sum();
    long count =
        Math.max(
            Math.ceilDiv(all, RecordChunk.MAX_ROWS), Math.ceilDiv(bytes, RecordChunk.TARGET_BYTES));
    try {
      chunkRows = Math.toIntExact(Math.ceilDiv(all, count));
      long widestRecord = 0;
      for (int column = 0; column < file.columns(); column++) {
        readColumn(column, column == idColumn, count);
        widestRecord += (long) longestValue * longestList;
      }
      return widestRecord <= InputLimits.RECORD_BYTES
              && chunks.stream().allMatch(PlainColumns::isSmall)
          ? chunks
          : null;
    } catch (IOException | RuntimeException _) {
      // The row reader meets the same fault, and explains it.
      return null;
    }
  }

  @Override
  public void startRow() {
    endRow();
    if (builder.rows() == chunkRows) {
      builder = new ColumnBuilder(endChunk());
    }
    rowOpen = true;
    rows++;
    spend(0);
  }

  @Override
  public void add(byte[] bytes, int start, int length) {
    if (length == 0 || Text.isBlank(bytes, start, length)) {
      return;
    }
    if (!rowOpen) {
      throw new NotPlain();
    }
    if (builder.openValues() == 0 || isNew(ByteBuffer.wrap(bytes, start, length))) {
      spend(length);
      longestValue = Math.max(longestValue, length);
      builder.add(bytes, start, length);
    }
  }

  @Override
  public void spoilRow(BadRecord cause) {
    throw new NotPlain();
  }

  private void readColumn(int column, boolean isId, long count) throws IOException {
    long bytes =
        IntStream.range(first, end).mapToLong(group -> file.statedBytes(group, column)).sum();
    builder =
        new ColumnBuilder(
            chunkRows, chunkRows, Math.clamp(bytes / count, 0, RecordChunk.TARGET_BYTES));
    chunk = 0;
    longestValue = 0;
    longestList = 1;
    for (int group = first; group < end; group++) {
      rows = 0;
      file.unpack(group, column, isId, this);
      endRow();
      if (rows != file.rows(group)) {
        throw new NotPlain();
      }
    }
    endChunk();
  }

  private void spend(int bytes) {
    room -= bytes + VALUE_BYTES / 2;
    if (room < 0) {
      throw new NotPlain();
    }
  }

  private boolean isNew(ByteBuffer value) {
    int count = builder.openValues();
    longestList = Math.max(longestList, count + 1);
    if (count == LONGEST_LIST) {
      throw new NotPlain();
    }
    for (int earlier = 0; earlier < count; earlier++) {
      if (builder.openValue(earlier).equals(value)) {
        return false;
      }
    }
    return true;
  }

  private void endRow() {
    if (rowOpen) {
      builder.endRow();
      rowOpen = false;
    }
  }

  private Column endChunk() {
    Column column = builder.build();
    if (!isText(column)) {
      throw new NotPlain();
    }
    if (chunk == chunks.size()) {
      chunks.add(new ArrayList<>());
    }
    chunks.get(chunk++).add(column);
    return column;
  }

  /** Each value is UTF-8 if all are together, and none starts inside a character. */
  private static boolean isText(Column column) {
    for (int value = 0; value < column.values(); value++) {
      if ((column.bytes()[column.start(value)] & 0xC0) == 0x80) {
        return false;
      }
    }
    return Utf8Check.isValid(column.bytes(), 0, column.byteSize());
  }

  /** Whether the row reader could have made a chunk so large. */
  private static boolean isSmall(List<Column> chunk) {
    return chunk.stream().mapToLong(Column::byteSize).sum()
        <= RecordChunk.TARGET_BYTES + InputLimits.RECORD_BYTES;
  }
}
