package org.evenmatch.cli;

import org.evenmatch.format.Format;
import org.evenmatch.format.ReadOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how input files are read, but for their format. */
class ParseOptions {
  static final String FORMATS =
      "csv, spark-csv, quoted-csv, tsv, plain-tsv, jsonl, json, parquet, marc, marcxml, marc-json"
          + " or mrk. Default: by the extension.";

  @Option(
      names = "--id",
      paramLabel = "COLUMN",
      description = "The id column. Default: id, or in MARC 001; also a subfield such as '999$c'.")
  private @Nullable String idColumn;

  @Option(
      names = "--oai-prefix",
      paramLabel = "TEXT",
      description = "With --id oai-end: the text before the id in each OAI-PMH identifier.")
  private @Nullable String oaiPrefix;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description =
          "Such as latin1, windows-1252 or marc8. Default: UTF-8, or MARC-8 where a MARC record is that.")
  private @Nullable String encoding;

  @Option(names = "--delimiter", paramLabel = "CHAR", description = "One character, or tab.")
  private @Nullable String delimiter;

  @Option(names = "--skip-rows", paramLabel = "N", description = "Lines above a table's header.")
  private int skipRows;

  @Option(
      names = "--partitions",
      paramLabel = "KIND",
      description =
          "text or typed: whether a folder such as v=2.0 names the text 2.0 or the number 2.")
  private @Nullable String partitions;

  ReadOptions with(@Nullable String format, @Nullable String source) {
    return new ReadOptions(
            format == null ? null : Format.named(format),
            idColumn,
            source,
            encoding,
            delimiter,
            skipRows,
            oaiPrefix)
        .withPartitions(partitions == null ? null : ReadOptions.Partitions.named(partitions));
  }
}
