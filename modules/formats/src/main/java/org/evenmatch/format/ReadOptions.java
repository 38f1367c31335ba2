package org.evenmatch.format;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.evenmatch.base.Failure;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;

/**
 * How to read the files of a batch. A null leaves the choice to the file.
 *
 * @param source goes before every id, with a colon
 * @param encoding a name that {@link Encodings} knows, or {@code marc8} for ISO 2709 files
 * @param delimiter one character or {@code tab}
 * @param skipRows the lines above a table's header
 * @param oaiPrefix what stands before the id in an OAI-PMH identifier; for the id {@code oai-end}
 * @param prefixedIds the caller's word that a record which is loaded without a source belongs to
 *     the source whose name begins its id; with a source, such an id gets no second prefix
 * @param partitions what a folder such as {@code v=2.0} names, where the files do not tell
 * @param laterWins the caller's word that a file may displace most of an earlier one
 * @param suppressed a subfield and a value, as in {@code 942$n=1}, that make a MARC record a
 *     deletion
 */
public record ReadOptions(
    @Nullable Format format,
    @Nullable String idColumn,
    @Nullable String source,
    @Nullable String encoding,
    @Nullable String delimiter,
    int skipRows,
    @Nullable String oaiPrefix,
    boolean prefixedIds,
    @Nullable Partitions partitions,
    boolean laterWins,
    @Nullable String suppressed) {
  /** How the value in a partition's name is read. */
  public enum Partitions {
    /** As it is written. */
    TEXT,
    /** As a number or a time of JSON or Parquet, if it has such a form. */
    TYPED;

    /** Takes the name in the HTTP API. */
    public static Partitions named(String name) {
      return switch (name.toLowerCase(Locale.ROOT)) {
        case "text" -> TEXT;
        case "typed" -> TYPED;
        default -> throw Failure.badInput("--partitions is text or typed, not '" + name + "'");
      };
    }
  }

  /** The value of {@code --id} that names the identifier in a record's OAI-PMH header. */
  public static final String OAI_ID = "oai";

  /** What follows {@code --oai-prefix} in that identifier. */
  public static final String OAI_END = "oai-end";

  public static final ReadOptions DEFAULT = new ReadOptions(null, null, null, null, null, 0);

  /** The names of all the options but the source, in the HTTP API. */
  public static final List<String> PARSE_PARAMETERS =
      List.of("format", "id", "encoding", "delimiter", "skip_rows", "oai_prefix", "partitions");

  public ReadOptions {
    if (source != null && (Text.isBlank(source) || source.contains(":"))) {
      throw Failure.badInput("--source must be a name without a colon, not '" + source + "'");
    }
    if ("tab".equals(delimiter) || "\\t".equals(delimiter)) {
      delimiter = "\t";
    }
    if (delimiter != null && (delimiter.length() != 1 || "\"\r\n\uFFFF".contains(delimiter))) {
      throw Failure.badInput("--delimiter must be one character or 'tab', not '" + delimiter + "'");
    }
    if (suppressed != null && !suppressed.matches("(?!00)[0-9]{3}\\$[A-Za-z0-9]=\\S(.*\\S)?")) {
      throw Failure.badInput(
          "--suppressed is a subfield and its value, such as '942$n=1', not '" + suppressed + "'");
    }
    if (skipRows < 0) {
      throw Failure.badInput("--skip-rows must not be negative");
    }
    if (idColumn != null && FieldNames.canonical(idColumn).equals(OAI_END)) {
      if (oaiPrefix == null || oaiPrefix.isEmpty()) {
        throw Failure.badInput(
            "--id oai-end needs --oai-prefix with the text before the id in each identifier, such as 'oai:example.org:'");
      }
    } else if (oaiPrefix != null) {
      throw Failure.badInput("--oai-prefix needs --id oai-end");
    }
  }

  /** Options without {@code partitions}, {@code laterWins} and {@code suppressed}. */
  public ReadOptions(
      @Nullable Format format,
      @Nullable String idColumn,
      @Nullable String source,
      @Nullable String encoding,
      @Nullable String delimiter,
      int skipRows,
      @Nullable String oaiPrefix,
      boolean prefixedIds) {
    this(
        format,
        idColumn,
        source,
        encoding,
        delimiter,
        skipRows,
        oaiPrefix,
        prefixedIds,
        null,
        false,
        null);
  }

  /** The same without {@code prefixedIds}. */
  public ReadOptions(
      @Nullable Format format,
      @Nullable String idColumn,
      @Nullable String source,
      @Nullable String encoding,
      @Nullable String delimiter,
      int skipRows,
      @Nullable String oaiPrefix) {
    this(format, idColumn, source, encoding, delimiter, skipRows, oaiPrefix, false);
  }

  /** Options for any id but {@code oai-end}. */
  public ReadOptions(
      @Nullable Format format,
      @Nullable String idColumn,
      @Nullable String source,
      @Nullable String encoding,
      @Nullable String delimiter,
      int skipRows) {
    this(format, idColumn, source, encoding, delimiter, skipRows, null);
  }

  /** Reads what {@link #toParameters} wrote. */
  public static ReadOptions fromParameters(Function<String, @Nullable String> parameters) {
    String format = parameters.apply("format");
    String partitions = parameters.apply("partitions");
    String skipRows = Objects.requireNonNullElse(parameters.apply("skip_rows"), "0");
    if (!skipRows.matches("[0-9]{1,9}")) {
      throw Failure.badInput("skip_rows must be a whole number, not '" + skipRows + "'");
    }
    return new ReadOptions(
        format == null ? null : Format.named(format),
        parameters.apply("id"),
        parameters.apply("source"),
        parameters.apply("encoding"),
        parameters.apply("delimiter"),
        Integer.parseInt(skipRows),
        parameters.apply("oai_prefix"),
        Boolean.parseBoolean(parameters.apply("prefixed_ids")),
        partitions == null ? null : Partitions.named(partitions),
        Boolean.parseBoolean(parameters.apply("later_wins")),
        parameters.apply("suppressed"));
  }

  /** The options that are set, under their names in the HTTP API. */
  public Map<String, String> toParameters() {
    Map<String, String> parameters = new LinkedHashMap<>();
    parameters.compute("format", (_, _) -> format == null ? null : format.label());
    parameters.compute("id", (_, _) -> idColumn);
    parameters.compute("source", (_, _) -> source);
    parameters.compute("encoding", (_, _) -> encoding);
    parameters.compute("delimiter", (_, _) -> delimiter);
    parameters.compute("skip_rows", (_, _) -> skipRows == 0 ? null : Integer.toString(skipRows));
    parameters.compute("oai_prefix", (_, _) -> oaiPrefix);
    parameters.compute("prefixed_ids", (_, _) -> prefixedIds ? "true" : null);
    parameters.compute(
        "partitions",
        (_, _) -> partitions == null ? null : partitions.name().toLowerCase(Locale.ROOT));
    parameters.compute("later_wins", (_, _) -> laterWins ? "true" : null);
    parameters.compute("suppressed", (_, _) -> suppressed);
    return parameters;
  }

  public ReadOptions withSource(@Nullable String name) {
    return new ReadOptions(
        format,
        idColumn,
        name,
        encoding,
        delimiter,
        skipRows,
        oaiPrefix,
        prefixedIds,
        partitions,
        laterWins,
        suppressed);
  }

  /** Lets the id {@code lib1:7} without a source name the record 7 of the source {@code lib1}. */
  public ReadOptions withPrefixedIds(boolean meant) {
    return new ReadOptions(
        format,
        idColumn,
        source,
        encoding,
        delimiter,
        skipRows,
        oaiPrefix,
        meant,
        partitions,
        laterWins,
        suppressed);
  }

  /** Says what the names of partitions hold. */
  public ReadOptions withPartitions(@Nullable Partitions reading) {
    return new ReadOptions(
        format,
        idColumn,
        source,
        encoding,
        delimiter,
        skipRows,
        oaiPrefix,
        prefixedIds,
        reading,
        laterWins,
        suppressed);
  }

  /** Lets a file displace most of an earlier one, as a series of changes may. */
  public ReadOptions withLaterWins(boolean meant) {
    return new ReadOptions(
        format,
        idColumn,
        source,
        encoding,
        delimiter,
        skipRows,
        oaiPrefix,
        prefixedIds,
        partitions,
        meant,
        suppressed);
  }

  /** Takes a MARC record with this subfield and value for a deletion. */
  public ReadOptions withSuppressed(@Nullable String rule) {
    return new ReadOptions(
        format,
        idColumn,
        source,
        encoding,
        delimiter,
        skipRows,
        oaiPrefix,
        prefixedIds,
        partitions,
        laterWins,
        rule);
  }

  /**
   * Takes each id from what follows this text in an OAI-PMH identifier, as {@code oai-end} does.
   */
  public ReadOptions withOaiPrefix(String prefix) {
    return new ReadOptions(
        format,
        OAI_END,
        source,
        encoding,
        delimiter,
        skipRows,
        prefix,
        prefixedIds,
        partitions,
        laterWins,
        suppressed);
  }

  /** The format in which the named file will be read. */
  public Format formatOf(String fileName) {
    return format == null ? Format.ofFile(fileName) : format;
  }

  /** The canonical name of the id column. */
  public String idField() {
    return idColumn == null ? "id" : FieldNames.canonical(idColumn);
  }

  public Charset charset() {
    try {
      return encoding == null ? StandardCharsets.UTF_8 : Encodings.named(encoding);
    } catch (IllegalArgumentException e) {
      throw Failure.badInput(
          "unknown --encoding '" + encoding + "'; try utf-8, utf-16le, latin1 or windows-1252");
    }
  }
}
