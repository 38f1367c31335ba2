package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.local.TestCluster;
import org.evenmatch.match.MatchResult;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.file.FindFiles;
import org.evenmatch.metadata.run.GetRun;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What becomes of a committed result when machines, and then all copies of a file, are lost. */
class ResultLossIT {
  private static final int RECORDS = 1200;
  private static final int BLOCKS = 4;
  private static final List<String> NODES = List.of("node1", "node2", "node3", "node4", "node5");

  /** In Turkish the lower case of I has no dot, so a key that followed the locale would differ. */
  private static final Map<String, String> TURKISH =
      Map.of("EVENMATCH_JAVA_OPTS", "-Duser.language=tr -Duser.country=TR");

  @TempDir private Path scratch;

  @Test
  void aResultOfMixedLocalesOutlivesTwoMachinesAndItsLossIsAnError() throws IOException {
    try (TestCluster cluster = TestCluster.start(scratch, 5, TURKISH)) {
      cluster.kill("node1", "node2");
      cluster.startOnly(List.of("node1", "node2"));
      cluster.cluster("status", "--wait=120").ok();
      load(cluster);
      String leader = cluster.awaitLeader();
      String job = cluster.run("run", "job.yaml").ok().strip();

      cluster.kill(NODES.toArray(String[]::new));
      List<String> copies =
          NODES.stream().flatMap(n -> Stream.of(folder(cluster, n).toFile().list())).toList();
      cluster.wipe(leader, leader.equals("node1") ? "node2" : "node1");
      cluster.cluster("start").ok();

      Metadata metadata = cluster.metadataAt(cluster.awaitLeader());
      List<FileRef> kept = metadata.query(new FindFiles(copies)).known();
      assertThat(kept)
          .as("files at the moment of the commit, of which any two machines may go")
          .isNotEmpty()
          .allSatisfy(
              file -> assertThat(Collections.frequency(copies, file.name())).isGreaterThan(2));
      cluster.run("verify", job).ok();
      List<String> pairs = cluster.run("pairs", job).ok().lines().skip(1).toList();
      int block = RECORDS / BLOCKS;
      assertThat(pairs.size())
          .isEqualTo(BLOCKS * block * (block - 1) / 2)
          .isEqualTo(Set.copyOf(pairs).size());

      cluster.cluster("status", "--wait=120").ok();
      MatchResult result = Wire.decode(metadata.query(new GetRun(job)).result(), MatchResult.class);
      for (FileRef file : kept) {
        if (file.name().startsWith(job) && !file.name().equals(result.manifest().name())) {
          for (String node : NODES) {
            Files.deleteIfExists(folder(cluster, node).resolve(file.name()));
          }
        }
      }
      TestCluster.Result lost = cluster.run("pairs", job, "--out", "pairs.csv");
      assertThat(lost.exit()).as(lost.err()).isOne();
      assertThat(lost.err()).contains("every copy of file " + job);
      assertThat(scratch).isDirectoryNotContaining("glob:**pairs.csv*");
      assertThat(cluster.run("verify", job).exit()).isOne();
    }
  }

  /** Loads a batch for each node to make keys from. */
  private void load(TestCluster cluster) throws IOException {
    List<String> titles = List.of("ILIAD", "iliad", "İLİAD");
    int each = RECORDS / NODES.size();
    for (int batch = 0; batch < NODES.size(); batch++) {
      Stream<String> rows =
          IntStream.range(0, each).mapToObj(i -> i + "," + titles.get(i % 3) + " " + i % BLOCKS);
      Files.write(scratch.resolve("d.csv"), Stream.concat(Stream.of("id,title"), rows).toList());
      cluster.run("load", "d", "d.csv", "--source", "s" + batch).ok();
    }
    Files.writeString(
        scratch.resolve("job.yaml"),
        "{dataset: d, fields: {key: {from: title, normalize: [fold]}}, blocking: [[key]]}");
  }

  private static Path folder(TestCluster cluster, String node) {
    return cluster.dir().resolve(node).resolve("store/files");
  }
}
