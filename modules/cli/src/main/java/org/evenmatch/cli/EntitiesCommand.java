package org.evenmatch.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.Client;
import org.evenmatch.client.JobRead;
import org.evenmatch.entity.stored.LargestEntities.Sized;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = "Write every record's entity: id, entity_id. Name the largest entities.",
    footer = {
      "%nExamples:",
      "  evenmatch entities job-1 --out entities.csv",
      "  evenmatch entities job-1 --min-score 8 --format parquet --out entities/"
    })
final class EntitiesCommand implements Callable<Integer> {
  static final int NAMED = 3;
  private static final Duration NOTE_PATIENCE = Duration.ofSeconds(3);

  @Parameters(paramLabel = "JOB")
  private String job;

  @Option(
      names = "--min-score",
      paramLabel = "S",
      description = "Join the pairs scoring at least S. Default: the job's threshold.")
  private @Nullable Double minScore;

  @Mixin private TableOutput output;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    output.format();
    try (Client client = connection.client();
        JobRead read = new JobRead(client, job)) {
      output.write(read.export("entities", minScore, output.format()));
      noteLargest(client.withPatience(NOTE_PATIENCE), read);
    }
    return 0;
  }

  static void note(List<Sized> largest) {
    if (!largest.isEmpty()) {
      Display.note(
          largest.stream()
              .map(each -> each.entityId() + " (" + Display.count(each.size(), "record") + ")")
              .collect(Collectors.joining(", ", "Largest entities: ", "")));
    }
  }

  /** A giant entity is the usual sign of a bad rule. The table is whole even if this fails. */
  private void noteLargest(Client client, JobRead read) {
    try {
      JsonNode found =
          client.json(
              read.get("entities", "largest").with("min_score", minScore).with("limit", NAMED));
      note(
          found
              .path("entities")
              .valueStream()
              .map(each -> new Sized(each.path("entity_id").asString(), each.path("size").asLong()))
              .toList());
    } catch (Failure failure) {
      Display.warn(
          "the table is whole, but its largest entities are unknown: " + failure.getMessage());
    }
  }
}
