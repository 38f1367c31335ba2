package org.evenmatch.format;

import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/** The formats in which result tables are written. */
public enum TableFormat {
  /** Values unchanged, for programs. */
  CSV("text/csv; charset=utf-8", ".csv"),
  /** CSV for spreadsheets, in which no value becomes a formula. */
  SPREADSHEET("text/csv; charset=utf-8", ".csv"),
  JSONL("application/jsonl", ".jsonl"),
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
    throw Failure.badInput(
        "unknown format '" + name + "'; the formats are csv, spreadsheet, jsonl, parquet");
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String contentType() {
    return contentType;
  }

  /** The usual extension, with its dot. */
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
    List<String> columns = new ArrayList<>(textColumns);
    if (numberColumn != null) {
      columns.add(numberColumn);
    }
    return switch (this) {
      case CSV, SPREADSHEET -> new CsvRowWriter(columns, this == SPREADSHEET, out);
      case JSONL -> new JsonRowWriter(columns, out);
      case PARQUET -> new ParquetRowWriter(textColumns, numberColumn, recurring, out);
    };
  }
}
