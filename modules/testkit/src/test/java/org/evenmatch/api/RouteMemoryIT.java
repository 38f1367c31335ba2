package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.local.TestCluster;
import org.evenmatch.rpc.FreePorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Calls every route many times at once, on a small node with long ids, wide records and many
 * fields. A new route is called too, and fails the test until it gets what it needs to answer.
 */
class RouteMemoryIT {
  private static final int AT_ONCE = 6;
  private static final int ALIKE = 490;
  private static final String JOB =
      "{dataset: books, blocking: [[title]], threshold: 1, entities: {one_per_source: false},"
          + " compare: [{field: title, levels: [{exact: true, weight: 2}]}]}";

  /** These need an empty cluster, or a load that was overtaken. */
  private static final String UNREACHED = "/v1/restores.*|.*/uploads/.*";

  @TempDir Path folder;

  private final Description description = new Description();

  @Test
  void everyRouteAnswersOrNamesALimit() throws IOException {
    try (TestCluster cluster = new TestCluster(folder)) {
      String port = "--base-port=" + FreePorts.find(10);
      cluster
          .cluster("start", "--nodes=1", "--tolerate=0", "--threads=4", "--memory=512m", port)
          .ok();
      writeBooks();
      cluster.run("load", "books", "books", "--source=s").ok();
      Files.writeString(folder.resolve("job.yaml"), JOB);
      String job = cluster.run("run", "job.yaml").ok().strip();
      cluster.run("publish", job).ok();
      writePeople();
      cluster.run("load", "people", "people.csv").ok();

      try (Client client = cluster.connect("cluster.yaml")) {
        suggestOften(client);
        description.operations().stream()
            .filter(operation -> !operation.path().matches(UNREACHED))
            .sorted(Comparator.comparingInt(RouteMemoryIT::stage))
            .forEach(operation -> callOften(client, operation, job));
      }

      assertThat(
              Files.readString(cluster.dir().resolve(cluster.nodes("up").getFirst(), "node.log")))
          .doesNotContain("OutOfMemoryError", "heap is full");
    }
  }

  /** The books are too alike for a suggestion to get as far as its training. */
  private static void suggestOften(Client client) {
    List<JsonNode> suggestions =
        Parallel.map(
            IntStream.range(0, AT_ONCE).boxed().toList(),
            AT_ONCE,
            _ -> client.json(ApiCall.post("datasets", "people", "suggestions")));
    assertThat(suggestions)
        .allSatisfy(each -> assertThat(each.get("matches").asLong()).isPositive());
  }

  /** Reads come before the changes, and removals last. */
  private static int stage(Description.Operation operation) {
    if (!operation.body().has("x-changes")) {
      return 0;
    }
    return operation.method().equals("DELETE") ? 2 : 1;
  }

  private void callOften(Client client, Description.Operation operation, String job) {
    boolean table =
        stage(operation) == 0 && description.parameters(operation, "query").contains("format");
    for (String format : table ? List.of("csv", "parquet") : List.of("csv")) {
      ApiCall call = call(client, operation, job, format);
      Parallel.map(
          IntStream.range(0, AT_ONCE).boxed().toList(),
          AT_ONCE,
          _ -> {
            try {
              send(client, call);
            } catch (Failure failure) {
              assertThat(failure.kind().exitCode())
                  .as("%s: %s", operation.name(), failure)
                  .isEqualTo(2);
              // A training or a suggestion ends so only after it has worked through its sample.
              boolean worked =
                  failure.getMessage().contains("too few duplicates")
                      || failure.getMessage().startsWith("no column can tell records apart");
              if (!worked && (stage(operation) == 0 || call.body() != null)) {
                assertThat(failure).as(operation.name()).hasMessageContaining("limit of");
                assertThat(format).as("%s: %s", operation.name(), failure).isEqualTo("parquet");
              }
            }
            return true;
          });
    }
  }

  private static void send(Client client, ApiCall call) {
    if (call.path().matches(".*/(records|merged)/parts")) {
      String export = client.json(call).get("export").asString();
      client.json(ApiCall.delete("exports", export, "readers", "me"));
    } else {
      client.call(call, response -> response.body().transferTo(OutputStream.nullOutputStream()));
    }
  }

  private ApiCall call(Client client, Description.Operation operation, String job, String format) {
    if (operation.path().contains("/follow")) {
      String path = operation.path().replace("{dataset}", "followed");
      return ExampleCalls.following(operation.method(), path, client);
    }
    if (operation.path().endsWith("/old-ids")) {
      return ExampleCalls.importing(operation, client);
    }
    Map<String, String> values = new HashMap<>();
    values.putAll(Map.of("job", job, "dataset", "books", "reader", "me", "publication", "1"));
    values.putAll(Map.of("record", "s:" + id(0), "id_l", "s:" + id(0), "id_r", "s:" + id(1)));
    values.putAll(Map.of("where", "title=poems", "format", format, "since", "0", "before", "1"));
    values.put("file", "a.csv");
    if (operation.path().endsWith("/harvest")) {
      values.putAll(Map.of("limit", "32768", "before", Long.toString(Long.MAX_VALUE)));
    }
    values.put("position", client.json(ApiCall.get("position")).get("position").asString());
    String path = operation.path().replace("{file}", "main.js");
    if (path.endsWith("/progress")) {
      values.put("source", "s");
    }
    if (path.contains("{export}")) {
      ApiCall begin = ApiCall.get("datasets", "books", "records", "parts").with("format", format);
      values.put("export", client.json(begin.with("reader", "me")).get("export").asString());
    }
    if (path.contains("{backup}")) {
      JsonNode backup = client.json(ApiCall.post("backups"));
      values.put("backup", backup.get("backup").asString());
      values.put("name", backup.at("/files/0/name").asString());
    }
    for (Map.Entry<String, String> value : values.entrySet()) {
      path = path.replace("{" + value.getKey() + "}", value.getValue());
    }
    ApiCall call =
        new ApiCall(operation.method(), path, List.of(), null, UUID.randomUUID().toString());
    for (String name : description.parameters(operation, "query")) {
      call = call.with(name, values.get(name));
    }
    return operation.body().has("requestBody") ? withBody(call) : call;
  }

  private static ApiCall withBody(ApiCall call) {
    String records =
        IntStream.range(0, 500)
            .mapToObj(i -> i + ",Poems\n")
            .collect(Collectors.joining("", "id,title\n", ""));
    String last = call.path().substring(call.path().lastIndexOf('/') + 1);
    String body =
        switch (last) {
          case "jobs", "previews", "trainings" -> JOB;
          case "search" -> "q=title%3Dpoems";
          case "find" -> "where=title%3Dpoems";
          case "pairs" -> "record=s:" + id(2);
          case "evaluations", "suggestions" -> "id_l,id_r\ns:%s,s:%s\n".formatted(id(0), id(1));
          case "overrides" -> "{\"action\": \"apart\", \"ids\": [\"s:w1\", \"s:w2\"]}";
          case "table" -> "decision,id_l,id_r\napart,s:w3,s:w4\n";
          case "bundles" ->
              "--b\r\nContent-Disposition: form-data; name=t; filename=a.csv\r\n\r\n%s\r\n--b--\r\n"
                  .formatted(records);
          default -> records;
        };
    return call.sending(
        last.equals("bundles") ? "multipart/form-data; boundary=b" : "text/plain",
        body.getBytes(StandardCharsets.UTF_8));
  }

  private void writeBooks() throws IOException {
    Path books = Files.createDirectory(folder.resolve("books"));
    StringBuilder rows = new StringBuilder("id,title,text\n");
    IntStream.range(0, ALIKE).forEach(i -> rows.append(id(i)).append(",Poems,\n"));
    IntStream.range(0, 12)
        .forEach(i -> rows.append("w%d,Wide poems,%s\n".formatted(i, "x".repeat(1 << 20))));
    Files.writeString(books.resolve("long.csv"), rows);
    for (int file = 0; file < 30; file++) {
      String names =
          IntStream.range(990 * file, 990 * (file + 1))
              .mapToObj(field -> ",f" + field)
              .collect(Collectors.joining());
      Files.writeString(
          books.resolve(file + ".csv"), "id%s\nm%d%s\n".formatted(names, file, ",v".repeat(990)));
    }
  }

  /** The example's people, with long ids. A few of them have a wide note. */
  private void writePeople() throws IOException {
    List<String> rows = new ArrayList<>();
    for (String file : List.of("customers", "signups")) {
      List<String> lines = Files.readAllLines(Path.of("examples/people", file + "-20270104.csv"));
      if (rows.isEmpty()) {
        rows.add(lines.getFirst() + ",note");
      }
      for (String line : lines.subList(1, lines.size())) {
        rows.add(id(0) + line + "," + (rows.size() % 50 == 0 ? "x".repeat(1 << 20) : ""));
      }
    }
    Files.write(folder.resolve("people.csv"), rows);
  }

  private static String id(int number) {
    return "i".repeat(1000) + number;
  }
}
