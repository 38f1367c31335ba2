package org.evenmatch.cli;

import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = {
      "Make a job's entities the next publication of its data set, with lasting ids.",
      "Prints the publication's number. The publication outlives the job."
    },
    footer = "%nExample:%n  number=$(evenmatch publish job-1)")
final class PublishCommand implements Runnable {
  @Parameters(paramLabel = "JOB")
  private String job;

  @Option(
      names = "--max-churn",
      paramLabel = "PERCENT",
      description =
          "Refuse if more than this share of the published records, and more than 1,000, would leave or change their entity id. Default: 5.")
  private @Nullable Double maxChurn;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    try (Client client = connection.client()) {
      String dataset = client.json(ApiCall.get("jobs", job)).path("dataset").asString();
      ApiCall publish =
          ApiCall.post("jobs", job, "publish")
              .with("max_churn", maxChurn)
              .with("seen", PublicationsCommand.latest(client, dataset));
      PublicationsCommand.announce(new ChangeSender(client).apply(publish));
    }
  }
}
