package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.cli.Main;
import org.evenmatch.local.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks {@code match} against a job on the same records, and {@code find} against a model. */
class SearchIT {
  private static final String JOB =
      """
      fields: {name: {from: title, normalize: [fold]}}
      blocking: [[name], [tags]]
      threshold: 2
      compare:
        - {field: name, levels: [{exact: true, weight: 3}, {levenshtein: 1, weight: 1.5}]}
        - {field: year, levels: [{exact: true, weight: 0.7}]}
      """;

  @TempDir private static Path scratch;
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
  void matchGivesThePairsOfAJobEvenAfterThePublishedJobIsDropped() throws IOException {
    Random random = new Random(Long.getLong("evenmatch.seed", 1));
    ok("load", "d", records(random, IntStream.range(0, 6000), "r"));
    String first = run("d");
    ok("load", "d", records(random, random.ints(100, 0, 6100), "r"));
    ok("delete", "d", write("gone.txt", "r0\nr1\nr2\nr500\n"));
    String second = run("d");
    ok("publish", second);
    Stream.of(first, second).forEach(job -> ok("drop", "job", job));

    String fresh = records(random, IntStream.range(0, 10), "n");
    ok("load", "d", fresh);
    List<String> pairs = new ArrayList<>(List.of("pairs", run("d")));
    IntStream.range(0, 10).forEach(id -> pairs.addAll(List.of("--record", "n" + id)));
    // These make the request longer than a URL may be.
    IntStream.range(0, 2_000).forEach(_ -> pairs.add("--record=n0"));
    Map<String, String> entities =
        rows("published", "d").collect(Collectors.toMap(row -> row[0], row -> row[1]));
    List<String> expected =
        rows(pairs.toArray(String[]::new))
            .filter(row -> row[1].startsWith("r"))
            .map(row -> String.join(",", row[0], row[1], entities.get(row[1]), row[2]))
            .sorted()
            .toList();

    assertThat(expected).hasSizeGreaterThan(3000);
    assertThat(ok("match", "d", fresh, "--min-score", "-99").lines().skip(1).sorted().toList())
        .isEqualTo(expected);
    assertThat(ok("match", "d", fresh).lines().skip(1).sorted().toList())
        .hasSizeLessThan(expected.size())
        .isEqualTo(
            expected.stream()
                .filter(row -> Double.parseDouble(row.split(",", -1)[3]) >= 2)
                .toList());
    refused(
        "limited to 10,000 records",
        "match",
        "d",
        records(random, IntStream.range(0, 10_001), "n"));
    refused("none of the fields", "match", "d", write("other.csv", "id,heading\n1,x\n"));
    refused("rename 'titel'", "match", "d", write("other.csv", "id,titel\n1,x\n"));
  }

  @Test
  void matchFindsRevivedAndReloadedRowsThatTheJobDidNotHash() throws IOException {
    ok(
        "load",
        "u",
        write("a.csv", "id,title,tags,year\n1,emma,a,1\n2,dune,b,2\n"),
        "--source",
        "s");
    ok("load", "u", write("b.csv", "id,title,tags,year,note\n1,emma,a,1,x\n"), "--source", "s");
    run("u");
    ok("undo", "u", "--source", "s");
    ok("load", "u", write("d.csv", "id,title,tags,year,note\n2,dune,b,2,y\n"), "--source", "s");
    ok("publish", run("u"));
    assertThat(
            rows(
                    "match",
                    "u",
                    write("c.txt", "no;Title\n7;EMMA\n8;Dune\n"),
                    "--input-format",
                    "csv",
                    "--delimiter",
                    ";",
                    "--id",
                    "no")
                .map(row -> row[0] + " " + row[1]))
        .containsExactly("7 s:1", "8 s:2");
  }

  @Test
  void matchWarnsOfDatesThatFitNoFormat() throws IOException {
    String fitting = write("born.csv", "id,name,born\n1,ann,1950-03-09\n");
    ok("load", "b", fitting);
    String job =
        """
        dataset: b
        fields: {day: {from: born, normalize: [{date: [yyyy-MM-dd, "yyyy'年+%'M-d"]}]}}
        blocking: [[name]]
        compare: [{field: day, levels: [{exact: true, weight: 5}], else: -100}]
        """;
    ok("publish", ok("run", write("born.yaml", job)));

    assertThat(call("match", "b", fitting).err()).isEmpty();
    TestCluster.Result mixed =
        call("match", "b", write("mixed.csv", "id,name,born\n7,bob,3/9/1960\n8,ann,1950-03-09\n"));
    assertThat(mixed.ok()).contains("8,1,");
    assertThat(mixed.err()).contains("In 1 of 2 records, a date in 'day' fits none", "'年+%'");
  }

  @Test
  void findGivesThePublishedRecordsWithAllWordsInPages() throws IOException {
    ok(
        "load",
        "f",
        write(
            "f.jsonl",
            """
        {"id": "a", "title": "Émile, ou l'Éducation", "tags": ["x y", "z"], "year": "1762"}
        {"id": "b", "title": "Education of Emile", "year": "1900"}
        {"id": "c", "title": "Emile: education"}
        {"id": "d", "title": "Emile educational"}
        {"id": "e", "title": "emile education"}
        """));
    ok("load", "f", write("g.csv", "id,title\nc,other\nb,EMILE EDUCATION\ng,education emile\n"));
    ok("delete", "f", write("gone.txt", "e\n"));
    refused("no publication", "find", "f", "title=emile");
    ok("publish", run("f"));
    ok("load", "f", write("h.csv", "id,title\nh,emile education\n"));

    String term = "Title=education ÉMILE";
    assertThat(ids(term)).containsExactly("a", "b", "g");
    assertThat(ids(term, "--limit", "2")).containsExactly("a", "b");
    assertThat(ids(term, "--after", "b")).containsExactly("g");
    assertThat(ids(term, "tags=z x")).containsExactly("a");
    assertThat(ids("year=1900")).isEmpty();
    assertThat(ok("find", "f", "id=c")).matches("id,entity_id,title,tags,year\nc,e[0-9-]+,other,,");
    String parquet = scratch.resolve("found.parquet").toString();
    ok("find", "f", "tags=z", "--out", parquet);
    assertThat(rows("match", "f", parquet).map(row -> row[1])).containsExactly("a");
    assertThat(ok("find", "f", "title=" + "other ".repeat(1600))).contains("\nc,");
    refused("no field 'name'", "find", "f", "name=emile");
    refused("no word", "find", "f", "title=?");
    refused("not FIELD=TEXT", "find", "f", "emile");
  }

  /** Half of the records are in one block, and a few have too many keys to be hashed. */
  private static String records(Random random, IntStream ids, String prefix) throws IOException {
    StringBuilder lines = new StringBuilder();
    for (int id : ids.toArray()) {
      List<String> tags =
          random
              .ints(id % 500 == 0 ? 100 : random.nextInt(3), 0, 2000)
              .mapToObj(tag -> "\"t" + tag + "\"")
              .toList();
      String title = random.nextBoolean() ? "Poems" : "Title " + random.nextInt(300);
      lines.append(
          "{\"id\": \"%s%s\", \"title\": \"%s\", \"tags\": %s, \"year\": \"%s\"}%n"
              .formatted(prefix, id, title, tags, random.nextInt(3)));
    }
    return write(prefix + ".jsonl", lines.toString());
  }

  private static List<String> ids(String... search) {
    return rows(Stream.concat(Stream.of("find", "f"), Stream.of(search)).toArray(String[]::new))
        .map(row -> row[0])
        .toList();
  }

  private static Stream<String[]> rows(String... command) {
    return ok(command).lines().skip(1).map(line -> line.split(",", -1));
  }

  private static String write(String name, String text) throws IOException {
    return Files.writeString(scratch.resolve(name), text).toString();
  }

  private static String run(String dataset) throws IOException {
    return ok("run", write("job.yaml", "dataset: " + dataset + "\n" + JOB));
  }

  private static String ok(String... command) {
    return call(command).ok().strip();
  }

  /** Runs a command in this JVM, as starting one for each would take most of the test's time. */
  private static TestCluster.Result call(String... command) {
    PrintStream stdout = System.out;
    PrintStream stderr = System.err;
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    ByteArrayOutputStream err = new ByteArrayOutputStream();
    Stream<String> connection =
        Stream.of("--cluster", cluster.dir().resolve("cluster.yaml").toString());
    try {
      System.setOut(new PrintStream(out, true, StandardCharsets.UTF_8));
      System.setErr(new PrintStream(err, true, StandardCharsets.UTF_8));
      int exit = Main.run(Stream.concat(Stream.of(command), connection).toArray(String[]::new));
      return new TestCluster.Result(
          exit, out.toString(StandardCharsets.UTF_8), err.toString(StandardCharsets.UTF_8));
    } finally {
      System.setOut(stdout);
      System.setErr(stderr);
    }
  }

  private static void refused(String why, String... command) {
    TestCluster.Result result = call(command);
    assertThat(result.err()).contains(why);
    assertThat(result.exit()).isEqualTo(2);
  }
}
