package org.evenmatch.cli;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.JobRead;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@Command(
    description =
        "Show where a job most likely erred: its largest entities, and the pairs nearest its threshold.",
    footer = "%nExample:%n  evenmatch review job-1 --limit 20")
final class ReviewCommand implements Runnable {
  @Parameters(paramLabel = "JOB")
  private String job;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The rows of each list, up to 100. Default: 10.")
  private int limit = 10;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    ObjectNode lists = JsonNodeFactory.instance.objectNode();
    try (Client client = connection.client();
        JobRead read = new JobRead(client, job)) {
      ApiCall nearest = read.get("pairs", "nearest").with("limit", limit);
      lists.set("largest", client.json(read.get("entities", "largest").with("limit", limit)));
      lists.set("above", client.json(nearest));
      lists.set("below", client.json(nearest.with("below", true)));
    }
    if (json) {
      Display.json(lists);
      return;
    }
    print(
        "Largest entities",
        lists.path("largest"),
        "entities",
        List.of("ENTITY", ">RECORDS"),
        entity -> List.of(entity.path("entity_id").asString(), Display.count(entity.path("size"))));
    printPairs("Weakest matches", lists.path("above"));
    printPairs("Near misses", lists.path("below"));
  }

  private static void printPairs(String title, JsonNode list) {
    Display.line("");
    print(
        title,
        list,
        "pairs",
        List.of("ID_L", "ID_R", ">SCORE"),
        pair ->
            Stream.of("id_l", "id_r", "score").map(name -> pair.path(name).asString()).toList());
  }

  private static void print(
      String title,
      JsonNode list,
      String rows,
      List<String> header,
      Function<JsonNode, List<String>> row) {
    boolean none = list.path(rows).isEmpty();
    Display.line(
        title
            + (list.path("complete").asBoolean(true) ? "" : ", from a sample")
            + (none ? ": none." : ":"));
    if (!none) {
      Display.table(header, list.path(rows).valueStream().map(row).toList());
    }
  }
}
