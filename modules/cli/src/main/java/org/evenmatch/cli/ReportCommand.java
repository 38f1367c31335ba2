package org.evenmatch.cli;

import java.util.ArrayList;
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
    description = "Show a job's state, times, sizes and workers, at any time.",
    footer = "%nExample:%n  evenmatch report job-1 --json")
final class ReportCommand implements Runnable {
  @Parameters(paramLabel = "JOB")
  private String job;

  @Option(names = "--json", description = "Print JSON, with the score histogram and the timeline.")
  private boolean json;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    try (Client client = connection.client()) {
      JsonNode report = client.json(ApiCall.get("jobs", job, "report"));
      if (json) {
        Display.json(report);
      } else {
        print(report);
      }
      warn(report);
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
      if (report.hasNonNull("parent")) {
        Display.fact("Built on", report.path("parent").asString());
        Display.fact("Changed", Display.count(report.path("changed_records")));
      } else {
        Display.fact("Full because", report.path("full_because").asString());
      }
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
      printRulesAndFields(report);
    }
    printWorkers(report);
  }

  /** The blocking rules and compared fields of a report or a preview. */
  static void printRulesAndFields(JsonNode report) {
    Display.line("");
    Display.table(
        List.of(">RULE", ">RECORDS WITH A KEY"),
        report
            .path("rules")
            .valueStream()
            .map(rule -> List.of(rule.path("rule").asString(), Display.count(rule.path("records"))))
            .toList());
    List<List<String>> rows = new ArrayList<>();
    for (JsonNode field : report.path("fields")) {
      rows.add(
          List.of(
              field.path("name").asString(),
              Display.count(field.path("missing")),
              Display.count(field.path("not_numbers"))));
    }
    Display.line("");
    Display.table(List.of("FIELD", ">MISSING", ">NOT NUMBERS"), rows);
  }

  /** Writes the warnings of a report or a preview to standard error. */
  static void warn(JsonNode report) {
    report.path("warnings").forEach(warning -> Display.warn(warning.asString()));
  }

  private static void printWorkers(JsonNode report) {
    JsonNode workers = report.path("workers");
    double mean =
        workers.valueStream().mapToDouble(w -> w.path("comparisons").asLong()).sum()
            / Math.max(1, report.path("workers_used").asLong(workers.size()));
    List<List<String>> rows = new ArrayList<>();
    for (JsonNode worker : workers) {
      rows.add(
          List.of(
              worker.path("name").asString(),
              Display.count(worker.path("comparisons")),
              mean == 0 ? "" : Display.decimal(worker.path("comparisons").asLong() / mean),
              Display.decimal(worker.path("busy_seconds").asDouble()),
              Display.bytes(worker.path("bytes_sent")),
              worker.path("peers").asString("")));
    }
    Display.line("");
    Display.table(
        List.of("WORKER", ">COMPARISONS", ">OF MEAN", ">BUSY SECONDS", ">SENT", ">PEERS"), rows);
  }
}
