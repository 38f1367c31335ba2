package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.local.StoredClusterIT.JOB;
import static org.evenmatch.local.StoredClusterIT.KEYED_JOB;
import static org.evenmatch.local.StoredClusterIT.MARC_JOB;
import static org.evenmatch.local.StoredClusterIT.rows;
import static org.evenmatch.local.StoredClusterIT.start;
import static org.evenmatch.local.StoredClusterIT.stored;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.run.ListRuns;
import org.evenmatch.service.catalogue.legacy.OlderEditions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What only some of {@link StoredClusterIT}'s folders hold, as later releases added it. */
final class StoredFeaturesIT {
  /**
   * Version 4 also has the data set "books". Its snapshot holds source a, replaced once, and source
   * b. Its log then replaces b, undoes that, runs job-2 with the normalizers letters, fold,
   * numerals and edition, computes the entities, and replaces a:3 by a:4.
   */
  @Test
  void keepsReplacementsUndosAndEntities(@TempDir Path scratch) throws IOException {
    try (TestCluster cluster = new TestCluster(scratch)) {
      start(cluster, 4);
      Files.writeString(
          scratch.resolve("job.yaml"),
          """
          dataset: books
          fields: {name: {from: title, normalize: [letters, fold]}}
          blocking: [[name]]
          compare: [{field: name, levels: [{exact: true, weight: 1}]}]
          """);

      cluster.run("verify", "job-2").ok();
      assertThat(rows(cluster, "pairs", "job-2"))
          .containsExactlyInAnyOrder("a:1,a:3,-1", "a:1,b:1,2", "a:3,b:1,-1");
      assertThat(rows(cluster, "entities", "job-2"))
          .containsExactlyInAnyOrder("a:1,a:1", "a:3,a:3", "b:1,a:1", "b:2,b:2");
      assertThat(cluster.run("review", "job-2", "--json").json().at("/largest/entities").toString())
          .isEqualTo("[{\"entity_id\":\"a:1\",\"size\":2}]");
      assertThat(cluster.run("explain", "job-2", "a:1", "b:1").ok())
          .contains("bjorns mills", "Both are in the entity a:1");
      assertThat(rows(cluster, "pairs", cluster.run("run", "job.yaml").ok().strip()))
          .containsExactlyInAnyOrder("a:1,b:1,1", "a:4,b:2,1");

      cluster.run("undo", "books", "--source", "a").ok();
      cluster.cluster("restart").ok();
      assertThat(rows(cluster, "pairs", cluster.run("run", "job.yaml").ok().strip()))
          .containsExactlyInAnyOrder("a:1,a:3,1", "a:1,b:1,1", "a:3,b:1,1");
    }
  }

  /**
   * Version 5 has, in both its snapshot and its log, a dump whose rejects kept a stored version and
   * a harvest of only deletions. Its log also has a dump without a last line end, a job with a key,
   * and entities that a rule has split.
   */
  @Test
  void keepsRejectedVersionsHarvestsAndKeys(@TempDir Path scratch) throws IOException {
    try (TestCluster cluster = new TestCluster(scratch)) {
      start(cluster, 5);
      Files.writeString(scratch.resolve("job.yaml"), JOB + "\n");
      assertThat(cluster.run("run", "job.yaml", "--idempotency-key", "first").ok().strip())
          .isEqualTo(KEYED_JOB);

      cluster.run("verify", MARC_JOB).ok();
      assertThat(rows(cluster, "pairs", MARC_JOB))
          .containsExactlyInAnyOrder("a:1,a:2,1", "a:1,b:1,1", "a:2,b:1,1");
      assertThat(rows(cluster, "entities", MARC_JOB))
          .containsExactlyInAnyOrder("a:1,a:1", "a:2,a:2", "b:1,a:1");

      Files.writeString(
          scratch.resolve("job.yaml"),
          "{dataset: dumps, blocking: [[title]], compare: [{field: title, levels: [{exact: true, weight: 1}]}]}");
      assertThat(rows(cluster, "entities", cluster.run("run", "job.yaml").ok().strip()))
          .containsExactlyInAnyOrder(
              "s:1,s:1", "s:2,s:1", "s:3,s:1", "t:1,s:1", "t:2,s:1", "t:3,s:1", "u:1,s:1");
    }
  }

  /** Release 0.5.0 ran a job with {@code within} on the years "1815", " 1815" and "1816". */
  @Test
  void readsAResultAsStoredAfterItsMeasureHasChanged(@TempDir Path scratch) throws IOException {
    try (TestCluster cluster = new TestCluster(scratch)) {
      start(cluster, "modules/testkit/src/test/resources/stored-revisions-5.tar.gz");
      String job = "job-179941298401";

      cluster.run("verify", job).ok();
      assertThat(rows(cluster, "pairs", job, "--record", "b"))
          .containsExactlyInAnyOrder("a,b,-1", "b,c,-1");
      assertThat(rows(cluster, "entities", job)).containsExactlyInAnyOrder("a,a", "b,b", "c,a");
      assertThat(cluster.run("explain", job, "a", "b", "--json").json().get("score").asDouble())
          .isEqualTo(-1);

      Files.writeString(scratch.resolve("job.yaml"), JOB.replace("exact: true", "within: 1"));
      assertThat(rows(cluster, "pairs", cluster.run("run", "job.yaml").ok().strip()))
          .containsExactlyInAnyOrder("a,b,2", "a,c,2", "b,c,2");
    }
  }

  @Test
  void computesEntitiesOnceMoreIfTheirAlgorithmHasChanged(@TempDir Path scratch)
      throws IOException {
    try (TestCluster cluster = new TestCluster(scratch)) {
      start(cluster, 5);
      List<String> stored = entityRuns(cluster);

      cluster.run("entities", MARC_JOB).ok();
      List<String> computed = entityRuns(cluster);
      cluster.cluster("restart").ok();
      cluster.run("entities", MARC_JOB).ok();

      assertThat(stored).hasSize(1);
      assertThat(computed).hasSize(1).isNotEqualTo(stored).isEqualTo(entityRuns(cluster));
    }
  }

  /**
   * Version 6 also has the data set "people", blocked by metaphone. Its snapshot holds an override
   * and a publication. Its log adds one more of each, and a revert. A backup has all of that.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsPublicationsAndOverrides(boolean fromBackup, @TempDir Path scratch) throws IOException {
    try (TestCluster cluster =
        fromBackup ? TestCluster.start(scratch, 1) : new TestCluster(scratch)) {
      if (fromBackup) {
        TestCluster.system("tar", "-xzf", stored(6), "-C", scratch.toString(), "backup");
        cluster.run("restore", "backup").ok();
      } else {
        start(cluster, 6);
      }
      assertThat(cluster.run("revert", "people", "--idempotency-key", "back").ok().strip())
          .isEqualTo("3");
      assertThat(rows(cluster, "published", "people"))
          .containsExactlyInAnyOrder(
              "s:1,e4-5", "s:2,e4-3", "s:3,e4-4", "s:4,e4-1", "s:5,e4-2", "s:6,e4-2");
      assertThat(rows(cluster, "find", "people", "name=jones")).hasSize(2);

      Files.writeString(
          scratch.resolve("job.yaml"),
          """
          dataset: people
          fields: {sound: {from: name, normalize: [fold, metaphone]}}
          blocking: [[sound]]
          compare: [{field: sound, levels: [{exact: true, weight: 1}]}]
          """);
      String job = cluster.run("run", "job.yaml").ok().strip();
      assertThat(rows(cluster, "entities", job))
          .containsExactlyInAnyOrder(
              "s:1,s:1", "s:2,s:1", "s:3,s:3", "s:4,s:4", "s:5,s:5", "s:6,s:6");
      cluster.run("publish", job, "--max-churn", "100").ok();
      assertThat(rows(cluster, "published", "people")).contains("s:3,e4-4", "s:4,e4-1");
    }
  }

  @Test
  void version6TellsNoSuccessorUntilARevertOrAPublication(@TempDir Path scratch)
      throws IOException {
    try (TestCluster cluster = new TestCluster(scratch)) {
      start(cluster, 6);
      assertThat(cluster.run("entity", "people", "e4-4").ok()).contains("s:3");
      assertThat(cluster.run("entity", "people", "e3-1").err()).contains("publish a job first");
      String number = cluster.run("revert", "people", "3").ok().strip();
      assertThat(cluster.run("entity", "people", "e3-1").err()).contains("no successor");
      List<String> then = rows(cluster, "published", "people");
      cluster.run("revert", "people", number).ok();
      assertThat(rows(cluster, "published", "people")).isNotEqualTo(then);
      for (String row : then) {
        cluster.run("entity", "people", row.split(",", -1)[1]).ok();
      }
      assertThat(cluster.metadataAt("node1").query(new ListRuns()))
          .noneMatch(run -> run.kind().equals(OlderEditions.KIND));
    }
  }

  private static List<String> entityRuns(TestCluster cluster) {
    return Stream.of(cluster.metadataAt("node1").query(new ListRuns()))
        .filter(run -> MARC_JOB.equals(run.parent()))
        .map(RunInfo::id)
        .toList();
  }
}
