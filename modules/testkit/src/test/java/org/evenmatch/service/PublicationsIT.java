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
