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
import org.evenmatch.local.TestCluster;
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

  /** Leaves node2 dead with just these files, and all others on node1. */
  private void strand(Predicate<String> chosen) throws IOException {
    cluster.cluster("stop").ok();
    move("node2", "node1", _ -> true);
    assertThat(move("node1", "node2", chosen)).isPositive();
    cluster.cluster("start").ok();
    cluster.cluster("status", "--wait=120").ok();
    cluster.kill("node2");
  }

  private int move(String from, String to, Predicate<String> chosen) throws IOException {
    try (Stream<Path> all = Files.list(cluster.dir().resolve(from + "/store/files"))) {
      List<Path> files = all.filter(file -> chosen.test(file.getFileName().toString())).toList();
      for (Path file : files) {
        Files.move(
            file,
            cluster.dir().resolve(to + "/store/files").resolve(file.getFileName()),
            StandardCopyOption.REPLACE_EXISTING);
      }
      return files.size();
    }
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
