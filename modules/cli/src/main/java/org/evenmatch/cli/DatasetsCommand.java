package org.evenmatch.cli;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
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
    description = "List the data sets with their sources and counts, or one with its batches.",
    footer = "%nExamples:%n  evenmatch datasets%n  evenmatch datasets catalog --json")
final class DatasetsCommand implements Runnable {
  @Parameters(arity = "0..1", paramLabel = "DATASET")
  private @Nullable String dataset;

  @Option(names = "--json", description = "Print everything as JSON.")
  private boolean json;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    try (Client client = connection.client()) {
      JsonNode answer =
          client.json(dataset == null ? ApiCall.get("datasets") : ApiCall.get("datasets", dataset));
      if (json) {
        Display.json(answer);
      } else if (dataset == null) {
        printSources(answer.path("datasets").values());
        answer.path("dropped_but_published").forEach(name -> noteStillPublished(name.asString()));
      } else {
        printSources(List.of(answer));
        Display.line("\nFields: " + Display.texts(answer.path("fields"), ", ") + "\n");
        printBatches(answer.path("batches"));
      }
    }
  }

  static void noteStillPublished(String dataset) {
    Display.note(
        ("The publications of the dropped data set %s still hold its records and overrides."
                + " `evenmatch drop publications %s` removes them.")
            .formatted(dataset, dataset));
  }

  private static void printSources(Collection<JsonNode> datasets) {
    List<List<String>> rows = new ArrayList<>();
    for (JsonNode set : datasets) {
      String name = set.path("name").asString();
      rows.add(sourceRow(name, "(all)", set));
      for (JsonNode source : set.path("sources")) {
        rows.add(sourceRow(name, source.path("name").asString(), source));
      }
    }
    Display.table(
        List.of("DATASET", "SOURCE", ">LIVE", ">BATCHES", ">LOADED", ">DELETED", ">SIZE"), rows);
    printHeld(datasets);
  }

  private static void printHeld(Collection<JsonNode> datasets) {
    List<List<String>> rows = new ArrayList<>();
    for (JsonNode set : datasets) {
      for (JsonNode source : set.path("sources")) {
        if (source.has("held_since")) {
          Duration age =
              Duration.between(Instant.parse(source.path("held_since").asString()), Instant.now());
          rows.add(
              List.of(
                  set.path("name").asString(),
                  source.path("name").asString(),
                  ifKnown(source.path("held")),
                  "%dd %dh".formatted(age.toDays(), age.toHoursPart()),
                  source.path("held_because").asString()));
        }
      }
    }
    if (!rows.isEmpty()) {
      Display.line("");
      Display.table(List.of("DATASET", "SOURCE", ">HELD", ">AGE", "BECAUSE"), rows);
    }
  }

  private static List<String> sourceRow(String dataset, String name, JsonNode source) {
    JsonNode counts = source.path("counts");
    return List.of(
        dataset,
        name,
        ifKnown(source.path("live")),
        Display.count(counts.path("batches")),
        Display.count(counts.path("records")),
        Display.count(counts.path("deletions")),
        Display.bytes(counts.path("bytes")));
  }

  private static void printBatches(JsonNode batches) {
    Display.table(
        List.of(
            ">BATCH",
            "TIME",
            "SOURCE",
            "REPLACES",
            ">LOADED",
            ">ADDED",
            ">REPLACED",
            ">REMOVED",
            ">SIZE",
            "FILES"),
        batches.valueStream().map(DatasetsCommand::batchRow).toList());
  }

  private static List<String> batchRow(JsonNode batch) {
    return List.of(
        batch.path("batch").asString(),
        batch.path("time").asString("").replaceFirst("\\.[0-9]+", ""),
        batch.path("source").asString(""),
        batch.path("replaces").asBoolean() ? "yes" : "",
        Display.count(batch.at("/counts/records")),
        ifKnown(batch.path("added")),
        ifKnown(batch.path("replaced")),
        ifKnown(batch.path("removed")),
        Display.bytes(batch.at("/counts/bytes")),
        batch.path("merged").asBoolean() ? "(merged)" : Display.texts(batch.path("files"), ", "));
  }

  static String ifKnown(JsonNode count) {
    return count.isNumber() ? Display.count(count) : "";
  }
}
