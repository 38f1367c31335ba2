package org.evenmatch.client;

import java.io.IOException;
import java.util.UUID;
import org.apache.commons.io.function.IOConsumer;
import org.evenmatch.base.Failure;
import org.evenmatch.format.output.OutputFormat;
import tools.jackson.databind.JsonNode;

/** One read of live or merged records. The cluster keeps them until it is closed. */
public final class RecordsRead implements AutoCloseable {
  private static final int MOST_ATTEMPTS = 3;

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

  /**
   * Begins an export and writes it. An outage may outlast the reader's hold on the records.
   *
   * @param repeatable whether a failed writing leaves nothing, so that it can begin again then
   */
  public static void write(
      Client client,
      ApiCall parts,
      OutputFormat format,
      boolean repeatable,
      IOConsumer<Export> writer)
      throws IOException {
    for (int left = repeatable ? MOST_ATTEMPTS : 1; left > 0; left--) {
      try (RecordsRead read = new RecordsRead(client, parts, format)) {
        try {
          writer.accept(read.export);
          return;
        } catch (Failure failure) {
          if (failure.kind() != Failure.Kind.NOT_FOUND || !read.hold.hasLapsed()) {
            throw failure;
          }
        }
      }
    }
    throw Failure.notNow(
        "the cluster freed this export while it heard nothing of its reader; run the command again");
  }

  @Override
  public void close() {
    hold.close();
  }
}
