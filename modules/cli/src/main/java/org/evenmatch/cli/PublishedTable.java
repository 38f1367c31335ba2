package org.evenmatch.cli;

import java.io.IOException;
import java.util.UUID;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.Export;
import org.evenmatch.client.ReadHold;
import org.evenmatch.format.output.TableFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** What the commands share that write a table of a publication. */
final class PublishedTable {
  static final String PUBLICATION =
      "Read this publication, which may be any of the last day. Default: the latest.";

  @Parameters(index = "0", paramLabel = "DATASET")
  private String dataset;

  @Option(names = "--source", paramLabel = "NAME", description = "Only the records of this source.")
  private @Nullable String source;

  @Option(names = "--publication", paramLabel = "N", description = PUBLICATION)
  private @Nullable Long publication;

  @Mixin private TableOutput output;
  @Mixin private ConnectionOptions connection;

  /** All parts are of one publication, whatever is published or trimmed meanwhile. */
  void write(String table, @Nullable Long since) throws IOException {
    TableFormat format = output.format();
    try (Client client = connection.client()) {
      String reader = UUID.randomUUID().toString();
      JsonNode layout =
          client.json(
              ApiCall.get("datasets", dataset, table, "parts")
                  .with("publication", publication)
                  .with("since", since)
                  .with("reader", reader));
      String export = layout.path("export").asString();
      ApiCall call =
          ApiCall.get("datasets", dataset, table)
              .with("publication", layout.path("publication").asLong())
              .with("since", since)
              .with("source", source)
              .with("export", export)
              .with("reader", reader);
      try (ReadHold _ = new ReadHold(client, "exports", export, "readers", reader)) {
        output.write(new Export(client, call, format, layout));
      }
    }
  }
}
