package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.evenmatch.local.TestCluster;
import org.evenmatch.match.Origin;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.order.NoteMismatch;
import org.evenmatch.metadata.order.OwnJobs;
import org.evenmatch.metadata.order.RenewBase;
import org.evenmatch.metadata.reference.ListReferences;
import org.evenmatch.metadata.run.ListRuns;
import org.evenmatch.table.FoldedLayers;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Standing orders on one real cluster. Each test has a data set of its own. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FollowIT {
  @TempDir static Path scratch;
  private static TestCluster cluster;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(scratch, 3);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void publishesEveryKindOfChangeUntilItIsStopped() throws IOException {
    ok("load", "a", rows("1,emma,x\n2,emma,y\n3,dune,y\n"), "--source", "s");
    fails(2, "not followed", "load", "a", rows("9,no,z\n"), "--source", "s", "--published");
    String mine = ok("run", job("a", "title"));
    assertThat(ok("follow", job("a", "title"))).isEqualTo("1");
    fails(2, "is followed", "publish", mine);

    ok("load", "a", rows("4,dune,z\n"), "--source", "s", "--published");
    assertThat(groups("a")).containsExactly("s:1 s:2", "s:3 s:4");
    ok("override", "a", "--apart", "s:1", "s:2", "--published");
    // The deletion starts a new base, whose jobs stay for as long as it takes.
    assertThat(jobs("a")).hasSize(2).contains(mine);
    ok("delete", "a", file("ids.txt", "3\n"), "--source", "s", "--published");
    assertThat(groups("a")).containsExactly("s:1", "s:2", "s:4");
    ok("undo", "a", "--source", "s", "--published");
    assertThat(order("a").path("publication").asLong()).isEqualTo(5);

    assertThat(ok("follow", job("a", "author"))).isEqualTo("6");
    assertThat(groups("a")).containsExactly("s:1", "s:2 s:3", "s:4");
    assertThat(jobs("a")).hasSize(2).contains(mine);
    fails(2, "nothing", "follow", job("a", "nothing"));
    ok("load", "a", rows("5,new,z\n"), "--source", "s", "--published");
    assertThat(groups("a")).containsExactly("s:1", "s:2 s:3", "s:4 s:5");

    ok("follow", "--stop", "a");
    assertThat(order("a").isMissingNode()).isTrue();
    ok("load", "a", rows("6,late,q\n"), "--source", "s");
    assertThat(ok("publish", ok("run", job("a", "author")))).isEqualTo("8");
  }

  @Test
  void aRevertOrADropEndsTheOrder() throws IOException {
    ok("load", "b", rows("1,emma,x\n"), "--source", "s");
    ok("follow", job("b", "title"));
    ok("load", "b", rows("2,emma,x\n"), "--source", "s", "--published");
    assertThat(ok("revert", "b")).isEqualTo("3");
    fails(2, "not followed", "follow", "--stop", "b");
    assertThat(ok("follow", job("b", "title"))).isEqualTo("4");
    ok("drop", "dataset", "b");
    assertThat(order("b").isMissingNode()).isTrue();
    assertThat(jobs("b")).isEmpty();
    assertThat(groups("b")).containsExactly("s:1 s:2");
  }

  @Test
  void anIdleOrderTrimsWhatIsOlderThanItsKeepButForTheLatestTwo() throws IOException {
    ok("load", "k", rows("1,emma,x\n"), "--source", "s");
    ok("follow", job("k", "title"), "--keep", "0.00001");
    ok("load", "k", rows("2,emma,x\n"), "--source", "s", "--published");
    ok("load", "k", rows("3,dune,x\n"), "--source", "s", "--published");
    cluster.await("a trim", _ -> ok("publications", "k").lines().count() == 1 + 2);
    fails(2, "oldest that is kept is 2", "published", "k", "--publication", "1");
    assertThat(ok("revert", "k")).isEqualTo("4");
    assertThat(groups("k")).containsExactly("s:1 s:2");
  }

  @Test
  void archivedPublicationsCanBeReadAndRevertedTo() throws IOException {
    ok("load", "e", rows("1,emma,x\n2,emma,x\n3,dune,x\n"), "--source", "s");
    ok("follow", job("e", "title"));
    ok("load", "e", rows("2,dune,austen\n"), "--source", "s", "--published");
    List<String> second = state("e");
    try (Client client = cluster.connect("cluster.yaml")) {
      for (int round = 0; round < 20; round++) {
        byte[] row =
            "id,title,author\n%d,t%d,y\n"
                .formatted(round % 5, round % 3)
                .getBytes(StandardCharsets.UTF_8);
        ApiCall load =
            ApiCall.post("datasets", "e", "batches").with("source", "s").with("file", "a.csv");
        new ChangeSender(client).apply(load.sending("text/csv", row));
        client.json(ApiCall.get("datasets", "e", "follow").with("wait", 60));
      }
      Metadata log = cluster.metadataAt(cluster.awaitLeader());
      cluster.await(
          "an archive",
          _ -> log.query(new ListReferences("catalogue/e/", false)).references().size() < 50);

      assertThat(state("e", "--publication", "2")).isEqualTo(second);
      ApiCall find = ApiCall.get("datasets", "e", "find").with("where", "author=austen");
      assertThat(text(client, find.with("publication", 2))).contains("s:2");
      assertThat(ok("publications", "e").lines()).hasSize(1 + 22);
      assertThat(ok("revert", "e", "--to", "2")).isEqualTo("23");
      assertThat(order("e").isMissingNode()).isTrue();
      assertThat(state("e")).isEqualTo(second);
      assertThat(ok("changes", "e", "--since", "2").lines()).hasSize(1);
      assertThat(ok("match", "e", rows("9,dune,x\n")).lines()).hasSize(1 + 2);

      ApiCall parts = ApiCall.get("datasets", "e", "published", "parts").with("reader", "me");
      String export = client.json(parts.with("publication", 2)).path("export").asString();
      assertThat(ok("follow", job("e", "title"))).isEqualTo("24");
      assertThat(groups("e")).containsExactly("s:0 s:3", "s:1 s:4", "s:2");
      ok("trim", "e", "--before", "24");
      fails(2, "oldest that is kept is 24", "published", "e", "--publication", "2");
      ApiCall part =
          ApiCall.get("datasets", "e", "published").with("publication", 2).with("part", 0);
      assertThat(text(client, part.with("export", export).with("reader", "me")).lines())
          .hasSize(4)
          .isSubsetOf(second);
    }
  }

  @Test
  void aNewBaseTakesOverWithoutAPublicationOfItsOwn() throws IOException {
    ok("load", "f", rows(numbered(0, 2_000, "%1$d,t%1$d,x\n")), "--source", "s");
    ok("follow", job("f", "title"));
    long loads = 0;
    Set<String> bases = new HashSet<>();
    try (Client client = cluster.connect("cluster.yaml")) {
      while (loads < 8) {
        int from = (int) loads++ * 100;
        ok(
            "load",
            "f",
            rows(numbered(from, from + 100, "%d,same,x\n")),
            "--source",
            "s",
            "--published");
        for (String job : jobs("f")) {
          client.json(ApiCall.get("jobs", job).with("wait", 120));
          if (cluster.run("report", job, "--json").out().contains(Origin.ASKED)) {
            bases.add(job);
          }
        }
        assertThat(
                client
                    .json(ApiCall.get("datasets", "f", "follow"))
                    .at("/order/publication")
                    .asLong())
            .isEqualTo(1 + loads);
      }
    }
    assertThat(bases).as("full jobs beside the rounds").isNotEmpty();
    assertThat(groups("f")).hasSize(1 + 1_200);
  }

  @Test
  void aNewBaseThatDiffersIsShownAndPublishedWithoutAChange() throws IOException {
    ok("load", "m", rows("1,emma,x\n2,emma,y\n"), "--source", "s");
    long rules;
    try (Client client = cluster.connect("cluster.yaml")) {
      ApiCall follow =
          ApiCall.post("follow")
              .sending("application/yaml", Files.readAllBytes(Path.of(job("m", "title"))));
      rules = client.json(follow).path("order").asLong();
    }
    cluster.await("a publication", _ -> order("m").path("publication").asLong() == 1);
    assertThat(order("m").hasNonNull("wrong_answers")).isFalse();
    Metadata log = cluster.metadataAt(cluster.awaitLeader());
    String chain = jobs("m").getFirst();
    assertThat(log.submit(new RenewBase("m", rules))).isTrue();
    cluster.await("a new base", _ -> jobs("m").size() == 2);
    String base = jobs("m").stream().filter(job -> !job.equals(chain)).findAny().orElseThrow();

    log.submit(new NoteMismatch("m", base, "other scores", 5_000));

    cluster.await("its publication", _ -> order("m").path("publication").asLong() == 2);
    assertThat(cluster.cluster("status").ok())
        .contains("Wrong answers were published, found at 1970-01-01T00:00:05Z: other scores");
    assertThat(groups("m")).containsExactly("s:1 s:2");
  }

  @Test
  void aReviewQueueHasThePairsOfThePublicationThatItNames() throws Exception {
    ok("load", "q", rows("a,emma,x\nr1,emma,x\n"), "--source", "s");
    ok("follow", job("q", "title"));
    try (Client client = cluster.connect("cluster.yaml");
        ExecutorService thread = Executors.newSingleThreadExecutor()) {
      // In publication N, the only pair is that of a and rN.
      Future<?> loads =
          thread.submit(
              () -> {
                for (int n = 2; n <= 8; n++) {
                  String next = "r%d,old%1$d,x\nr%d,emma,x\n".formatted(n - 1, n);
                  ok("load", "q", rows(next), "--source", "s", "--published");
                }
                return null;
              });
      do {
        JsonNode queue = client.json(ApiCall.get("datasets", "q", "review"));
        assertThat(queue.path("cases").valueStream().map(each -> each.path("id_r").asString()))
            .containsExactly("s:r" + queue.path("publication").asLong());
      } while (!loads.isDone());
      loads.get();
    }
  }

  @Test
  void largeLayersAreFoldedBesideTheRounds() throws IOException {
    int size = (int) FoldedLayers.LARGE_ROWS + 1_000;
    ok("load", "g", rows(numbered(0, size, "%1$d,t%1$d,x\n")), "--source", "s");
    ok("follow", job("g", "title"));
    ok("load", "g", rows(numbered(0, size, "%1$d,t%1$d,x\n")), "--source", "t", "--published");
    Metadata log = cluster.metadataAt(cluster.awaitLeader());
    Supplier<Stream<RunInfo>> folds =
        () -> Stream.of(log.query(new ListRuns())).filter(run -> run.kind().equals(OwnJobs.LAYERS));
    cluster.await(
        "a fold", _ -> folds.get().anyMatch(run -> run.state() == RunInfo.State.COMMITTED));
    for (String id : List.of("a", "b")) {
      ok("load", "g", rows(id + ",t7,x\n"), "--source", "s", "--published");
    }

    assertThat(folds.get()).as("adopted, so that none is due").isEmpty();
    assertThat(groups("g")).hasSize(size).contains("s:7 s:a s:b t:7", "s:8 t:8");
  }

  @Test
  void churnAddsUpAndHaltsTheOrder() throws IOException {
    ok("load", "c", rows(numbered(0, 3_000, "%1$d,t%1$d,x\n")), "--source", "s");
    ok("follow", job("c", "title"));
    String[] second = {
      "delete", "c", file("ids.txt", numbered(0, 1_200, "%d\n")), "--source", "s", "--published"
    };
    fails(1, "saved, but not published", second);
    assertThat(order("c").path("halted").asBoolean()).isTrue();
    assertThat(order("c").path("reason").asString()).contains("1,200 of the 3,000");
    assertThat(order("c").path("seconds_behind").asDouble()).isPositive();
    fails(2, "halted", second);
    fails(2, "--max-churn 40", "follow", job("c", "title"));
    assertThat(groups("c")).hasSize(3_000);

    ok("follow", job("c", "title"), "--max-churn", "40");
    assertThat(order("c").path("halted").asBoolean()).isFalse();
    assertThat(groups("c")).hasSize(1_800);
  }

  @Test
  void theOrderOutlivesItsLeaders() throws IOException {
    ok("load", "d", rows("0,emma,x\n"), "--source", "s");
    ok("follow", job("d", "title"));
    String paused = cluster.awaitLeader();
    ok("load", "d", rows("1,emma,x\n"), "--source", "s");
    cluster.pause(paused);
    ok("load", "d", rows("2,emma,x\n"), "--source", "s");
    cluster.resume(paused);
    ok("load", "d", rows("3,emma,x\n"), "--source", "s");
    cluster.kill(cluster.awaitLeader());
    ok("load", "d", rows("4,emma,x\n"), "--source", "s", "--published");
    assertThat(groups("d")).containsExactly("s:0 s:1 s:2 s:3 s:4");

    cluster.cluster("stop").ok();
    cluster.cluster("start").ok();
    ok("load", "d", rows("5,dune,x\n"), "--source", "s", "--published");
    assertThat(groups("d")).containsExactly("s:0 s:1 s:2 s:3 s:4", "s:5");
    assertThat(jobs("d")).hasSize(1);
  }

  private static List<String> state(String dataset, String... options) {
    return Stream.of("published", "merged")
        .map(
            verb ->
                Stream.concat(Stream.of(verb, dataset), Stream.of(options)).toArray(String[]::new))
        .flatMap(command -> ok(command).lines().sorted())
        .toList();
  }

  private static String text(Client client, ApiCall call) {
    return client.call(
        call, answer -> new String(answer.body().readAllBytes(), StandardCharsets.UTF_8));
  }

  private static List<String> groups(String dataset) {
    return ok("published", dataset)
        .lines()
        .skip(1)
        .sorted()
        .map(line -> line.split(",", -1))
        .collect(
            Collectors.groupingBy(
                row -> row[1], Collectors.mapping(row -> row[0], Collectors.joining(" "))))
        .values()
        .stream()
        .sorted()
        .toList();
  }

  private static JsonNode order(String dataset) {
    return cluster
        .status()
        .path("following")
        .valueStream()
        .filter(order -> order.path("dataset").asString().equals(dataset))
        .findAny()
        .orElse(MissingNode.getInstance());
  }

  private static List<String> jobs(String dataset) {
    return cluster
        .run("jobs", "--json")
        .json()
        .path("jobs")
        .valueStream()
        .filter(job -> job.path("dataset").asString().equals(dataset))
        .map(job -> job.path("job").asString())
        .toList();
  }

  private static String numbered(int from, int to, String line) {
    return IntStream.range(from, to).mapToObj(line::formatted).collect(Collectors.joining());
  }

  private static String job(String dataset, String field) throws IOException {
    return file(
        "job.yaml",
        """
        dataset: %s
        blocking: [[%s]]
        threshold: 1
        compare: [{field: %2$s, levels: [{exact: true, weight: 5}]}]
        """
            .formatted(dataset, field));
  }

  private static String rows(String rows) throws IOException {
    return file("rows.csv", "id,title,author\n" + rows);
  }

  private static String file(String name, String text) throws IOException {
    return Files.writeString(Files.createTempFile(scratch, "", name), text).toString();
  }

  private static String ok(String... command) {
    return cluster.run(command).ok().strip();
  }

  private static void fails(int exit, String words, String... command) {
    TestCluster.Result result = cluster.run(command);
    assertThat(result.err()).contains(words);
    assertThat(result.exit()).isEqualTo(exit);
  }
}
