package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.api.ExampleCalls.BOOKS;
import static org.evenmatch.api.ExampleCalls.JOB;
import static org.evenmatch.api.ExampleCalls.MARKUP;
import static org.evenmatch.api.ExampleCalls.example;
import static org.evenmatch.api.ExampleCalls.thirty;

import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Parallel;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.evenmatch.client.UploadBody;
import org.evenmatch.local.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The commands, the API and the page, on a real cluster. */
class ApiIT {
  private static final List<String> PAIRS =
      List.of("a,\"b,\"\"2\",2.5", "c,d,2.5", MARKUP + ",a,-4", MARKUP + ",\"b,\"\"2\",-4");

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static String job;

  @BeforeAll
  static void runAJob() throws IOException {
    cluster = TestCluster.start(folder, 3);
    Files.writeString(folder.resolve("books.csv"), BOOKS);
    Files.writeString(folder.resolve("job.yaml"), JOB);
    cluster.run("load", "books", "books.csv").ok();
    String printed = cluster.run("run", "job.yaml").ok();
    assertThat(printed).matches("job-[0-9]+\n");
    job = printed.strip();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void otherRunsAreListedOnRequestAndCanBeCancelled() {
    cluster.run("entities", job).ok();
    assertThat(cluster.run("jobs").ok()).contains(job).doesNotContain("entities-");
    String run =
        cluster
            .run("jobs", "--all")
            .ok()
            .lines()
            .filter(row -> row.startsWith("entities-"))
            .findFirst()
            .orElseThrow()
            .split(" ", -1)[0];
    try (Client client = cluster.connect("cluster.yaml")) {
      assertThat(client.json(ApiCall.post("jobs", run, "cancel")).get("job").asString())
          .isEqualTo(run);
      assertThatThrownBy(() -> client.json(ApiCall.delete("jobs", run)))
          .hasMessageContaining("there is no job");
    }
  }

  @Test
  void writesPairsAndEntities() throws IOException {
    assertThat(rows(cluster.run("pairs", job).ok(), "id_l,id_r,score"))
        .containsExactlyInAnyOrderElementsOf(PAIRS);
    assertThat(
            rows(
                cluster
                    .run("pairs", job, "--record", "c", "--record", "d", "--record", "lone")
                    .ok(),
                "id_l,id_r,score"))
        .containsExactly("c,d,2.5");
    assertThat(cluster.run("pairs", job, "--min-score", "3").ok()).isEqualTo("id_l,id_r,score\n");
    assertThat(cluster.run("pairs", job, "--min-score", "-4", "--format", "jsonl").ok().lines())
        .hasSize(4);
    cluster.run("entities", job, "--out", "entities.csv").ok();
    assertThat(rows(Files.readString(folder.resolve("entities.csv")), "id,entity_id"))
        .containsExactlyInAnyOrder(
            "a,a", "\"b,\"\"2\",a", "c,c", "d,c", "lone,lone", MARKUP + "," + MARKUP);
  }

  @Test
  void exportsAFolderOfParquetAndNeverOverwritesOne() throws IOException {
    cluster.run("entities", job, "--out", "parts/").ok();
    List<String> load = new ArrayList<>(List.of("load", "exported", "--json"));
    try (Stream<Path> parts = Files.list(folder.resolve("parts"))) {
      parts.map(Path::toString).forEach(load::add);
    }
    assertThat(cluster.run(load.toArray(String[]::new)).json().get("records").asInt()).isEqualTo(6);
    assertThat(cluster.run("pairs", job, "--out", "parts/").exit()).isEqualTo(2);
    assertThat(folder).isDirectoryNotContaining("glob:**.incomplete*");
  }

  @Test
  void loadsFromAPipeAndListsRejects() throws Exception {
    Process load =
        cluster
            .command("load", "piped", "-", "--format", "jsonl", "--rejects", "rejects.csv")
            .start();
    try (OutputStream pipe = load.getOutputStream()) {
      pipe.write(
          "{\"id\": 1}\n{\"id\": 1}\n{\"title\": \"no id\"}\n".getBytes(StandardCharsets.UTF_8));
    }
    assertThat(load.waitFor()).isZero();
    assertThat(load.errorReader().readAllAsString())
        .contains("2 records", "1 row displaced", "1 rejected");
    assertThat(Files.readString(folder.resolve("rejects.csv"))).contains("stdin,line 3,");
    Files.writeString(folder.resolve("ids.txt"), "1\n7\n");
    assertThat(cluster.run("delete", "piped", "ids.txt").err())
        .contains("Deleted 1 from piped; 1 unknown");
    cluster.run("drop", "dataset", "piped").ok();
    assertThat(cluster.run("datasets").ok()).contains("books").doesNotContain("piped");
  }

  @Test
  void printsReportsForPeople() {
    assertThat(cluster.run("preview", "job.yaml").ok()).contains("title=\"Poems\"");
    assertThat(cluster.run("report", job).ok()).contains("committed", "node3");
    assertThat(cluster.run("explain", job, "a", MARKUP).ok()).contains("1995", "no match");
    assertThat(cluster.run("explain", job, "a", "lone").ok()).contains("Never compared");
    assertThat(cluster.run("verify", job).ok()).contains("4 pairs");
  }

  @Test
  void exitsWithTheCodeOfEachFailure() throws IOException {
    Files.writeString(folder.resolve("bad.csv"), "id,title\n1,fine\n,no id\n");
    TestCluster.Result bad = cluster.run("load", "refused", "books.csv", "bad.csv");
    assertThat(bad.exit()).isEqualTo(2);
    assertThat(bad.err()).contains("bad.csv, line 3");
    assertThat(cluster.run("datasets", "refused").exit()).isEqualTo(2);
    assertThat(cluster.run("report", "job-999").exit()).isEqualTo(2);
    assertThat(cluster.run("pairs", job, "--format", "pdf").exit()).isEqualTo(2);
    assertThat(cluster.run("cancel", job).exit()).isEqualTo(2);

    // Five billion pairs of long, distinct texts take hours of processor time, so the job is still
    // running when it is cancelled.
    Random random = new Random(1);
    Files.write(
        folder.resolve("big.csv"),
        Stream.concat(
                Stream.of("id,title,year"),
                IntStream.range(0, 100_000).mapToObj(i -> i + ",x," + new BigInteger(500, random)))
            .toList());
    Files.writeString(
        folder.resolve("big.yaml"),
        JOB.replace("books", "big").replace("exact: true", "jaro_winkler: 0.8"));
    cluster.run("load", "big", "big.csv").ok();
    String slow = cluster.run("run", "big.yaml", "--detach").ok().strip();
    TestCluster.Result early = cluster.run("pairs", slow);
    cluster.run("cancel", slow).ok();
    assertThat(early.exit()).isEqualTo(3);
    assertThat(early.out()).isEmpty();
    assertThat(cluster.run("wait", slow).exit()).isEqualTo(4);
    assertThat(cluster.run("entities", slow, "--out", "never.csv").exit()).isEqualTo(4);
    assertThat(folder.resolve("never.csv")).doesNotExist();
  }

  @Test
  void everyOperationAnswersAsDescribedAndOnlyReadsAreOpenToTheReadOnlyCredential()
      throws IOException {
    Description description = new Description();
    List<Description.Operation> operations = new ArrayList<>(description.operations());
    operations.removeIf(operation -> operation.path().matches("/v1/(backups|restores).*"));
    operations.sort(Comparator.comparing(operation -> operation.method().equals("DELETE")));
    try (Client client = cluster.connect("cluster.yaml");
        Client reader = cluster.connect("read-only.yaml");
        UploadBody books = new UploadBody(List.of(folder.resolve("books.csv")))) {
      JsonNode past = client.json(ApiCall.get("position")).get("position");
      client.json(books.in(ApiCall.post("datasets", "spare", "batches")));
      Files.writeString(
          folder.resolve("labelled.csv"),
          thirty(
              "id,title,year\n", "x%1$d,T%1$d,19%1$d\ny%1$d,T%1$d,19%1$d\nz%1$d,T%1$d,18%1$d\n"));
      cluster.run("load", "spare", "labelled.csv").ok();
      new ChangeSender(client)
          .apply(
              books.in(
                  ApiCall.post("datasets", "spare", "batches")
                      .with("source", "lib")
                      .with("after", 0)
                      .with("mark", "a=b")));
      ApiCall submit =
          ApiCall.post("jobs").sending("application/yaml", JOB.getBytes(StandardCharsets.UTF_8));
      JsonNode spare = client.json(submit);
      assertThat(client.json(submit)).as("a repeat under the same key").isEqualTo(spare);
      cluster.run("wait", spare.get("job").asString()).ok();
      cluster.run("publish", job).ok();
      for (Description.Operation operation : operations) {
        ApiCall call =
            operation.path().endsWith("{upload}")
                ? confirmation(client, books, past)
                : example(description, operation, spare.get("job").asString(), books, client);
        boolean changes = operation.body().has("x-changes");
        if (changes) {
          assertThatThrownBy(() -> reader.json(call)).hasMessageContaining("read-only");
        }
        Client caller = changes ? client : reader;
        caller.call(
            call,
            response -> {
              description.check(operation, response.contentType(), response.body().readAllBytes());
              return response;
            });
      }
    }
  }

  /** These operations depend on each other, and a restore needs an empty cluster. */
  @Test
  void backupsAndRestoresAnswerAsDescribed(@TempDir Path own) {
    Description description = new Description();
    List<Description.Operation> untried = new ArrayList<>(description.operations());
    try (TestCluster empty = TestCluster.start(own, 1);
        Client origin = cluster.connect("cluster.yaml");
        Client reader = cluster.connect("read-only.yaml");
        Client target = empty.connect("cluster.yaml")) {
      Function<ApiCall, byte[]> send =
          call -> {
            Description.Operation operation =
                description.operations().stream()
                    .filter(
                        each ->
                            each.method().equals(call.method())
                                && call.path().matches(each.path().replaceAll("\\{\\w+}", "[^/]+")))
                    .findAny()
                    .orElseThrow();
            untried.remove(operation);
            if (operation.body().has("x-changes")) {
              assertThatThrownBy(() -> reader.json(call)).hasMessageContaining("read-only");
            }
            return (call.path().contains("restores") ? target : origin)
                .call(
                    call,
                    response -> {
                      byte[] body = response.body().readAllBytes();
                      description.check(operation, response.contentType(), body);
                      return body;
                    });
          };
      Function<ApiCall, JsonNode> json = call -> JsonMapper.shared().readTree(send.apply(call));

      JsonNode moment = json.apply(ApiCall.post("backups"));
      String backup = moment.get("backup").asString();
      JsonNode begun =
          json.apply(
              ApiCall.post("restores")
                  .with("format", moment.get("format"))
                  .sending("application/octet-stream", moment.get("state").binaryValue()));
      String restore = begun.get("restore").asString();
      for (JsonNode missing : begun.get("missing")) {
        String name = missing.asString();
        byte[] file = send.apply(ApiCall.get("backups", backup, "file").with("name", name));
        JsonNode checksum =
            json.apply(ApiCall.get("backups", backup, "checksum").with("name", name)).get("crc32c");
        ApiCall add =
            ApiCall.post("restores", restore, "file")
                .with("name", name)
                .with("size", file.length)
                .sending("application/octet-stream", file);
        assertThatThrownBy(() -> target.json(add.with("crc32c", checksum.asLong() ^ 1)))
            .hasMessageContaining("checksum");
        assertThat(json.apply(add.with("crc32c", checksum)).get("name")).isEqualTo(missing);
      }
      for (ApiCall call :
          List.of(
              ApiCall.post("backups", backup),
              ApiCall.delete("backups", backup),
              ApiCall.post("restores", restore))) {
        assertThat(json.apply(call)).hasSize(1);
      }
      assertThat(target.json(ApiCall.get("jobs", job, "verification")).get("ok").asBoolean())
          .isTrue();
    }
    assertThat(untried)
        .noneMatch(operation -> operation.path().matches("/v1/(backups|restores).*"));
  }

  @Test
  void oneKeyServesEachKindOfRequestOnce() {
    try (Client client = cluster.connect("cluster.yaml")) {
      client.json(keyed("/v1/datasets/keyed/batches", BOOKS).with("format", "csv"));
      JsonNode deletion =
          new ChangeSender(client).apply(keyed("/v1/datasets/keyed/deletions", "a\n"));
      assertThat(deletion.get("deletions").asInt()).isEqualTo(1);
      assertThat(client.json(keyed("/v1/datasets/keyed/deletions", "a\n"))).isEqualTo(deletion);

      String file = JOB.replace("books", "keyed");
      String keyed = client.json(keyed("/v1/jobs", file)).get("job").asString();
      assertThat(client.json(keyed("/v1/previews", file)).get("records").asInt()).isEqualTo(5);
      cluster.run("wait", keyed).ok();
      assertThatThrownBy(() -> client.json(keyed("/v1/jobs", JOB)))
          .hasMessageContaining(keyed + " from another job file");
      ApiCall drop = ApiCall.delete("datasets", "keyed");
      new ChangeSender(client).apply(drop);
      assertThat(client.json(keyed("/v1/jobs", file)).get("job").asString()).isEqualTo(keyed);

      cluster.run("drop", "job", keyed).ok();
      byte[] books = BOOKS.getBytes(StandardCharsets.UTF_8);
      new ChangeSender(client)
          .apply(
              ApiCall.post("datasets", "keyed", "batches")
                  .with("format", "csv")
                  .sending("text/csv", books));
      client.json(drop);
      assertThat(cluster.run("datasets").ok()).contains("keyed");
      assertThat(client.json(keyed("/v1/jobs", file)).get("job").asString()).isEqualTo(keyed);
      assertThat(cluster.run("jobs").ok()).doesNotContain("keyed");
    }
  }

  @Test
  void everyAttemptAtAPreviewIsAnsweredWhileTheOthersStillWait() {
    try (Client client = cluster.connect("cluster.yaml")) {
      List<Integer> attempts = IntStream.range(0, 40).boxed().toList();
      assertThat(Parallel.map(attempts, 8, _ -> client.json(keyed("/v1/previews", JOB))))
          .allMatch(preview -> preview.get("pairs").asInt() == PAIRS.size());
    }
  }

  private static ApiCall keyed(String path, String body) {
    return new ApiCall("POST", path, List.of(), null, "tonight")
        .sending("text/plain", body.getBytes(StandardCharsets.UTF_8));
  }

  /** The call that confirms a load which was sent at a position long past. */
  private static ApiCall confirmation(Client client, UploadBody books, JsonNode past) {
    JsonNode overtaken =
        client.json(books.in(ApiCall.post("datasets", "spare", "batches").with("position", past)));
    return ApiCall.post("datasets", "spare", "uploads", overtaken.get("upload").asString())
        .with("position", overtaken.get("position"));
  }

  @Test
  void servesMetrics() {
    try (Client client = cluster.connect("read-only.yaml")) {
      ByteArrayOutputStream text = new ByteArrayOutputStream();
      // Only the leader counts the nodes, and a busy machine can cause an election.
      cluster.await(
          "a leader in the metrics",
          _ -> {
            text.reset();
            for (JsonNode node : client.json(ApiCall.get("cluster")).get("nodes")) {
              client.download(
                  ApiCall.forward("/metrics", null),
                  List.of(node.get("address").asString()),
                  (bytes, length) -> text.write(bytes, 0, length));
            }
            return text.toString(StandardCharsets.UTF_8).contains("\nevenmatch_leader 1.0\n");
          });
      assertThat(text.toString(StandardCharsets.UTF_8))
          .contains("\nevenmatch_ready 1.0\n", "\nevenmatch_comparisons_total ")
          .containsOnlyOnce("evenmatch_nodes{state=\"up\"} 3.0");
    }
  }

  @Test
  void thePageNeedsItsSecretAndShowsRecordsAsText() throws IOException {
    Process ui = cluster.command("ui", "--no-browser").start();
    try (BufferedReader out = ui.inputReader()) {
      URI page = URI.create(out.readLine());
      assertThat(status(page.resolve("v1/jobs"), "GET")).isEqualTo(200);
      assertThat(status(page.resolve("/v1/jobs"), "GET")).isEqualTo(403);
      assertThat(status(page.resolve("v1/jobs/" + job), "DELETE")).isEqualTo(405);
      try (Browser browser = new Browser()) {
        browser.open(page + "#/cluster");
        browser.find("a[href='#/job/" + job + "']");
        assertThat(browser.text()).contains("3 of 3", "books");
        browser.finishPage("cluster");

        browser.open(page + "#/job/" + job);
        browser.find("form input").sendKeys("a", Keys.ENTER);
        browser.await("Largest blocks", "Score 2.5");
        browser.find("#explanation table");
        browser.find(".members");
        assertThat(browser.text())
            .contains("a, with 2 records", MARKUP, "<b>Bold</b>", "Score 2.5: a match");
        assertThat(browser.count("main img, td b")).isZero();
        browser.finishPage("job");
      }
    } finally {
      ui.destroy();
    }
  }

  private static int status(URI uri, String method) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection();
    connection.setRequestMethod(method);
    return connection.getResponseCode();
  }

  /** The rows of a CSV table, with whole scores written as integers. */
  private static List<String> rows(String csv, String header) {
    assertThat(csv).startsWith(header + "\n");
    return csv.lines().skip(1).map(row -> row.replaceFirst("\\.0$", "")).toList();
  }
}
