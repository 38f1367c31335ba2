package org.evenmatch.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = {
      "Make a job's entities the next publication of its data set, with lasting ids.",
      "Prints the publication's number. The publication outlives the job."
    },
    footer =
        "%nExamples:%n  number=$(evenmatch publish job-1)%n  evenmatch publish job-1 --ids old.csv --dry-run")
final class PublishCommand implements Callable<Integer> {
  @Parameters(paramLabel = "JOB")
  private String job;

  @Option(
      names = "--max-churn",
      paramLabel = "PERCENT",
      description =
          "Refuse if more than this share of the published records, and more than 1,000, would leave or change their entity id. Default: 5.")
  private @Nullable Double maxChurn;

  @Mixin private OldIdsOption oldIds;

  @Option(
      names = "--dry-run",
      description =
          "With --ids: publish nothing, and print as JSON what would become of the old ids.")
  private boolean dryRun;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    if (dryRun && !oldIds.isGiven()) {
      throw Failure.badInput("--dry-run needs --ids");
    }
    try (Client client = connection.client()) {
      String dataset = client.json(ApiCall.get("jobs", job)).path("dataset").asString();
      long seen = PublicationsCommand.latest(client, dataset);
      String ids = oldIds.upload(client, dataset);
      if (ids != null) {
        JsonNode report = OldIdsOption.preview(client, job, ids);
        if (dryRun) {
          Display.json(report);
          return 0;
        }
      }
      ApiCall publish =
          ApiCall.post("jobs", job, "publish")
              .with("max_churn", maxChurn)
              .with("seen", seen)
              .with("ids", ids);
      PublicationsCommand.announce(new ChangeSender(client).apply(publish));
    }
    return 0;
  }
}
