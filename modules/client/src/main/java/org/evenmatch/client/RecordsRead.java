package org.evenmatch.client;

import java.util.UUID;
import org.evenmatch.format.output.OutputFormat;
import tools.jackson.databind.JsonNode;

/** One read of live or merged records. The cluster keeps them until it is closed. */
public final class RecordsRead implements AutoCloseable {
  private final Export export;
  private final ReadHold hold;

  /** Begins the export with the call that lists its parts. */
  public RecordsRead(Client client, ApiCall parts, OutputFormat format) {
    String reader = UUID.randomUUID().toString();
    JsonNode layout = client.json(parts.with("format", format.label()).with("reader", reader));
    String id = layout.path("export").asString();
    export = new Export(client, ApiCall.get("exports", id).with("reader", reader), format, layout);
    hold = new ReadHold(client, "exports", id, "readers", reader);
  }

  public Export export() {
    return export;
  }

  /** Asks whether the cluster has freed the records, as it does when their reader is silent. */
  public boolean hasLapsed() {
    return hold.hasLapsed();
  }

  @Override
  public void close() {
    hold.close();
  }
}
