package org.evenmatch.cli;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = {
      "Show each source's health, the stalest first.",
      "Its own duplicates and missing fields are those that the last survey found."
    },
    footer = "%nExample:%n  evenmatch sources catalog --survey")
final class SourcesCommand implements Runnable {
  private static final int FIELDS_NAMED = 4;

  @Parameters(paramLabel = "DATASET")
  private String dataset;

  @Option(
      names = "--survey",
      description = "First count duplicates and missing fields, which reads the whole publication.")
  private boolean survey;

  @Option(names = "--json", description = "Print everything as JSON.")
  private boolean json;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    try (Client client = connection.client()) {
      JsonNode health =
          client.json(
              survey
                  ? ApiCall.post("datasets", dataset, "sources", "survey")
                  : ApiCall.get("datasets", dataset, "sources"));
      if (json) {
        Display.json(health);
        return;
      }
      Display.table(
          List.of("SOURCE", ">LIVE", "LAST LOAD", ">REJECTED", ">HELD", ">DUPLICATES", "MISSING"),
          health
              .path("sources")
              .valueStream()
              .sorted(Comparator.comparing(SourcesCommand::lastLoad))
              .map(SourcesCommand::row)
              .toList());
      Display.note(
          health.hasNonNull("surveyed")
              ? "The last two columns are of publication %s."
                  .formatted(health.at("/surveyed/publication").asString())
              : "--survey fills the last two columns.");
    }
  }

  private static String lastLoad(JsonNode source) {
    return source.path("last_load").asString("").replaceFirst("\\.[0-9]+", "");
  }

  private static List<String> row(JsonNode source) {
    JsonNode missing = source.at("/survey/missing");
    String most =
        missing
            .propertyStream()
            .sorted(Comparator.comparingLong(field -> -field.getValue().asLong()))
            .limit(FIELDS_NAMED)
            .map(field -> field.getKey() + " (" + Display.count(field.getValue()) + ")")
            .collect(Collectors.joining(", "));
    return List.of(
        source.path("name").asString(),
        DatasetsCommand.ifKnown(source.path("live")),
        lastLoad(source),
        Display.count(source.path("rejected")),
        Display.count(source.path("held")),
        DatasetsCommand.ifKnown(source.at("/survey/duplicates")),
        missing.size() > FIELDS_NAMED ? most + ", ..." : most);
  }
}
