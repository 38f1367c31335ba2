package org.evenmatch.cli;

import java.time.Duration;
import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.job.Presets;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = "Print a ready job file.",
    footer = "%nExample:%n  evenmatch preset marc21 --dataset catalog > job.yaml")
final class PresetCommand implements Runnable {
  @Parameters(paramLabel = "NAME", description = "marc21: the same edition in the same carrier.")
  private String name;

  @Option(
      names = "--dataset",
      required = true,
      paramLabel = "DATASET",
      description = "The data set to match.")
  private String dataset;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    System.out.print(Presets.jobFile(name, dataset));
    if (connection.isGiven() && lacksNewerFields()) {
      Display.note(
          "'%s' was loaded by an older release, which read fewer MARC fields. Load the records again for fewer false merges."
              .formatted(dataset));
    }
  }

  /** The job needs no cluster, and may be printed before the data set is loaded. */
  private boolean lacksNewerFields() {
    try (Client client = connection.client(Duration.ofSeconds(2))) {
      List<String> fields =
          client
              .json(ApiCall.get("datasets", dataset))
              .path("fields")
              .valueStream()
              .map(JsonNode::asString)
              .toList();
      return fields.contains("title_main") && !fields.contains("multipart");
    } catch (Failure unknown) {
      return false;
    }
  }
}
