package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Wire;
import org.evenmatch.local.TestCluster;
import org.evenmatch.match.MatchResult;
import org.evenmatch.match.Origin;
import org.evenmatch.metadata.run.GetRun;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Jobs that build on each other, on a real cluster. */
class NextNightIT {
  private static final int RECORDS = 600;

  @TempDir private Path scratch;
  private TestCluster cluster;

  @Test
  void aJobOutlivesItsParentAndRunsInFullIfThatIsDamaged() throws IOException {
    try (TestCluster started = TestCluster.start(scratch, 3)) {
      cluster = started;
      Files.writeString(
          scratch.resolve("job.yaml"),
          "{dataset: d, blocking: [[k]], compare: [{field: v, levels: [{exact: true, weight: 1}]}]}");
      load(IntStream.range(0, RECORDS), 0);
      JsonNode first = run();
      assertThat(first.get("parent").isNull()).isTrue();

      load(IntStream.of(1, 2, RECORDS), 1);
      JsonNode second = run();
      assertThat(second.get("parent")).isEqualTo(first.get("job"));
      assertThat(second.get("changed_records").asInt()).isEqualTo(3);
      assertThat(second.get("comparisons").asLong() * 20).isLessThan(second.get("pairs").asLong());
      cluster.run("drop", "job", id(first)).ok();

      JsonNode full = report(cluster.run("run", "job.yaml", "--full"));
      assertThat(full.get("full_because").asString()).isEqualTo(Origin.ASKED);
      for (String figure : List.of("records", "pairs", "scores", "fields", "rules")) {
        assertThat(second.get(figure)).isEqualTo(full.get(figure));
      }
      List<String> pairs = pairs(full);
      assertThat(pairs(second)).isEqualTo(pairs);
      cluster.run("verify", id(second)).ok();

      damageResultFiles(id(full));
      assertThat(cluster.run("verify", id(full)).exit()).isNotZero();
      JsonNode healed = run();
      assertThat(healed.get("full_because").asString())
          .containsPattern("lost or damaged|no intact");
      assertThat(pairs(healed)).isEqualTo(pairs);

      // Nobody has noticed this damage before the job looks its partners up.
      damageResultFiles(id(healed));
      load(IntStream.of(1), 3);
      load(IntStream.of(1), 1);
      JsonNode again = run();
      assertThat(again.get("full_because").asString()).contains("lost or damaged");
      assertThat(pairs(again)).isEqualTo(pairs);

      // Without a change, no task reads the damaged files either.
      damageResultFiles(id(again));
      JsonNode last = run();
      assertThat(last.get("full_because").asString()).containsPattern("lost or damaged|no intact");
      assertThat(pairs(last)).isEqualTo(pairs);
    }
  }

  /** Spares the two files that the leader reads, so that only a task can notice. */
  private void damageResultFiles(String job) throws IOException {
    byte[] logged = cluster.metadataAt(cluster.awaitLeader()).query(new GetRun(job)).result();
    MatchResult result = Wire.decode(logged, MatchResult.class);
    List<String> spared = List.of(result.manifest().name(), result.analysis().file().name());
    for (String node : cluster.nodes("up")) {
      Path folder = cluster.dir().resolve(node).resolve("store/files");
      for (String name : folder.toFile().list()) {
        if (name.startsWith(job + ".") && !spared.contains(name)) {
          byte[] bytes = Files.readAllBytes(folder.resolve(name));
          bytes[bytes.length / 2] ^= 1;
          Files.write(folder.resolve(name), bytes);
        }
      }
    }
  }

  private void load(IntStream ids, int shift) throws IOException {
    Stream<String> rows = ids.mapToObj(id -> id + "," + (id + shift) % 6 + "," + id % 5);
    Files.write(scratch.resolve("d.csv"), Stream.concat(Stream.of("id,k,v"), rows).toList());
    cluster.run("load", "d", "d.csv").ok();
  }

  private JsonNode run() {
    return report(cluster.run("run", "job.yaml"));
  }

  private JsonNode report(TestCluster.Result run) {
    return cluster.run("report", run.ok().strip(), "--json").json();
  }

  private List<String> pairs(JsonNode report) {
    return cluster.run("pairs", id(report)).ok().lines().sorted().toList();
  }

  private static String id(JsonNode report) {
    return report.get("job").asString();
  }
}
