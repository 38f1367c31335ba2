package org.evenmatch.cli;

import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = {
      "Forget a data set's older publications for good, and free their space.",
      "Lasting ids and their successors stay."
    },
    footer = "%nExample:%n  evenmatch trim catalog --before 30")
final class TrimCommand implements Runnable {
  @Parameters(paramLabel = "DATASET")
  private String dataset;

  @Option(
      names = "--before",
      paramLabel = "N",
      required = true,
      description = "The oldest publication to keep.")
  private long before;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    try (Client client = connection.client()) {
      new ChangeSender(client)
          .apply(ApiCall.post("datasets", dataset, "trim").with("before", before));
      Display.note("Publication " + before + " is now the oldest of " + dataset + ".");
    }
  }
}
