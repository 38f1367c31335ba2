package org.evenmatch.cli;

import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = {
      "Take back a source's latest load, replacement or deletion.",
      "Later jobs see the source as it was before. It goes back one step only."
    },
    footer = "%nExample:%n  evenmatch undo catalog --source lib1")
final class UndoCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "DATASET")
  private String dataset;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      required = true,
      description = "The source whose batch is taken back.")
  private String source;

  @Option(names = "--json", description = "Print the receipt as JSON.")
  private boolean json;

  @Mixin private PublishedOption published;
  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    try (Client client = connection.client()) {
      published.requireFollowed(client, dataset);
      JsonNode receipt =
          new ChangeSender(client)
              .apply(ApiCall.post("datasets", dataset, "undo").with("source", source));
      JsonNode undone = receipt.path("undone");
      String files = Display.texts(undone.path("files"), ", ");
      Display.note(
          "Took back batch %s of %s%s.%s"
              .formatted(
                  undone.path("batch").asString(),
                  source,
                  files.isEmpty() ? "" : " (" + files + ")",
                  receipt.has("live")
                      ? " Its live records are now " + Display.count(receipt.path("live")) + "."
                      : ""));
      LoadCommand.warnOfHeld(source, receipt);
      if (json) {
        Display.json(receipt);
      }
      published.await(connection.patient(client), dataset);
    }
  }
}
