package org.evenmatch.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    description = "Show what a job would cost: run its analysis and its plan, and score nothing.",
    footer = "%nExample:%n  evenmatch preview job.yaml")
final class PreviewCommand implements Callable<Integer> {
  @Parameters(paramLabel = "JOB.yaml", description = "The job file. - is standard input.")
  private Path file;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Option(
      names = "--matrix",
      paramLabel = "FILE",
      description = "Also write the records of each split block in each input partition, as CSV.")
  private @Nullable Path matrix;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    ApiCall call = RunCommand.post("previews", RunCommand.read(file));
    try (Client client = connection.client();
        SideTable table = matrix == null ? null : new SideTable(matrix, List.of(file))) {
      ObjectNode preview = (ObjectNode) client.json(call.with("matrix", matrix != null));
      if (table != null) {
        table.publish(
            List.of("rule", "key", "partition", "records"), cells(preview.remove("matrix")));
      }
      if (json) {
        Display.json(preview);
      } else {
        print(preview);
      }
      ReportCommand.warn(preview);
    }
    return 0;
  }

  private static List<List<String>> cells(JsonNode rows) {
    List<List<String>> cells = new ArrayList<>();
    for (JsonNode row : rows) {
      String rule = row.path("key").path("rule").asString();
      String key = Display.texts(row.path("key").path("values"), " | ");
      for (int cell = 0; cell < row.path("partitions").size(); cell++) {
        cells.add(
            List.of(
                rule,
                key,
                row.path("partitions").path(cell).asString(),
                row.path("records").path(cell).asString()));
      }
    }
    return cells;
  }

  private static void print(JsonNode preview) {
    Display.fact("Records", Display.count(preview.path("records")));
    Display.fact(
        "Blocks",
        Display.count(preview.path("blocks"))
            + ", "
            + Display.count(preview.path("split_blocks"))
            + " of them split");
    Display.fact("Pairs", Display.count(preview.path("pairs")));
    Display.fact("Pairs at most", Display.count(preview.path("pairs_at_most")));
    Display.fact("To move", Display.bytes(preview.path("bytes_to_move")));
    double estimate = preview.path("bytes_to_store").asDouble(0);
    Display.fact(
        "To store",
        "likely %s to %s".formatted(Display.bytes(estimate / 2), Display.bytes(estimate * 2)));
    Display.fact(
        "Balance",
        "%s times the mean on the busiest of %s"
            .formatted(
                Display.decimal(preview.path("planned_balance").asDouble()),
                Display.count(preview.path("workers"), "worker")));
    ReportCommand.printRulesAndFields(preview);
    List<List<String>> blocks = new ArrayList<>();
    for (JsonNode block : preview.path("largest_blocks")) {
      blocks.add(
          List.of(
              Display.count(block.path("records")),
              Display.count(block.path("owned_pairs")),
              Display.count(block.path("sub_blocks")),
              Display.count(block.path("workers")),
              ExplainCommand.key(block.path("key"))));
    }
    Display.line("\nLargest blocks");
    Display.table(List.of(">RECORDS", ">OWNED PAIRS", ">SUB-BLOCKS", ">WORKERS", "KEY"), blocks);
  }
}
