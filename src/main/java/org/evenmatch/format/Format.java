package org.evenmatch.format;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;

/** The formats in which records can be loaded. */
public enum Format {
  CSV("csv", ".csv"),
  TSV("tsv", ".tsv", ".tab"),
  /** Tab-separated values in which quotation marks are ordinary characters. */
  PLAIN_TSV("plain-tsv"),
  JSONL("jsonl", ".jsonl", ".ndjson"),
  PARQUET("parquet", ".parquet"),
  /** ISO 2709, in MARC-8 or UTF-8. */
  MARC("marc", ".mrc", ".marc"),
  MARCXML("marcxml", ".xml", ".marcxml"),
  MARC_JSON("marc-json", ".marc.json", ".marc.jsonl");

  private final String label;
  private final String extensions;

  Format(String label, String... extensions) {
    this.label = label;
    this.extensions = String.join(" ", extensions);
  }

  /** The format with this name or extension, as {@code --format} takes it. */
  public static Format named(String name) {
    String wanted = name.toLowerCase(Locale.ROOT).replaceFirst("\\.gz$", "");
    for (Format format : values()) {
      if (format.label.equals(wanted) || format.extensions().contains("." + wanted)) {
        return format;
      }
    }
    throw Failure.badInput("unknown format '" + name + "'; the formats are " + labels());
  }

  /** The format that a file's longest known extension stands for, with or without ".gz". */
  public static Format ofFile(String fileName) {
    String name = fileName.toLowerCase(Locale.ROOT).replaceFirst("\\.gz$", "");
    for (int dot = name.indexOf('.'); dot >= 0; dot = name.indexOf('.', dot + 1)) {
      for (Format format : values()) {
        if (format.extensions().contains(name.substring(dot))) {
          return format;
        }
      }
    }
    throw Failure.badInput(
        fileName + ": the name does not tell the format; give --format, one of " + labels());
  }

  public String label() {
    return label;
  }

  public boolean isMarc() {
    return this == MARC || this == MARCXML || this == MARC_JSON;
  }

  private List<String> extensions() {
    return List.of(extensions.split(" "));
  }

  private static String labels() {
    return Arrays.stream(values()).map(Format::label).collect(Collectors.joining(", "));
  }
}
