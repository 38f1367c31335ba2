package org.evenmatch.cli;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.Export;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.generate.Night;
import org.evenmatch.generate.PartWriter;
import org.evenmatch.local.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(
    description = "Match a made-up catalog on five local nodes, and remove them again.",
    footer = "%nExample:%n  evenmatch demo")
final class DemoCommand implements Callable<Integer> {
  private static final int NODES = 5;
  private static final int BAR_WIDTH = 24;
  private static final int ENTITIES_SHOWN = 3;
  private static final int ENTITY_SIZE = 3;

  @Option(
      names = "--scale",
      paramLabel = "S",
      description = "The share of 900 million records, up to 0.001. Default: ${DEFAULT-VALUE}.")
  private BigDecimal scale = new BigDecimal("0.0002");

  @Override
  public Integer call() throws IOException {
    if (scale.doubleValue() > 0.001) {
      throw Failure.badInput(
          "the demo's scale is at most 0.001; 'evenmatch generate' goes further");
    }
    Night night = Night.atScale(scale.doubleValue(), 1);
    TemporaryCluster scratch = new TemporaryCluster();
    Display.note("Generating " + Display.count(night.records()) + " records.");
    List<PartWriter.SourceFile> sources =
        new PartWriter(night, 1).writeRecords(0, scratch.folder(), false);
    Display.note("Starting " + NODES + " nodes.");
    LocalCluster cluster = scratch.start(NODES, 2);
    try (Client client = ConnectionOptions.open(cluster.connectionFile())) {
      for (PartWriter.SourceFile source : sources) {
        ApiCall load =
            LoadCommand.request("catalog", ReadOptions.DEFAULT.withSource(source.source()));
        Display.note(LoadCommand.summary(LoadCommand.send(client, load, List.of(source.path()))));
      }
      byte[] yaml = Night.jobFile("catalog").getBytes(StandardCharsets.UTF_8);
      String job = RunCommand.submit(client, yaml);
      JobWatcher.await(client, job);
      printBalance(night, client.json(ApiCall.get("jobs", job, "report")));
      printEntities(entities(client, job), sources);
    }
    return 0;
  }

  private static void printBalance(Night night, JsonNode report) {
    if (report.path("pairs").asLong() != night.pairs()) {
      throw Failure.damaged(
          "the job found " + report.path("pairs") + " pairs, and the catalog has " + night.pairs());
    }
    JsonNode workers = report.path("workers");
    long[] planned = workers.valueStream().mapToLong(w -> w.path("comparisons").asLong()).toArray();
    long[] hashed = night.pairsIfHashedByKey(planned.length);
    double most = Math.max(most(planned), most(hashed));
    List<List<String>> rows = new ArrayList<>();
    for (int i = 0; i < planned.length; i++) {
      rows.add(
          List.of(
              workers.path(i).path("name").asString(),
              Display.bar(planned[i] / most, BAR_WIDTH),
              Display.count(planned[i]),
              Display.bar(hashed[i] / most, BAR_WIDTH),
              Display.count(hashed[i])));
    }
    rows.add(List.of("max/mean", "", imbalance(planned), "", imbalance(hashed)));
    Display.line(
        "\nComparisons of each worker, for all " + Display.count(night.pairs()) + " pairs:\n");
    Display.table(List.of("WORKER", "EVENMATCH", ">", "HASHING BY KEY", ">"), rows);
  }

  private static long most(long[] pairs) {
    return Arrays.stream(pairs).max().orElse(0);
  }

  private static String imbalance(long[] pairs) {
    return Display.decimal(most(pairs) / Arrays.stream(pairs).average().orElse(1));
  }

  /** The ids of each entity's records. */
  private static Collection<List<String>> entities(Client client, String job) {
    ByteArrayOutputStream table = new ByteArrayOutputStream();
    new Export(client, ApiCall.get("jobs", job, "entities"), TableFormat.JSONL, null)
        .writeTo(table);
    return table
        .toString(StandardCharsets.UTF_8)
        .lines()
        .map(JsonMapper.shared()::readTree)
        .collect(
            Collectors.groupingBy(
                row -> row.path("entity_id").asString(),
                TreeMap::new,
                Collectors.mapping(row -> row.path("id").asString(), Collectors.toList())))
        .values();
  }

  private static void printEntities(
      Collection<List<String>> entities, List<PartWriter.SourceFile> sources) throws IOException {
    List<List<String>> shown =
        entities.stream().filter(ids -> ids.size() == ENTITY_SIZE).limit(ENTITIES_SHOWN).toList();
    Set<String> wanted = shown.stream().flatMap(List::stream).collect(Collectors.toSet());
    Map<String, List<String>> records = new HashMap<>();
    for (PartWriter.SourceFile source : sources) {
      for (String line : Files.readAllLines(source.path())) {
        JsonNode book = JsonMapper.shared().readTree(line);
        String id = source.source() + ":" + book.path("id").asString();
        if (wanted.contains(id)) {
          records.put(
              id,
              List.of(
                  id,
                  book.path("year").asString(""),
                  book.path("author").asString(""),
                  book.path("title").asString("")));
        }
      }
    }
    List<List<String>> rows = new ArrayList<>();
    for (List<String> ids : shown) {
      ids.stream().sorted().map(records::get).forEach(rows::add);
      rows.add(List.of("", "", "", ""));
    }
    Display.line("\nThe records form " + Display.count(entities.size()) + " entities, such as:\n");
    Display.table(List.of("RECORD", "YEAR", "AUTHOR", "TITLE"), rows);
  }
}
