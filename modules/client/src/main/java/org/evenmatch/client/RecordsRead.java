package org.evenmatch.client;

import java.util.UUID;
import org.evenmatch.format.output.OutputFormat;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One read of a data set's live records. The cluster keeps their snapshot until it is closed. */
public final class RecordsRead implements AutoCloseable {
  private final Export export;
  private final ReadHold hold;

  /** Fixes the snapshot. A null source stands for all. */
  public RecordsRead(Client client, String dataset, @Nullable String source, OutputFormat format) {
    String reader = UUID.randomUUID().toString();
    JsonNode layout =
        client.json(
            ApiCall.get("datasets", dataset, "records", "parts")
                .with("source", source)
                .with("format", format.label())
                .with("reader", reader));
    String id = layout.path("export").asString();
    export = new Export(client, ApiCall.get("exports", id).with("reader", reader), format, layout);
    hold = new ReadHold(client, "exports", id, "readers", reader);
  }

  public Export export() {
    return export;
  }

  @Override
  public void close() {
    hold.close();
  }
}
