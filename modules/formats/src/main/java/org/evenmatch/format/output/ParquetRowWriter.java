package org.evenmatch.format.output;

import dev.hardwood.AbstractOutputFile;
import dev.hardwood.HardwoodContext;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ColumnEncoding;
import dev.hardwood.writer.Compression;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.WriterConfig;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/** Writes Parquet, holding one row group in memory. */
final class ParquetRowWriter implements RowWriter {
  private static final int BATCH_ROWS = 4096;
  private static final int BATCH_BYTES = 1 << 20;
  private static final long ROW_GROUP_BYTES = 16 << 20;

  /**
   * Parts are written side by side already, and a writer that fails would leave its pool behind.
   */
  private static final HardwoodContext NO_THREADS = HardwoodContext.create(0);

  /** What the library takes for a column before its first value. */
  private static final long BYTES_PER_COLUMN = 10 << 10;

  /** What it keeps of each column in each row group, and takes to write that into the footer. */
  private static final long BYTES_PER_CHUNK = 1100;

  /** A chunk's statistics and indexes quote the start of its least and greatest value so often. */
  private static final long QUOTES = 27;

  /** A batch is copied into the row group, which grows by doubling, and from there into pages. */
  private static final int COPIES_OF_A_BATCH = 5;

  private final WorkingMemory memory;
  private final StreamFile stream;
  private final long chunkBytes;
  private final long groupBytes;
  private long keptBytes;
  private long allBatchBytes;
  private final ParquetFileWriter file;
  private final byte[][][] texts;
  private final double[] numbers = new double[BATCH_ROWS];
  private final boolean hasNumber;
  private final List<ParquetField> fields;
  private long batchBytes;
  private int rows;
  private int column;

  ParquetRowWriter(
      List<String> textColumns,
      List<FieldColumn> fieldColumns,
      @Nullable String numberColumn,
      boolean recurring,
      OutputStream out) {
    int columns = textColumns.size() + fieldColumns.size();
    memory = new WorkingMemory("writing these %d columns as Parquet".formatted(columns));
    chunkBytes =
        BYTES_PER_CHUNK * columns
            + 4 * fieldColumns.stream().mapToLong(field -> field.name().length()).sum();
    keptBytes = BYTES_PER_COLUMN * columns + chunkBytes;
    memory.need(keptBytes);
    // With thousands of columns, a usual row group would cost a quarter of its size for good.
    groupBytes = Math.max(ROW_GROUP_BYTES, BYTES_PER_COLUMN * columns);
    stream = new StreamFile(out);
    texts = new byte[textColumns.size()][BATCH_ROWS][];
    hasNumber = numberColumn != null;
    FileSchema.Builder schema = FileSchema.builder("schema");
    for (String name : textColumns) {
      schema.primitive(name, new LogicalType.StringType(), RepetitionType.REQUIRED);
    }
    fields =
        ParquetField.addressable(fieldColumns).stream()
            .map(field -> new ParquetField(field, schema))
            .toList();
    if (numberColumn != null) {
      schema.primitive(numberColumn, PhysicalType.DOUBLE, RepetitionType.REQUIRED);
    }
    WriterConfig.Builder config =
        WriterConfig.builder()
            .compression(Compression.snappy())
            .rowGroupBufferTargetBytes(groupBytes);
    for (String name : textColumns) {
      config.columnEncoding(name, recurring ? ColumnEncoding.AUTO : ColumnEncoding.PLAIN);
    }
    try {
      file = ParquetFileWriter.create(stream, schema.build(), NO_THREADS, config.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void text(byte[] utf8, int offset, int length) {
    batchBytes += length;
    texts[column++][rows] = Arrays.copyOfRange(utf8, offset, offset + length);
  }

  @Override
  public void field(Column values, int row) {
    batchBytes +=
        Integer.BYTES * (1L + values.count(row))
            + fields.get(column++ - texts.length).add(values, row);
  }

  @Override
  public void list(Column values, int row) {
    field(values, row);
  }

  @Override
  public void number(double value) {
    numbers[rows] = value;
  }

  @Override
  public void endRow() {
    column = 0;
    if (++rows == BATCH_ROWS || batchBytes >= BATCH_BYTES) {
      writeBatch();
    }
  }

  @Override
  public void finish() {
    if (rows > 0) {
      writeBatch();
    }
    try (memory) {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeBatch() {
    allBatchBytes += batchBytes;
    // An export's share covers the usual row group and batch.
    memory.need(
        keptBytes
            + 2 * (Math.clamp(allBatchBytes, ROW_GROUP_BYTES, groupBytes) - ROW_GROUP_BYTES)
            + COPIES_OF_A_BATCH * Math.max(0, batchBytes - BATCH_BYTES));
    long before = stream.written;
    try {
      file.columnWriter()
          .writeBatch(
              batch -> {
                for (int i = 0; i < texts.length; i++) {
                  batch.bytes(i, Arrays.copyOf(texts[i], rows));
                }
                for (int i = 0; i < fields.size(); i++) {
                  fields.get(i).drain(batch, texts.length + i);
                }
                if (hasNumber) {
                  batch.doubles(texts.length, Arrays.copyOf(numbers, rows));
                }
              });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (stream.written > before) {
      keptBytes += chunkBytes + QUOTES * fields.stream().mapToLong(ParquetField::quoted).sum();
    }
    for (byte[][] cells : texts) {
      Arrays.fill(cells, 0, rows, null);
    }
    rows = 0;
    batchBytes = 0;
  }

  /** Lets the library write to a stream that it must not close. */
  private static final class StreamFile extends AbstractOutputFile {
    private final OutputStream out;
    private long written;

    StreamFile(OutputStream out) {
      super("output");
      this.out = new BufferedOutputStream(out, 1 << 16);
    }

    @Override
    protected void doWrite(ByteBuffer data) throws IOException {
      byte[] bytes = new byte[data.remaining()];
      data.get(bytes);
      out.write(bytes);
      written += bytes.length;
    }

    @Override
    protected void doClose() throws IOException {
      out.flush();
    }
  }
}
