package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.evenmatch.metadata.batch.ListDatasets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs jobs on MARC records that earlier releases loaded into the sources north and south. */
final class OlderMarcIT {
  private static final String STORED = "modules/testkit/src/test/resources/";
  private static final String BOOK =
      """
      =LDR  00000nam a2200000 a 4500
      =001  1
      =245  10$aThe salt orchards of the northern coast /$cTarn Velloway.
      =260  \\\\$aNew York :$bWrenfield Press,$c2004.
      """;

  @TempDir Path scratch;

  /** Release 0.4.0 loaded record 1 into both sources, and replaced the south's by record 2. */
  @Test
  void aChangedFieldIsRefusedUntilItsSourcesAreLoadedAgain() throws IOException {
    try (TestCluster cluster = new TestCluster(scratch)) {
      StoredClusterIT.start(cluster, STORED + "stored-marc-4.tar.gz");
      long unchecked = storedBytes(cluster);
      assertRefused(cluster, "the sources north, south,");
      assertThat(pairs(cluster, "title")).containsExactly("north:1,south:2,0.0");

      // After a restore, compaction waits for the first change.
      Files.writeString(scratch.resolve("other.csv"), "id,title\n1,Salt\n");
      cluster.run("load", "other", "other.csv").ok();
      cluster.await("the new indexes", _ -> storedBytes(cluster) > unchecked);
      cluster.cluster("restart").ok();
      assertRefused(cluster, "the sources north, south,");
      cluster.run("undo", "marc", "--source", "south").ok();
      assertThat(pairs(cluster, "title")).containsExactly("north:1,south:1,0.0");

      Files.writeString(scratch.resolve("north.mrk"), BOOK);
      Files.writeString(scratch.resolve("south.mrk"), BOOK);
      cluster.run("load", "marc", "north.mrk", "--source", "north", "--replace").ok();
      assertRefused(cluster, "the source south,");
      cluster.run("load", "marc", "south.mrk", "--source-per-file", "--replace").ok();
      assertThat(pairs(cluster, "year")).containsExactly("north:1,south:1,0.0");

      cluster.run("undo", "marc", "--source", "south").ok();
      assertRefused(cluster, "the source south,");
    }
  }

  @Test
  void whatReleaseFiveLoadedRunsWithThePreset() throws IOException {
    try (TestCluster cluster = new TestCluster(scratch)) {
      StoredClusterIT.start(cluster, STORED + "stored-revisions-5.tar.gz");
      String preset = cluster.run("preset", "marc21", "--dataset", "marc").ok();
      Files.writeString(scratch.resolve("job.yaml"), preset);

      TestCluster.Result run = cluster.run("run", "job.yaml");
      String job = run.ok().strip();

      assertThat(cluster.run("entities", job).ok()).contains("south:1,north:1");
      assertThat(run.err()).contains("the sources north, south without", "multipart");
      assertThat(cluster.run("records", "marc").ok()).contains("north:1,", "south:1,");
      assertThat(cluster.run("records", "marc", "--format", "marc").err())
          .contains("lack: north, south.");
    }
  }

  private void assertRefused(TestCluster cluster, String sources) throws IOException {
    TestCluster.Result refused = run(cluster, "year");
    assertThat(refused.exit()).isEqualTo(2);
    assertThat(refused.err()).contains(sources, "the MARC field year");
  }

  private List<String> pairs(TestCluster cluster, String key) throws IOException {
    return cluster.run("pairs", run(cluster, key).ok().strip()).ok().lines().skip(1).toList();
  }

  private TestCluster.Result run(TestCluster cluster, String key) throws IOException {
    Files.writeString(scratch.resolve("job.yaml"), "{dataset: marc, blocking: [[" + key + "]]}");
    return cluster.run("run", "job.yaml");
  }

  private static long storedBytes(TestCluster cluster) {
    return cluster
        .metadataAt("node1")
        .query(new ListDatasets("marc"))
        .datasets()
        .getFirst()
        .counts()
        .bytes();
  }
}
