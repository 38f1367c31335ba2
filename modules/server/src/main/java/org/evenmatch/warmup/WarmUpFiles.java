package org.evenmatch.warmup;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InMemoryOutputFile;
import dev.hardwood.OutputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ColumnBatch;
import dev.hardwood.writer.ColumnEncoding;
import dev.hardwood.writer.Compression;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.WriterConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.record.RecordChunk;

/** Writes records in the formats that a {@link LoadWarmUp} reads. Their texts need no escapes. */
final class WarmUpFiles {
  private WarmUpFiles() {}

  /** Has two columns of numbers, and each field's first value. */
  static byte[] parquet(RecordChunk records) throws IOException {
    FileSchema.Builder schema =
        FileSchema.builder("warmup").primitive("id", PhysicalType.INT64, RepetitionType.OPTIONAL);
    schema.primitive("count", PhysicalType.INT32, RepetitionType.OPTIONAL);
    for (String name : records.fields().keySet()) {
      schema.primitive(name, new LogicalType.StringType(), RepetitionType.OPTIONAL);
    }
    WriterConfig config =
        WriterConfig.builder()
            .compression(Compression.snappy())
            .columnEncoding("title", ColumnEncoding.PLAIN)
            .build();
    InMemoryOutputFile out = OutputFile.inMemory();
    try (HardwoodContext noThreads = HardwoodContext.create(0);
        ParquetFileWriter file = ParquetFileWriter.create(out, schema.build(), noThreads, config)) {
      file.columnWriter().writeBatch(batch -> fill(batch, records));
    }
    byte[] bytes = new byte[out.buffer().remaining()];
    out.buffer().get(bytes);
    return bytes;
  }

  private static void fill(ColumnBatch batch, RecordChunk records) {
    int rows = records.rows();
    batch.longs("id", LongStream.range(0, rows).toArray());
    batch.ints("count", IntStream.range(0, rows).map(row -> row % 700).toArray());
    records
        .fields()
        .forEach(
            (name, column) -> {
              byte[][] values = new byte[rows][];
              boolean[] missing = new boolean[rows];
              for (int row = 0; row < rows; row++) {
                missing[row] = column.count(row) == 0;
                values[row] = first(records, name, row).getBytes(StandardCharsets.UTF_8);
              }
              batch.bytes(name, values, missing);
            });
  }

  private static String first(RecordChunk records, String field, int row) {
    return records.field(field).count(row) == 0 ? "" : records.field(field).texts(row).getFirst();
  }

  static String csv(RecordChunk records) {
    StringBuilder text = new StringBuilder("id," + String.join(",", records.fields().keySet()));
    for (int row = 0; row < records.rows(); row++) {
      text.append('\n').append(records.ids().text(row));
      for (String name : records.fields().keySet()) {
        String cell = String.join(";", records.field(name).texts(row));
        text.append(',').append(cell.contains(",") ? quoted(cell) : cell);
      }
    }
    return text.toString();
  }

  static String jsonLines(RecordChunk records) {
    StringBuilder text = new StringBuilder();
    for (int row = 0; row < records.rows(); row++) {
      StringJoiner line = new StringJoiner(",", "{", "}\n");
      line.add("\"id\":" + quoted(records.ids().text(row)));
      for (String name : records.fields().keySet()) {
        line.add(quoted(name) + ":" + json(records.field(name).texts(row), row % 4 == 0));
      }
      text.append(line);
    }
    return text.toString();
  }

  private static String json(List<String> values, boolean asList) {
    if (asList || values.size() > 1) {
      return values.stream().map(WarmUpFiles::quoted).collect(Collectors.joining(",", "[", "]"));
    }
    if (values.isEmpty()) {
      return "null";
    }
    String value = values.getFirst();
    return value.chars().allMatch(Character::isDigit) ? value : quoted(value);
  }

  private static String quoted(String text) {
    return '"' + text + '"';
  }
}
