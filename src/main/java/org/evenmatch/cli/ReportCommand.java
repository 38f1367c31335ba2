package org.evenmatch.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.evenmatch.client.Call;
import org.evenmatch.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = "Show a job's state, times, sizes and workers, at any time.",
    footer = "%nExample:%n  evenmatch report job-1 --json")
final class ReportCommand implements Runnable {
  @Parameters(paramLabel = "JOB")
  private String job;

  @Option(names = "--json", description = "Print JSON, with the score histogram and the timeline.")
  private boolean json;

  @Mixin private Connection connection;

  @Override
  public void run() {
    try (Client client = connection.client()) {
      JsonNode report = client.json(Call.get("jobs", job, "report"));
      if (json) {
        Display.json(report);
      } else {
        print(report);
      }
    }
  }

  private static void print(JsonNode report) {
    Display.fact("Job", report.path("job").asString() + " on " + report.path("dataset").asString());
    Display.fact("State", report.path("state").asString());
    if (report.hasNonNull("error")) {
      Display.fact("Error", report.path("error").asString());
    }
    if (report.hasNonNull("waiting_for")) {
      Display.fact("Waiting for", report.path("waiting_for").asString());
    }
    Display.fact(
        "Seconds",
        report
            .path("seconds")
            .propertyStream()
            .map(phase -> phase.getKey() + " " + Display.decimal(phase.getValue().asDouble()))
            .collect(Collectors.joining(", ")));
    if (report.path("state").asString().equals("committed")) {
      Display.fact("Records", Display.count(report.path("records")));
      Display.fact("Pairs", Display.count(report.path("pairs")));
      Display.fact(
          "Result",
          Display.bytes(report.path("result_bytes"))
              + ", "
              + Display.bytes(report.path("stored_bytes"))
              + " with its copies");
      Display.fact(
          "Heavy copies",
          Display.count(report.path("heavy_copies"))
              + ", lower bound "
              + Display.count(report.path("heavy_copies_lower_bound")));
      printFields(report.path("fields"));
    }
    printWorkers(report.path("workers"));
  }

  static void printFields(JsonNode fields) {
    List<List<String>> rows = new ArrayList<>();
    for (JsonNode field : fields) {
      rows.add(
          List.of(
              field.path("name").asString(),
              Display.count(field.path("missing")),
              Display.count(field.path("not_numbers"))));
    }
    Display.line("");
    Display.table(List.of("FIELD", ">MISSING", ">NOT NUMBERS"), rows);
  }

  /** Such values silently cost their pairs a weight, and a stray space is enough to make one. */
  static void noteNotNumbers(JsonNode report) {
    for (JsonNode field : report.path("fields")) {
      if (field.path("not_numbers").asLong(0) > 0) {
        Display.note(
            "Warning: 'within' cannot read %s of '%s'. It takes plain decimals such as -12.5, without spaces."
                .formatted(
                    Display.count(field.path("not_numbers"), "value"),
                    field.path("name").asString()));
      }
    }
  }

  private static void printWorkers(JsonNode workers) {
    double mean =
        workers.valueStream().mapToLong(w -> w.path("comparisons").asLong()).average().orElse(0);
    List<List<String>> rows = new ArrayList<>();
    for (JsonNode worker : workers) {
      rows.add(
          List.of(
              worker.path("name").asString(),
              Display.count(worker.path("comparisons")),
              mean == 0 ? "" : Display.decimal(worker.path("comparisons").asLong() / mean),
              Display.decimal(worker.path("busy_seconds").asDouble()),
              Display.bytes(worker.path("bytes_sent"))));
    }
    Display.line("");
    Display.table(List.of("WORKER", ">COMPARISONS", ">OF MEAN", ">BUSY SECONDS", ">SENT"), rows);
  }
}
