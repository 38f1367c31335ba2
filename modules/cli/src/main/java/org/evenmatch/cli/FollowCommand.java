package org.evenmatch.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.evenmatch.job.JobFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = {
      "Have the cluster run and publish a job whenever its data set or its overrides change.",
      "Prints the number of the first such publication. The order outlasts this command."
    },
    footer = "%nExamples:%n  evenmatch follow job.yaml%n  evenmatch follow --stop catalog")
final class FollowCommand implements Callable<Integer> {
  private static final int WAIT_SECONDS = 5;

  @Parameters(
      arity = "0..1",
      paramLabel = "JOB.yaml",
      description = "The job file. - is standard input.")
  private @Nullable Path file;

  @Option(
      names = "--stop",
      paramLabel = "DATASET",
      description = "End the order. The publications stay.")
  private @Nullable String stop;

  @Option(
      names = "--max-churn",
      paramLabel = "PERCENT",
      description =
          "Halt if more than this share of the records, and more than 1,000, would leave or change their entity id within a day. Default: 5.")
  private @Nullable Double maxChurn;

  @Option(
      names = "--keep",
      paramLabel = "DAYS",
      description = "Keep the changes of so many days. Default: 90.")
  private @Nullable Double keep;

  @Mixin private OldIdsOption oldIds;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    if (stop != null && file == null && maxChurn == null && keep == null && !oldIds.isGiven()) {
      try (Client client = connection.client()) {
        var _ = new ChangeSender(client).apply(ApiCall.delete("datasets", stop, "follow"));
      }
      Display.note(stop + " is no longer followed.");
    } else if (stop == null && file != null) {
      follow(RunCommand.read(file));
    } else {
      throw Failure.badInput("give either a job file, or only --stop DATASET");
    }
    return 0;
  }

  private void follow(byte[] jobFile) throws IOException {
    try (Client client = connection.client()) {
      if (oldIds.isGiven()) {
        takeOver(client, jobFile);
      } else {
        place(client, jobFile, null);
      }
    }
  }

  /** A job of its own tells of the old ids before any is published. The order builds on it. */
  private void takeOver(Client client, byte[] jobFile) throws IOException {
    String dataset = JobFile.parse(new String(jobFile, StandardCharsets.UTF_8)).dataset();
    String ids = Objects.requireNonNull(oldIds.upload(client, dataset));
    Client patient = connection.patient(client);
    String job = RunCommand.submit(client, jobFile);
    try {
      JobWatcher.await(patient, job);
      JsonNode expected = OldIdsOption.preview(patient, job, ids);
      place(client, jobFile, ids);
      JsonNode published = patient.json(ApiCall.get("datasets", dataset, "old-ids"));
      if (!published.equals(expected)) {
        Display.note("The data set changed before it was published.");
        OldIdsOption.announce(published);
      }
    } finally {
      drop(client, job);
    }
  }

  private static void drop(Client client, String job) {
    try {
      client.dropJob(job);
    } catch (Failure failure) {
      Display.warn(
          "%s is not needed, but could not be dropped: %s".formatted(job, failure.getMessage()));
    }
  }

  private void place(Client client, byte[] jobFile, @Nullable String ids) {
    ApiCall place =
        RunCommand.post("follow", jobFile)
            .with("max_churn", maxChurn)
            .with("keep", keep)
            .with("ids", ids);
    JsonNode placed = new ChangeSender(client).apply(place);
    String dataset = placed.path("dataset").asString();
    ApiCall first =
        ApiCall.get("datasets", dataset, "follow", placed.path("order").asString())
            .with("wait", WAIT_SECONDS);
    Client patient = connection.patient(client);
    JsonNode answer;
    do {
      answer = patient.json(first);
    } while (!answer.hasNonNull("publication"));
    Display.note(dataset + " is followed.");
    Display.line(answer.path("publication").asString());
  }
}
