package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.local.TestCluster;
import org.evenmatch.metadata.file.FindFiles;
import org.evenmatch.metadata.run.GetRun;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Publishing and backing up while the only copies of some files are out of reach, or lost. */
class AbsentHolderIT {
  @TempDir Path scratch;
  private TestCluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster = TestCluster.start(scratch, 2);
    Files.writeString(scratch.resolve("a.csv"), "id,title\n1,emma\n2,emma\n3,dune\n");
    Files.writeString(
        scratch.resolve("job.yaml"),
        "{dataset: d, blocking: [[title]], threshold: 1, compare: [{field: title, levels: [{exact: true, weight: 1}]}]}");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void recordsAreGivenUpOnlyOnceTheirNodeIsSaidToBeGone() throws IOException {
    ok("publish", loadAndRun());
    String ids = ok("published", "d");
    assertThat(cluster.cluster("remove", "node2", "--gone").err()).contains("is up");
    strand(name -> name.startsWith("batch-"));

    CompletableFuture<String> publishing = beginToPublish(loadAndRun());
    assertThat(cluster.cluster("remove", "node2").err()).contains("--gone");
    assertThat(publishing).isNotDone();
    cluster.cluster("remove", "node2", "--gone").ok();

    assertThat(publishing.join()).isEqualTo("2");
    assertThat(ok("published", "d")).isEqualTo(ids);
  }

  @Test
  void aBackupThatMeetsLostEntitiesHasThemComputedAgain() throws IOException {
    String job = loadAndRun();
    ok("entities", job);
    try (Stream<Path> files = Files.list(cluster.dir())) {
      for (Path node : files.filter(it -> Files.exists(it.resolve("store"))).toList()) {
        try (var lost = Files.newDirectoryStream(node.resolve("store/files"), "entities-*")) {
          for (Path file : lost) {
            Files.delete(file);
          }
        }
      }
    }

    assertThat(cluster.run("backup", "place").err()).contains("back up again");

    ok("backup", "place");
  }

  @Test
  void entitiesOutOfReachAreNotReplaced() throws IOException {
    String job = loadAndRun();
    ok("entities", job);
    List<String> stored = runs("entities-", "committed");
    byte[] result = cluster.metadataAt("node1").query(new GetRun(stored.getFirst())).result();
    String directory = Wire.decode(result, FileRef.class).name();
    strand(name -> name.startsWith("entities-") && !name.equals(directory));

    CompletableFuture<String> publishing = beginToPublish(job);
    assertThat(publishing).isNotDone();
    cluster.cluster("start").ok();

    assertThat(publishing.join()).isEqualTo("1");
    assertThat(runs("entities-", "committed")).isEqualTo(stored);
  }

  /** Leaves node2 dead with just these files, and all others on node1. */
  private void strand(Predicate<String> chosen) throws IOException {
    // A node that misses a file may fetch it back before the kill.
    for (int tries = 0; tries < 5; tries++) {
      cluster.cluster("stop").ok();
      move(stored("node2", _ -> true), "node1");
      List<Path> files = stored("node1", chosen);
      assertThat(files).isNotEmpty();
      move(files, "node2");
      cluster.startOnly(List.of("node1"));
      ok("datasets", "--patience=120");
      cluster.cluster("start").ok();
      var find = new FindFiles(files.stream().map(file -> file.getFileName().toString()).toList());
      cluster.await(
          "the moved files",
          _ ->
              cluster.metadataAt("node1").query(find).known().stream()
                  .noneMatch(file -> file.holders().isEmpty()));
      cluster.cluster("status", "--wait=120").ok();
      cluster.kill("node2");
      if (stored("node1", chosen).isEmpty() && stored("node2", chosen.negate()).isEmpty()) {
        return;
      }
    }
    throw new AssertionError("the files did not stay where they were put");
  }

  private List<Path> stored(String node, Predicate<String> chosen) throws IOException {
    try (Stream<Path> all = Files.list(store(node))) {
      return all.filter(file -> chosen.test(file.getFileName().toString())).toList();
    }
  }

  private void move(List<Path> files, String node) throws IOException {
    for (Path file : files) {
      Files.move(
          file, store(node).resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private Path store(String node) {
    return cluster.dir().resolve(node + "/store/files");
  }

  private CompletableFuture<String> beginToPublish(String job) {
    CompletableFuture<String> publishing = CompletableFuture.supplyAsync(() -> ok("publish", job));
    cluster.await("the run", _ -> publishing.isDone() || !runs("publish-", "running").isEmpty());
    return publishing;
  }

  private List<String> runs(String kind, String state) {
    return ok("jobs", "--all")
        .lines()
        .filter(line -> line.startsWith(kind) && line.contains(state))
        .map(line -> line.substring(0, line.indexOf(' ')))
        .toList();
  }

  private String loadAndRun() {
    ok("load", "d", "a.csv", "--source=a", "--replace", "--max-shrink=100");
    return ok("run", "job.yaml");
  }

  private String ok(String... command) {
    return cluster.run(command).ok().strip();
  }
}
