package org.evenmatch.format;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;

/** The formats in which records can be loaded. */
public enum Format {
  CSV("csv", ".csv"),
  /** CSV in which a backslash escapes a quotation mark. */
  SPARK_CSV("spark-csv"),
  /** CSV or TSV whose quotes are taken as sound, even if they seem to enclose rows. */
  QUOTED_CSV("quoted-csv"),
  TSV("tsv", ".tsv", ".tab"),
  /** Tab-separated values in which quotation marks are ordinary characters. */
  PLAIN_TSV("plain-tsv"),
  JSONL("jsonl", ".jsonl", ".ndjson"),
  /** An array of objects, or objects one after another. */
  JSON("json", ".json"),
  PARQUET("parquet", ".parquet"),
  /** ISO 2709, in MARC-8 or UTF-8. */
  MARC("marc", ".mrc", ".marc"),
  MARCXML("marcxml", ".xml", ".marcxml"),
  MARC_JSON("marc-json", ".marc.json", ".marc.jsonl"),
  /** MarcEdit's mnemonic text. */
  MRK("mrk", ".mrk", ".mrk8");

  private static final Pattern PACKING =
      Pattern.compile("(?i)(?<=.)(\\.(tar|tgz|zip))?(\\.(gz|bz2|xz|zst))?$");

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

  /** The format that a file's longest known extension stands for, packed or not. */
  public static Format ofFile(String fileName) {
    return find(fileName)
        .orElseThrow(
            () ->
                Failure.badInput(
                    fileName
                        + ": the name does not tell the format; give --format, one of "
                        + labels()));
  }

  /** The same, or nothing if the name does not tell. */
  public static Optional<Format> find(String fileName) {
    String name = unpackedName(fileName).toLowerCase(Locale.ROOT);
    for (int dot = name.indexOf('.'); dot >= 0; dot = name.indexOf('.', dot + 1)) {
      for (Format format : values()) {
        if (format.extensions().contains(name.substring(dot))) {
          return Optional.of(format);
        }
      }
    }
    return Optional.empty();
  }

  /** A file's name without its folder, and without the extensions of archives and compression. */
  public static String unpackedName(String fileName) {
    return PACKING.matcher(fileName.substring(fileName.lastIndexOf('/') + 1)).replaceFirst("");
  }

  public String label() {
    return label;
  }

  public boolean isMarc() {
    return this == MARC || this == MARCXML || this == MARC_JSON || this == MRK;
  }

  /** Whether its values may be numbers or times, and not only text. */
  public boolean hasTypes() {
    return this == JSONL || this == JSON || this == PARQUET;
  }

  private List<String> extensions() {
    return List.of(extensions.split(" "));
  }

  private static String labels() {
    return Arrays.stream(values()).map(Format::label).collect(Collectors.joining(", "));
  }
}
