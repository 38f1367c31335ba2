package org.evenmatch.analysis;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.evenmatch.analysis.code.RowTexts;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteSearch;
import org.evenmatch.job.JobSpec;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.table.ByteSlice;

/**
 * Writes the values of {@link JobTables#rows}, and gathers such values into chunks.
 *
 * <pre>
 * row  := id (skip* step value)* end      the loaded fields, by their names
 * step := 0xF8 + n                        the value is of the field n after the last one, n up to 3
 * skip := 0xFE                            adds four fields to the step
 * end  := 0xFF
 * </pre>
 *
 * UTF-8 has none of these bytes. They repeat from row to row, which lengths would not. A {@link
 * RowCode} needs the two that are left.
 */
public final class VersionRows {
  private static final int STEP = 0xF8;
  private static final int SKIP = 0xFE;
  private static final int END = 0xFF;
  private static final int SKIPPED_FIELDS = 4;

  /** So many rows are written together, a column at a time, which reads memory in order. */
  private static final int BATCH_ROWS = 128;

  private static final int BATCH_BYTES = 256 << 10;

  private final List<String> fields;
  private final List<ColumnBuilder> columns = new ArrayList<>();
  private long bytes;

  public VersionRows(JobSpec job) {
    this(fieldsOf(job));
  }

  VersionRows(List<String> fields) {
    this.fields = fields;
    start();
  }

  static List<String> fieldsOf(JobSpec job) {
    return job.loadedFields().stream().sorted().toList();
  }

  /** Gives a writer of a chunk's rows, which are cheapest in rising order. */
  public IntFunction<ByteSlice> of(RecordChunk chunk) {
    return new Writer(
        Stream.concat(Stream.of(chunk.ids()), fields.stream().map(chunk::field))
            .toArray(Column[]::new));
  }

  /** The id alone. */
  public static ByteSlice idOf(ByteSlice row) {
    ByteReader in = row.reader();
    int length = valueEnd(in) - in.position();
    in.skip(length);
    return ByteSlice.behind(in, length);
  }

  public void add(ByteReader row) {
    bytes += row.end() - row.position();
    int field = 0;
    for (int step = STEP; step != END; step = row.readByte()) {
      field += step == SKIP ? SKIPPED_FIELDS : step - STEP;
      if (step != SKIP) {
        int start = row.position();
        row.skip(valueEnd(row) - start);
        columns.get(field).add(row.array(), start, row.position() - start);
      }
    }
    columns.forEach(ColumnBuilder::endRow);
  }

  private static int valueEnd(ByteReader in) {
    for (int at = in.position(); at < in.end(); at += Long.BYTES) {
      long marks = ByteSearch.beyondUtf8(ByteReader.paddedLongAt(in.array(), at));
      if (marks != 0) {
        return at + (Long.numberOfTrailingZeros(marks) >>> 3);
      }
    }
    throw new IllegalStateException("a row has no end");
  }

  /** The rows that were added since the last {@link #take}. */
  public int rows() {
    return columns.getFirst().rows();
  }

  /** Their size. */
  public long bytes() {
    return bytes;
  }

  public RecordChunk take() {
    Map<String, Column> named = new LinkedHashMap<>();
    fields.forEach(field -> named.put(field, columns.get(1 + named.size()).build()));
    RecordChunk chunk = new RecordChunk(columns.getFirst().build(), named, new BitSet());
    start();
    return chunk;
  }

  private void start() {
    bytes = 0;
    columns.clear();
    Stream.generate(ColumnBuilder::new).limit(1L + fields.size()).forEach(columns::add);
  }

  private static final class Writer implements IntFunction<ByteSlice> {
    private final Column[] columns;
    private final int[] starts = new int[BATCH_ROWS];
    private final int[] ends = new int[BATCH_ROWS];
    private final int[] lastFields = new int[BATCH_ROWS];
    private byte[] texts = {};
    private int first;
    private int count;

    Writer(Column[] columns) {
      this.columns = columns;
    }

    @Override
    public ByteSlice apply(int row) {
      if (row < first || row >= first + count) {
        write(row);
      }
      int end = ends[row - first];
      return ByteSlice.behind(new ByteReader(texts, end, 0), end - starts[row - first]);
    }

    private void write(int from) {
      first = from;
      count = Math.min(BATCH_ROWS, columns[0].rows() - from);
      Arrays.fill(ends, columns.length / SKIPPED_FIELDS + 1 + RowTexts.SHORT);
      Arrays.fill(lastFields, 0);
      for (Column column : columns) {
        measure(column);
      }
      int size = 0;
      int fitting = 0;
      for (; fitting < count && size < BATCH_BYTES; fitting++) {
        starts[fitting] = size;
        size += ends[fitting];
        ends[fitting] = starts[fitting];
      }
      count = fitting;
      // The rows that were given out keep the last array.
      texts = new byte[size];
      for (int field = 0; field < columns.length; field++) {
        add(columns[field], field);
      }
      for (int row = 0; row < count; row++) {
        texts[ends[row]++] = (byte) END;
        // The id needs no step.
        starts[row]++;
      }
    }

    private boolean hasValues(Column column) {
      return column.rowStarts()[first] < column.rowStarts()[first + count];
    }

    private void measure(Column column) {
      int[] values = column.rowStarts();
      int[] offsets = column.valueStarts();
      for (int row = 0, end = hasValues(column) ? count : 0; row < end; row++) {
        int from = values[first + row];
        int to = values[first + row + 1];
        ends[row] += to - from + offsets[to] - offsets[from];
      }
    }

    private void add(Column column, int field) {
      int[] values = column.rowStarts();
      int[] offsets = column.valueStarts();
      for (int value = values[first], row = 0; value < values[first + count]; value++) {
        while (values[first + row + 1] <= value) {
          row++;
        }
        int at = ends[row];
        int gap = field - lastFields[row];
        for (; gap >= SKIPPED_FIELDS; gap -= SKIPPED_FIELDS) {
          texts[at++] = (byte) SKIP;
        }
        texts[at++] = (byte) (STEP + gap);
        int length = offsets[value + 1] - offsets[value];
        RowTexts.copy(column.bytes(), offsets[value], texts, at, length);
        ends[row] = at + length;
        lastFields[row] = field;
      }
    }
  }
}
