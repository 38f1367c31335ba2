package org.evenmatch.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.UploadBody;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The option by which a first publication takes over another system's ids. */
final class OldIdsOption {
  @Option(
      names = "--ids",
      paramLabel = "FILE",
      description =
          "For a first publication: keep the entity ids of this table, which has the columns id and entity_id.")
  private @Nullable Path file;

  boolean isGiven() {
    return file != null;
  }

  /** Stores the table in the cluster, and returns its name there. Null without the option. */
  @Nullable String upload(Client client, String dataset) throws IOException {
    if (file == null) {
      return null;
    }
    if (Files.isDirectory(file)) {
      throw Failure.badInput("--ids takes one file, and " + file + " is a folder");
    }
    try (UploadBody table = new UploadBody(List.of(file))) {
      return client
          .json(table.in(ApiCall.post("datasets", dataset, "old-ids")))
          .path("ids")
          .asString();
    }
  }

  /** Tells what a job's publication would make of a stored table, and returns that report. */
  static JsonNode preview(Client client, String job, String ids) {
    JsonNode report = client.json(ApiCall.post("jobs", job, "old-ids").with("ids", ids));
    announce(report);
    return report;
  }

  static void announce(JsonNode report) {
    Display.note(
        "Old ids: %s kept, %s forwarded, %s split, %s unknown. The job lacks %s of the table's %s."
            .formatted(
                Display.count(report.path("kept")),
                Display.count(report.path("forwarded")),
                Display.count(report.path("split")),
                Display.count(report.path("unknown")),
                Display.count(report.path("unknown_rows")),
                Display.count(report.path("rows"), "record")));
  }
}
