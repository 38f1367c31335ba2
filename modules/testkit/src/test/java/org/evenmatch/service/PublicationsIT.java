package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.base.Parallel;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.evenmatch.local.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class PublicationsIT {
  private static final String JOB =
      """
      dataset: d
      blocking: [[title]]
      threshold: 1
      compare: [{field: title, levels: [{exact: true, weight: 5}]}]
      """;

  @TempDir private Path scratch;
  private TestCluster cluster;

  @Test
  void publicationsKeepTheirIdsAndOutliveJobsDataAndTwoNodes() throws IOException {
    try (TestCluster started = TestCluster.start(scratch, 5)) {
      cluster = started;
      load("b", "1,emma\n2,emma\n3,dune\n");
      String first = run();
      String twin = run();
      refused("no publication", "published", "d");
      refused("no publication", "entity", "d", "e1-1");
      assertThat(Parallel.map(List.of(twin, twin, twin), 3, job -> ok("publish", job)))
          .containsOnly("1");
      refused("the only one", "revert", "d");
      String emma = entity("--record", "b:1").path("entity_id").asString();
      String dune = entity("--record", "b:3").path("entity_id").asString();
      assertThat(ok("publish", first)).as("an earlier job on the same records").isEqualTo("2");

      load("a", "1,emma\n2,ulysses\n");
      load("b", "3,emma\n");
      String second = run();
      assertThat(publish(second, "night")).isEqualTo(3);
      refused("lacks a load", "publish", first);
      String ulysses = entity("--record", "a:2").path("entity_id").asString();
      assertThat(entity(dune).toString())
          .isEqualTo(
              "{\"entity_id\":\"" + emma + "\",\"members\":[\"a:1\",\"b:1\",\"b:2\",\"b:3\"]}");
      assertThat(ok("changes", "d", "--since", "1", "--source", "b").lines())
          .containsExactly("id,old_entity_id,new_entity_id", "b:3," + dune + "," + emma);
      assertThat(ok("publications", "d", "3")).containsPattern("a +2 +0 +0 +0\nb +0 +0 +1 +1");
      refused("no publication 9", "changes", "d", "--since", "9");

      Stream.of(first, twin, second).forEach(job -> ok("drop", "job", job));
      ok("drop", "dataset", "d");
      assertThat(publish(second, "night")).as("a repeat after the job's drop").isEqualTo(3);
      refused("no job " + second, "publish", second);
      assertThat(
              Parallel.map(
                  List.of("once", "once", "once"),
                  3,
                  key -> ok("revert", "d", "--idempotency-key", key)))
          .containsOnly("4");
      assertThat(entity(dune).path("members").toString()).isEqualTo("[\"b:3\"]");
      refused("no successor", "entity", "d", ulysses);

      load("b", "1,emma\n3,dune\n");
      load("a", "2,ulysses\n");
      assertThat(Parallel.map(List.of(run(), run()), 2, job -> ok("publish", job)))
          .containsExactlyInAnyOrder("5", "6");
      String again = entity("--record", "a:2").path("entity_id").asString();
      assertThat(again).isNotIn(emma, dune, ulysses);
      ok("trim", "d", "--before", "2");
      refused("oldest that is kept is 2", "changes", "d", "--since", "1");

      cluster.kill("node1", "node2");
      assertThat(ok("published", "d").lines())
          .containsExactlyInAnyOrder("id,entity_id", "a:2," + again, "b:1," + emma, "b:3," + dune);
      assertThat(ok("changes", "d", "--since", "2").lines().skip(1))
          .containsExactlyInAnyOrder("a:2,," + again, "b:2," + emma + ",");
      ok("drop", "publications", "d");
      refused("no publication", "entity", "d", emma);
      assertThat(ok("revert", "d", "--idempotency-key", "once")).isEqualTo("4");
      assertThat(ok("publish", run())).isEqualTo("7");
      assertThat(entity("--record", "b:1").path("entity_id").asString())
          .isNotIn(emma, dune, ulysses, again);
    }
  }

  @Test
  void renamedRecordsKeepTheirIdsThroughARevertAnUndoAndARestore() throws IOException {
    Path table = Files.writeString(scratch.resolve("table.csv"), "old_id,new_id\n1,3\n3,1\n2,9\n");
    Path dump =
        Files.writeString(scratch.resolve("dump.csv"), "id,title\n3,emma\n9,emma\n1,dune\n");
    String backup = scratch.resolve("backup").toString();
    List<String> before;
    try (TestCluster started =
        TestCluster.start(Files.createDirectory(scratch.resolve("first")), 1)) {
      cluster = started;
      load("b", "1,emma\n2,emma\n3,dune\n4,emma\n");
      ok("override", "d", "--apart", "b:1", "b:2");
      ok("publish", run());
      before = ids("b:1", "b:2", "b:3");
      refused(
          "clash",
          "load",
          "d",
          dump.toString(),
          "--source",
          "b",
          "--renamed",
          Files.writeString(scratch.resolve("clash.csv"), "old_id,new_id\n1,2\n").toString());
      ok(
          "load",
          "d",
          dump.toString(),
          "--source",
          "b",
          "--replace",
          "--whole",
          "--renamed",
          table.toString());
      refused("publish a new job", "override", "d", "--split", "b:1");
      ok("backup", backup);
    }
    try (TestCluster started =
        TestCluster.start(Files.createDirectory(scratch.resolve("second")), 1)) {
      cluster = started;
      ok("restore", backup);
      ok("publish", run());
      assertThat(ids("b:3", "b:9", "b:1")).isEqualTo(before);
      assertThat(ok("overrides", "d")).contains("apart,b:3,b:9");
      assertThat(ok("changes", "d", "--since", "1").lines())
          .contains("b:2," + before.get(1) + ",", "b:9,," + before.get(1));
      assertThat(ok("merged", "d", "--since", "1").lines())
          .hasSize(4)
          .noneMatch(row -> row.contains("true"));
      ok("revert", "d");
      assertThat(ids("b:1", "b:2", "b:3")).isEqualTo(before);
      ok("publish", run());
      assertThat(ids("b:3", "b:9", "b:1")).isEqualTo(before);
      ok("undo", "d", "--source", "b");
      ok("publish", run());
      assertThat(ids("b:1", "b:2", "b:3")).isEqualTo(before);
      assertThat(ok("overrides", "d")).contains("apart,b:1,b:2");
    }
  }

  @Test
  void anotherSystemsIdsAreTakenOverAndOutliveRoundsARevertAndARestore() throws IOException {
    String odd = "<\u4e66 a,b&c=%2F/?#>";
    String rows =
        "id,entity_id\nb:1,\"%s\"\nb:2,007\nb:3,e900-7\nb:4,e900-7\nb:8,gone\n".formatted(odd);
    String table = Files.writeString(scratch.resolve("old.csv"), rows).toString();
    String backup = scratch.resolve("backup").toString();
    try (TestCluster started =
        TestCluster.start(Files.createDirectory(scratch.resolve("first")), 1)) {
      cluster = started;
      load("b", "1,emma\n2,emma\n3,dune\n4,ulysses\n");
      String job = run();
      refusedTable(job, rows + "b:2,007\n", "'b:2' twice");
      refusedTable(job, "id,entity_id\n1,x\n", "names no record of the job");
      refusedTable(job, "id,entity_id\nb:1," + "x".repeat(201), "line 2: the entity_id is over");
      assertThat(cluster.run("publish", job, "--ids", table, "--dry-run").json().toString())
          .isEqualTo(
              "{\"kept\":1,\"forwarded\":1,\"split\":1,\"unknown\":1,\"rows\":5,\"unknown_rows\":1}");
      refused("no publication", "published", "d");

      refused(
          "names no record of the job",
          "follow",
          scratch + "/job.yaml",
          "--ids",
          Files.writeString(scratch.resolve("bad.csv"), "id,entity_id\n1,x\n").toString());
      refused("no publication", "published", "d");

      TestCluster.Result first = cluster.run("follow", scratch + "/job.yaml", "--ids", table);
      assertThat(first.ok().strip()).isEqualTo("1");
      assertThat(first.err()).contains("1 kept, 1 forwarded, 1 split, 1 unknown");
      assertThat(cluster.run("jobs", "--json").json().path("jobs"))
          .as("ours and the order's")
          .hasSize(2);
      assertThat(ids("b:1", "b:2", "b:3")).containsExactly(odd, odd, "e900-7");
      assertThat(ok("changes", "d", "--since", "0").lines()).hasSize(5).contains("b:3,,e900-7");
      refused("no successor", "entity", "d", "gone");
      load("b", "8,dune\n");
      ok("override", "d", "--apart", "b:1", "b:3", "--published");
      assertThat(entity("gone").path("entity_id").asString()).isEqualTo("e900-7");
      ok("revert", "d", "--to", "1");
      refused("only a first one", "publish", job, "--ids", table);
      ok("backup", backup);
    }
    try (TestCluster started =
        TestCluster.start(Files.createDirectory(scratch.resolve("second")), 1)) {
      cluster = started;
      ok("restore", backup);
      ok("publish", run());
      assertThat(entity("007").path("entity_id").asString()).isEqualTo(odd);
      assertThat(entity(odd).path("members").toString()).isEqualTo("[\"b:1\",\"b:2\"]");
      assertThat(ok("merged", "d", "--entity", "007", "--format", "jsonl")).contains(odd);

      ok("drop", "publications", "d");
      ok("publish", run(), "--ids", table);
      assertThat(ids("b:2", "b:8")).containsExactly(odd, "e900-7");
    }
  }

  private void refusedTable(String job, String rows, String why) throws IOException {
    Path table = Files.writeString(scratch.resolve("bad.csv"), rows);
    refused(why, "publish", job, "--ids", table.toString());
  }

  private List<String> ids(String... records) {
    return Stream.of(records)
        .map(id -> entity("--record", id).path("entity_id").asString())
        .toList();
  }

  private void load(String source, String rows) throws IOException {
    ok(
        "load",
        "d",
        Files.writeString(scratch.resolve("rows.csv"), "id,title\n" + rows).toString(),
        "--source",
        source);
  }

  private String run() throws IOException {
    return ok("run", Files.writeString(scratch.resolve("job.yaml"), JOB).toString());
  }

  private int publish(String job, String key) {
    try (Client client = cluster.connect("cluster.yaml")) {
      return new ChangeSender(client)
          .apply(ApiCall.post("jobs", job, "publish").withKey(key))
          .path("publication")
          .asInt();
    }
  }

  private JsonNode entity(String... which) {
    return cluster
        .run(
            Stream.concat(Stream.of("entity", "d", "--json"), Stream.of(which))
                .toArray(String[]::new))
        .json();
  }

  private String ok(String... command) {
    return cluster.run(command).ok().strip();
  }

  private void refused(String why, String... command) {
    TestCluster.Result result = cluster.run(command);
    assertThat(result.err()).contains(why);
    assertThat(result.exit()).isEqualTo(2);
  }
}
