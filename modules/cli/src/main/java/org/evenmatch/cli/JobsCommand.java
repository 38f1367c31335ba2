package org.evenmatch.cli;

import java.util.List;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    description = "List the jobs, oldest first.",
    footer = "%nExample:%n  evenmatch jobs --json")
final class JobsCommand implements Runnable {
  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Option(names = "--all", description = "Also list other runs, such as previews.")
  private boolean all;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    try (Client client = connection.client()) {
      JsonNode answer = client.json(ApiCall.get("jobs").with("all", all ? true : null));
      if (json) {
        Display.json(answer);
      } else {
        Display.table(
            List.of("JOB", "DATASET", "STATE", "SUBMITTED", ">SECONDS", "ERROR"),
            answer.path("jobs").valueStream().map(JobsCommand::row).toList());
      }
    }
  }

  private static List<String> row(JsonNode job) {
    return List.of(
        job.path("job").asString(),
        job.path("dataset").asString(),
        job.path("state").asString(),
        job.path("submitted").asString().replaceFirst("\\.[0-9]+", ""),
        job.hasNonNull("seconds") ? Display.decimal(job.path("seconds").asDouble()) : "",
        job.path("error").asString(""));
  }
}
