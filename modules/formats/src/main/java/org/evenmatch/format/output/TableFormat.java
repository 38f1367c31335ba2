package org.evenmatch.format.output;

import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.format.Format;
import org.jspecify.annotations.Nullable;

/** The formats in which result tables are written. */
public enum TableFormat implements OutputFormat {
  /** Values unchanged, for programs. */
  CSV("text/csv; charset=utf-8", ".csv"),
  /** CSV for spreadsheets, in which no value becomes a formula. */
  SPREADSHEET("text/csv; charset=utf-8", ".csv"),
  TSV("text/tab-separated-values; charset=utf-8", ".tsv"),
  JSONL("application/jsonl", ".jsonl"),
  /** One array of objects. */
  JSON("application/json", ".json"),
  PARQUET("application/vnd.apache.parquet", ".parquet");

  private final String contentType;
  private final String extension;

  TableFormat(String contentType, String extension) {
    this.contentType = contentType;
    this.extension = extension;
  }

  public static TableFormat named(String name) {
    for (TableFormat format : values()) {
      if (format.name().equalsIgnoreCase(name)) {
        return format;
      }
    }
    throw Failure.badInput("unknown format '" + name + "'; the formats are " + labels());
  }

  /** The format in which {@code load} would read a file of this name. Without an extension, CSV. */
  public static TableFormat ofFile(String fileName) {
    String name = Format.unpackedName(fileName);
    if (name.lastIndexOf('.') <= 0) {
      return CSV;
    }
    return find(name)
        .orElseThrow(
            () ->
                Failure.badInput(
                    fileName
                        + ": a table cannot be written with this extension; change it, or give --format, one of "
                        + labels()));
  }

  /** The format that a file's extension stands for, if a table can be written in it. */
  public static Optional<TableFormat> find(String fileName) {
    String label = Format.find(fileName).map(Format::label).orElse("");
    return Arrays.stream(values()).filter(format -> format.label().equals(label)).findFirst();
  }

  private static String labels() {
    return Arrays.stream(values()).map(TableFormat::label).collect(Collectors.joining(", "));
  }

  /** Whether tables in this format can be joined into one by joining their lines. */
  public boolean joinsByLines() {
    return this != PARQUET && this != JSON;
  }

  @Override
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  @Override
  public String contentType() {
    return contentType;
  }

  @Override
  public String extension() {
    return extension;
  }

  /** Starts a table of text columns and, after them, at most one column of finite doubles. */
  public RowWriter open(List<String> textColumns, @Nullable String numberColumn, OutputStream out) {
    return open(textColumns, numberColumn, false, out);
  }

  /** The same, told whether most texts recur dozens of times, so that a dictionary pays. */
  public RowWriter open(
      List<String> textColumns,
      @Nullable String numberColumn,
      boolean recurring,
      OutputStream out) {
    return open(textColumns, List.of(), numberColumn, recurring, out);
  }

  private RowWriter open(
      List<String> textColumns,
      List<FieldColumn> fields,
      @Nullable String numberColumn,
      boolean recurring,
      OutputStream out) {
    List<String> columns = new ArrayList<>(textColumns);
    fields.forEach(field -> columns.add(field.name()));
    if (numberColumn != null) {
      columns.add(numberColumn);
    }
    return switch (this) {
      case CSV, SPREADSHEET, TSV -> new CsvRowWriter(columns, this, out);
      case JSONL, JSON -> new JsonRowWriter(columns, this == JSON, out);
      case PARQUET -> new ParquetRowWriter(textColumns, fields, numberColumn, recurring, out);
    };
  }

  /** Starts a table of text columns and, after them, records' fields. */
  public RowWriter openWithFields(
      List<String> textColumns, List<FieldColumn> fields, OutputStream out) {
    return open(textColumns, fields, null, false, out);
  }
}
