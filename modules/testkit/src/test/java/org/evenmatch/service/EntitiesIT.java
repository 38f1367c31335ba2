package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.evenmatch.local.TestCluster;
import org.evenmatch.metadata.run.ListRuns;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class EntitiesIT {
  private static final int CHAIN = 100_000;
  private static final int CUT = 60_000;
  private static final int IDENTICAL = 5_000;
  private static final String JOB =
      """
      dataset: d
      blocking: [[left], [right]]
      threshold: 1
      compare: [{field: title, levels: [{exact: true, weight: 5}]}]
      """;

  @TempDir private Path scratch;

  @Test
  void aCutChainAndIdenticalRecordsBecomeEntitiesThatOutliveTwoNodes() throws IOException {
    StringBuilder rows = new StringBuilder("id,left,right,title\nalone,,,t\n");
    Map<String, String> expected = new HashMap<>(Map.of("alone", "alone", "same1", "same1"));
    for (int i = 0; i < CHAIN; i++) {
      rows.append("%s,%d,%d,t\n".formatted(link(i), i / 2, (i + 1) / 2));
      expected.put(link(i), link(i < CUT ? 0 : CUT + 1));
    }
    for (int i = 0; i < IDENTICAL; i++) {
      rows.append("same%d,same,,t\n".formatted(i));
      expected.putIfAbsent("same" + i, "same0");
    }
    expected.remove(link(CUT));

    try (TestCluster cluster = TestCluster.start(scratch, 5)) {
      cluster.run("load", "d", file("a.csv", rows.toString())).ok();
      cluster.run("load", "d", file("b.csv", "id,left,title\nsame1,same,another\n")).ok();
      assertThat(
              cluster
                  .run("delete", "d", file("ids.txt", link(CUT) + "\nnobody\n"), "--json")
                  .json()
                  .path("unknown")
                  .asInt())
          .isOne();
      String job = cluster.run("run", file("job.yaml", JOB)).ok().strip();
      cluster.run("load", "d", file("c.csv", "id,left,title\nlater,same,t\n")).ok();

      String first = cluster.run("entities", job).ok();
      assertThat(entities(first).equals(expected)).as("the entities are as built").isTrue();
      assertThat(entities(cluster.run("entities", job, "--min-score", "0").ok()).get("same1"))
          .isEqualTo("same0");
      assertThat(entities(cluster.run("entities", job, "--min-score", "6").ok()))
          .hasSameSizeAs(expected)
          .allSatisfy((id, entity) -> assertThat(entity).isEqualTo(id));

      assertThat(cluster.run("explain", job, link(3), link(5)).ok())
          .contains("Both are in the entity " + link(0), link(4));
      assertThat(cluster.run("explain", job, link(3), "alone").ok()).contains("No chain");
      keepsEditionsAndSourcesApart(cluster);
      followsOverrides(cluster);

      cluster.kill("node1", "node2");
      assertThat(entities(cluster.run("entities", job).ok()).equals(expected))
          .as("the entities are unchanged")
          .isTrue();
    }
  }

  private void followsOverrides(TestCluster cluster) throws IOException {
    cluster
        .run("load", "o", file("o.csv", "id,left,right,title\na,1,,t\nb,1,,t\nc,1,,t\nd,2,,u\n"))
        .ok();
    String yaml = file("o.yaml", JOB.replace("dataset: d", "dataset: o"));
    cluster
        .run("override", "o", "--apart", "a", "c", "--by", "Ann", "--reason", "=other, edition")
        .ok();
    cluster.run("override", "o", "--together", "c", "d").ok();
    String table = file("overrides.csv", cluster.run("overrides", "o").ok());
    assertThat(cluster.run("override", "o", "--file", table, "--json").json().toString())
        .contains("\"rows\":2,\"added\":0");
    assertThat(cluster.run("override", "o", "--together", "a", "d").exit()).isEqualTo(2);
    String job = cluster.run("run", yaml).ok().strip();
    cluster.run("override", "o", "--forget", "d", "c").ok();

    assertThat(entities(cluster.run("entities", job).ok()))
        .isEqualTo(Map.of("a", "a", "b", "a", "c", "c", "d", "c"));
    assertThat(entities(cluster.run("entities", job, "--min-score", "99").ok()))
        .isEqualTo(Map.of("a", "a", "b", "b", "c", "c", "d", "c"));
    assertThat(cluster.run("explain", job, "b", "d").ok())
        .contains(
            "Kept apart by the override --apart on a and c, made by Ann",
            "Joined by the override --together on c and d");
    cluster.run("load", "o", file("p.csv", "id,left,right,title\ne,2,,u\n")).ok();
    cluster.run("run", yaml).ok();
    String later = cluster.run("run", yaml).ok().strip();
    cluster.run("entities", later).ok();
    assertThat(cluster.metadataAt(cluster.awaitLeader()).query(new ListRuns()))
        .as("the later entities built on the first")
        .anyMatch(run -> later.equals(run.parent()) && !run.inputRuns().isEmpty());
    cluster.run("drop", "job", job).ok();
    assertThat(entities(cluster.run("entities", later).ok()))
        .isEqualTo(Map.of("a", "a", "b", "a", "c", "c", "d", "d", "e", "d"));
    assertThat(cluster.run("overrides", "o").ok())
        .matches("decision,id_l,id_r,time,by,reason\napart,a,c,20.*Z,Ann,\"=other, edition\"\n");

    assertThat(cluster.run("override", "o", "--split", "e").exit()).isEqualTo(2);
    cluster.run("publish", later).ok();
    cluster.run("override", "o", "--split", "e").ok();
    assertThat(entities(cluster.run("entities", cluster.run("run", yaml).ok().strip()).ok()))
        .containsAllEntriesOf(Map.of("d", "d", "e", "e"));

    cluster.run("override", "o", "--together", "b", "c").ok();
    cluster.run("override", "o", "--move", "a", "e").ok();
    String moved = cluster.run("run", yaml).ok().strip();
    assertThat(entities(cluster.run("entities", moved).ok()))
        .as("--apart forbids the join, so it moves")
        .isEqualTo(Map.of("a", "a", "b", "b", "c", "b", "d", "d", "e", "a"));
    assertThat(cluster.run("explain", moved, "a", "e").ok())
        .contains("Joined by the override --move on a and e");
  }

  private void keepsEditionsAndSourcesApart(TestCluster cluster) throws IOException {
    String header = "id,title,edition\n";
    cluster.run("load", "e", file("x.csv", header + "4th,t,4\n5th,t,5\n"), "--source", "x").ok();
    cluster.run("load", "e", file("y.csv", header + "a,t,\nb,t,\n"), "--source", "y").ok();
    String yaml =
        """
        dataset: e
        blocking: [[title]]
        compare: [{field: edition, levels: [{exact: true, weight: 0}], else: -100}]
        entities: {apart_below: -20, one_per_source: %s}
        """;
    String job = cluster.run("run", file("e.yaml", yaml.formatted(false))).ok().strip();
    assertThat(entities(cluster.run("entities", job).ok()))
        .isEqualTo(Map.of("x:4th", "x:4th", "x:5th", "x:5th", "y:a", "x:4th", "y:b", "x:4th"));
    assertThat(cluster.run("explain", job, "y:b", "x:5th").ok())
        .contains("Kept apart by apart_below: x:4th and x:5th score -100");
    job = cluster.run("run", file("e.yaml", yaml.formatted(true))).ok().strip();
    assertThat(entities(cluster.run("entities", job).ok()))
        .isEqualTo(Map.of("x:4th", "x:4th", "x:5th", "x:5th", "y:a", "x:4th", "y:b", "x:5th"));
    JsonNode why = cluster.run("explain", job, "y:a", "y:b", "--json").json();
    assertThat(why.path("match").asBoolean()).isTrue();
    assertThat(why.at("/entities/kept_apart/rule").asString()).isEqualTo("one_per_source");
    assertThat(cluster.run("explain", job, "y:a", "y:b", "--pair-only").ok())
        .doesNotContain("entit");
  }

  @Test
  void aRunOutlivesItsLeader() throws IOException, InterruptedException {
    StringBuilder rows = new StringBuilder("id,left,right,title\n");
    Map<String, String> expected = new HashMap<>();
    for (int i = 0; i < CHAIN; i++) {
      rows.append("%s,%d,%d,t\nalone%d,,,t\n".formatted(link(i), i / 2, (i + 1) / 2, i));
      expected.put(link(i), link(0));
      expected.put("alone" + i, "alone" + i);
    }
    Map<String, String> logging =
        Map.of("EVENMATCH_JAVA_OPTS", "-Dlogback.configurationFile=logback.xml");
    try (TestCluster cluster = TestCluster.start(scratch, 5, logging)) {
      cluster.run("load", "d", file("a.csv", rows.toString())).ok();
      String job = cluster.run("run", file("job.yaml", JOB)).ok().strip();
      Path out = scratch.resolve("entities.csv");
      Path errors = scratch.resolve("errors.txt");
      Process export =
          cluster
              .command("entities", job, "--out", out.toString())
              .redirectError(errors.toFile())
              .start();
      try {
        int node = 1;
        for (; !log(cluster, node).contains("stage started: contract-0"); node = node % 5 + 1) {
          assertThat(export.waitFor(2, TimeUnit.MILLISECONDS))
              .as(Files.readString(errors))
              .isFalse();
        }
        cluster.kill("node" + node);
        assertThat(log(cluster, node)).doesNotContain("stage ended: save");
        assertThat(export.waitFor(5, TimeUnit.MINUTES)).isTrue();
        assertThat(export.exitValue()).as(Files.readString(errors)).isZero();
      } finally {
        export.destroyForcibly();
      }
      assertThat(entities(Files.readString(out)).equals(expected))
          .as("the entities are as built")
          .isTrue();
    }
  }

  private static String log(TestCluster cluster, int node) throws IOException {
    return Files.readString(cluster.dir().resolve("node" + node).resolve("node.log"));
  }

  private static String link(int number) {
    return "c%06d".formatted(number);
  }

  private static Map<String, String> entities(String csv) {
    return csv.lines()
        .skip(1)
        .map(line -> line.split(",", 2))
        .collect(Collectors.toMap(row -> row[0], row -> row[1]));
  }

  private String file(String name, String text) throws IOException {
    return Files.writeString(scratch.resolve(name), text).toString();
  }
}
