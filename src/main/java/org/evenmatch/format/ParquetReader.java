package org.evenmatch.format;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.evenmatch.base.Failure;
import org.evenmatch.format.ChunkBuilder.Field;

/** Reads Parquet in batches of columns. Lists are lists, and a struct's members become "a.b". */
final class ParquetReader {
  private final ChunkBuilder records;

  /** The field of each leaf column, in the file's order. */
  private final List<Field> fields = new ArrayList<>();

  private long rowsRead;

  ParquetReader(ChunkBuilder records) {
    this.records = records;
  }

  /** Parquet's directory is at its end, so the stream goes to a file first. */
  void read(InputStream in, Path tempDir) throws IOException {
    Path file = Files.createTempFile(Files.createDirectories(tempDir), "upload", ".parquet");
    try {
      try (OutputStream out = Files.newOutputStream(file)) {
        in.transferTo(out);
      }
      read(file);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  private void read(Path file) throws IOException {
    try (HardwoodContext context = HardwoodContext.create(1);
        ParquetFileReader reader =
            parse(file, () -> ParquetFileReader.open(InputFile.of(file), context))) {
      FileMetaData footer = reader.getFileMetaData();
      for (SchemaNode column : reader.getFileSchema().getRootNode().children()) {
        findFields(column, column.name(), 1);
      }
      if (!fields.contains(records.id())) {
        throw new BadRecord(
            "there is no column '" + records.id().name() + "'; name the id column with --id");
      }
      ParquetMemory.Need need = parse(file, () -> ParquetMemory.need(footer));
      try (var _ = ParquetMemory.OF_PROCESS.take(need.bytes());
          ColumnReaders batches =
              parse(
                  file,
                  () ->
                      reader
                          .buildColumnReaders(ColumnProjection.all())
                          .batchSize(need.batchRows())
                          .build())) {
        while (parse(file, batches::nextBatch)) {
          addRows(parse(file, () -> columns(batches)), batches.getRecordCount());
        }
      }
    } catch (BadRecord e) {
      throw records.unreadable("footer", e.reason());
    }
  }

  private ParquetColumn[] columns(ColumnReaders batch) {
    ParquetColumn[] columns = new ParquetColumn[fields.size()];
    Arrays.setAll(
        columns, i -> new ParquetColumn(batch.getColumnReader(i), fields.get(i), records));
    return columns;
  }

  private void addRows(ParquetColumn[] columns, int rows) {
    for (int row = 0; row < rows; row++) {
      rowsRead++;
      try {
        addValues(columns, row);
        records.endRecord();
      } catch (BadRecord e) {
        records.reject("row " + rowsRead, e);
      }
    }
  }

  private static void addValues(ParquetColumn[] columns, int row) {
    try {
      for (ParquetColumn column : columns) {
        column.addRow(row);
      }
    } catch (DateTimeException
        | ArithmeticException
        | IndexOutOfBoundsException
        | NumberFormatException e) {
      throw new BadRecord("a value does not fit its column's type");
    }
  }

  /** Runs a step of the library, whose failures on a damaged file are of many types. */
  private <T> T parse(Path file, Callable<T> step) {
    try {
      return step.call();
    } catch (Exception e) {
      if (Thread.currentThread().isInterrupted()) {
        throw Failure.notNow("interrupted");
      }
      String name = String.valueOf(file.getFileName());
      String detail =
          String.valueOf(e.getMessage()).replace("[" + name + "] ", "").replace(name, "file");
      throw records.unreadable(
          fields.isEmpty() ? "footer" : "after row " + rowsRead,
          "not a whole, readable Parquet file (" + detail + ")");
    }
  }

  private void findFields(SchemaNode node, String name, int depth) {
    if (depth > InputLimits.NESTING) {
      throw new BadRecord(
          "a column is over the limit of " + InputLimits.NESTING + " levels of nesting");
    }
    switch (node) {
      case PrimitiveNode _ -> fields.add(records.field(name));
      case GroupNode group when group.isVariant() ->
          throw new BadRecord(
              "the column '" + name + "' has the type VARIANT; cast it to text or leave it out");
      case GroupNode list when list.isList() -> findFields(list.getListElement(), name, depth + 1);
      case GroupNode map when map.isMap() -> findFields(map.children().getFirst(), name, depth + 1);
      case GroupNode struct ->
          struct
              .children()
              .forEach(member -> findFields(member, name + "." + member.name(), depth + 1));
    }
  }
}
