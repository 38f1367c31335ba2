package org.evenmatch.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.evenmatch.client.Call;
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

  @Mixin private Connection connection;

  @Override
  public void run() {
    try (Client client = connection.client()) {
      JsonNode answer =
          client.json(dataset == null ? Call.get("datasets") : Call.get("datasets", dataset));
      if (json) {
        Display.json(answer);
      } else if (dataset == null) {
        printSources(answer.path("datasets").values());
      } else {
        printSources(List.of(answer));
        Display.line("\nFields: " + Display.texts(answer.path("fields"), ", ") + "\n");
        printBatches(answer.path("batches"));
      }
    }
  }

  private static void printSources(Collection<JsonNode> datasets) {
    List<List<String>> rows = new ArrayList<>();
    for (JsonNode set : datasets) {
      String name = set.path("name").asString();
      rows.add(row(name, "(all)", set.path("counts")));
      for (JsonNode source : set.path("sources")) {
        rows.add(row(name, source.path("name").asString(), source.path("counts")));
      }
    }
    Display.table(List.of("DATASET", "SOURCE", ">BATCHES", ">LOADED", ">DELETED", ">SIZE"), rows);
  }

  private static void printBatches(JsonNode batches) {
    List<List<String>> rows = new ArrayList<>();
    for (JsonNode batch : batches) {
      List<String> row =
          row(
              batch.path("batch").asString(),
              batch.path("source").asString(""),
              batch.path("counts"));
      row.set(2, batch.path("replaces").asBoolean() ? "yes" : "");
      rows.add(row);
    }
    Display.table(List.of(">BATCH", "SOURCE", "REPLACES", ">LOADED", ">DELETED", ">SIZE"), rows);
  }

  private static List<String> row(String name, String source, JsonNode counts) {
    return Arrays.asList(
        name,
        source,
        Display.count(counts.path("batches")),
        Display.count(counts.path("records")),
        Display.count(counts.path("deletions")),
        Display.bytes(counts.path("bytes")));
  }
}
