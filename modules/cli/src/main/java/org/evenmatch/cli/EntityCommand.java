package org.evenmatch.cli;

import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = {
      "Show an entity of the latest publication, with its members.",
      "An id that was merged away gives its successor."
    },
    footer =
        "%nExamples:%n  evenmatch entity catalog e3-17 --json%n  evenmatch entity catalog --record lib1:42")
final class EntityCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "DATASET")
  private String dataset;

  @Parameters(index = "1", arity = "0..1", paramLabel = "ENTITY_ID")
  private @Nullable String id;

  @Option(names = "--record", paramLabel = "ID", description = "Find the entity by this member.")
  private @Nullable String record;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    if ((id == null) == (record == null)) {
      throw Failure.badInput("give either ENTITY_ID or --record");
    }
    try (Client client = connection.client()) {
      JsonNode entity =
          client.json(
              ApiCall.get("datasets", dataset, "entity").with("id", id).with("record", record));
      if (json) {
        Display.json(entity);
      } else {
        JsonNode members = entity.path("members");
        Display.table(
            List.of(
                "Entity %s has %s:"
                    .formatted(
                        entity.path("entity_id").asString(),
                        Display.count(members.size(), "member"))),
            members.valueStream().map(member -> List.of(member.asString())).toList());
      }
    }
  }
}
