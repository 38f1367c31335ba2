package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.base.Parallel;
import org.evenmatch.client.feed.FakeRepository;
import org.evenmatch.local.TestCluster;
import org.evenmatch.storage.FakeBucket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Feeds reach a cluster once each, through failures, rivals, an undo and a restore. */
class SyncIT {
  @TempDir static Path shared;
  private static TestCluster cluster;
  @TempDir private Path temp;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(shared, 1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void foldersLoadOnceAndAFailedFileStopsOnlyItsOwnLaterOnes() throws IOException {
    String sources =
        sources(
            "folders",
            "a: {dumps: a, id: '999$c', suppressed: '942$n=1'}",
            "b: {changes: b, deletions: b-gone, pad: 3}");
    write("a/1.mrk", book(9, 0));
    write(
        "a/2.mrk", book(1, 0) + book(2, 1) + "=LDR  00000nam a2200000 a 4500\n=245  00$aNo id\n\n");
    write("b-gone/0.txt", "1\n");
    write("b/1.csv", "id,title\n001,One\n002,Two\n");
    write("b/2.csv", "title\nNo column of ids\n");
    write("b/3.csv", "id,title\n003,Three\n");
    write("b-gone/3.txt", "2\n77\n");
    TestCluster.Result failed = cluster.run("sync", sources);
    assertThat(failed.exit()).as(failed.err()).isEqualTo(1);
    assertThat(failed.err()).contains("2.csv", "saved 1 of 2 sources, but not b");
    assertThat(ids("folders")).containsExactly("a:1", "b:001", "b:002");
    try (var lists = Files.list(temp.resolve("rejects"))) {
      assertThat(lists.toList().getFirst()).content().contains("2.mrk", "no id");
    }
    assertThat(cluster.run("sync", sources).exit()).isEqualTo(2);

    write("b/2.csv", "id,title\n004,Four\n");
    TestCluster.Result mended = cluster.run("sync", sources, "--json");
    assertThat(batches(mended)).isEqualTo(3);
    assertThat(mended.err()).contains("1 unknown", "'b:077'");
    assertThat(ids("folders")).containsExactly("a:1", "b:001", "b:003", "b:004");
    cluster.run("undo", "folders", "--source", "b").ok();

    cluster.run("backup", temp.resolve("backup").toString()).ok();
    try (TestCluster restored = TestCluster.start(Files.createDirectory(temp.resolve("new")), 1)) {
      restored.run("restore", temp.resolve("backup").toString()).ok();
      JsonNode again = restored.run("sync", sources, "--json").json();
      assertThat(again.at("/a/batches")).isEmpty();
      assertThat(again.at("/b/batches").valueStream().map(each -> each.path("removed").asInt()))
          .containsExactly(1);
    }
  }

  @Test
  void rivalsLoadEachFileOnceAndInOrder() throws IOException {
    String sources = sources("rivals", "a: {changes: a}");
    for (int day = 1; day <= 40; day++) {
      write("a/" + day + ".csv", "id,title\n1,Day " + day + "\n");
    }
    List<Integer> loaded =
        Parallel.map(List.of(1, 2, 3), 3, _ -> batches(cluster.run("sync", sources, "--json")));
    assertThat(loaded.stream().mapToInt(Integer::intValue).sum()).isEqualTo(40);
    assertThat(cluster.run("records", "rivals").ok()).contains("Day 40");
  }

  @Test
  void harvestsBringChangesAndAFullOneRemovesWhatHasGone() throws IOException {
    try (FakeRepository server = new FakeRepository(5)) {
      String sources = sources("harvests", "a: {oai: '%s'}".formatted(server.address()));
      server.put(5, "Odd\u001B & end");
      server.alter((_, page) -> page.replace("></resumptionToken>", ">3 </resumptionToken>"));
      cluster.run("sync", sources).ok();
      assertThat(cluster.run("records", "harvests").ok()).contains("a:oai:x:5", "Odd\uFFFD & end");

      server.put(1, "");
      server.put(6, "New");
      server.forget(2);
      server.alter((_, _) -> "404");
      assertThat(cluster.run("sync", sources).exit()).isEqualTo(2);
      server.pass(3600);
      server.alter((_, page) -> page);
      cluster.run("sync", sources).ok();
      assertThat(String.join("", ids("harvests")).replace("a:oai:x:", "")).isEqualTo("23456");
      assertThat(batches(cluster.run("sync", sources, "--json"))).isZero();
      assertThat(server.queries().getLast()).endsWith("from=2026-03-01T13:59:59Z");
      cluster.run("sync", sources, "--full").ok();
      assertThat(String.join("", ids("harvests")).replace("a:oai:x:", "")).isEqualTo("3456");
    }
  }

  @Test
  void aFullHarvestThatStaysDoubtfulHoldsWhatItLacks() throws IOException {
    try (FakeRepository server = new FakeRepository(9)) {
      String sources = sources("doubts", "a: {oai: '%s'}".formatted(server.address()));
      cluster.run("sync", sources).ok();
      // Each pass gets a record twice in place of another. Only the cursors count the pages.
      AtomicInteger passes = new AtomicInteger();
      server.alter(
          (offset, page) ->
              page.replace("completeListSize=\"9\"", "cursor=\"" + offset + "\"")
                  .replace(
                      offset == 3 ? ":" + (4 + passes.getAndIncrement() % 3) + "<" : "\0", ":1<"));
      JsonNode receipt = cluster.run("sync", sources, "--full", "--json").json();
      assertThat(receipt.at("/a/batches/0/held").asInt()).isOne();
      assertThat(ids("doubts")).hasSize(9);
    }
  }

  @Test
  void aBucketServesAsAFolder() throws IOException {
    try (FakeBucket bucket = new FakeBucket()) {
      String sources = sources("bucket", "a: {changes: 's3://bucket/a'}");
      bucket.put("a/1.csv", "id,title\n1,One\n");
      assertThat(batches(cluster.run(bucket.environment(), "sync", sources, "--json"))).isOne();
      bucket.put("a/2.csv", "id,title\n2,Two\n");
      assertThat(batches(cluster.run(bucket.environment(), "sync", sources, "--json"))).isOne();
    }
  }

  private static int batches(TestCluster.Result sync) {
    return sync.json().valueStream().mapToInt(source -> source.path("batches").size()).sum();
  }

  private static List<String> ids(String dataset) {
    return cluster
        .run("records", dataset)
        .ok()
        .lines()
        .skip(1)
        .map(row -> row.split(",", -1)[0])
        .sorted()
        .toList();
  }

  private static String book(int id, int suppressed) {
    return "=LDR  00000nam a2200000 a 4500\n=245  00$aBook\n=942  \\\\$n%d\n=999  \\\\$c%d\n\n"
        .formatted(suppressed, id);
  }

  private String sources(String dataset, String... each) throws IOException {
    String text = "dataset: %s\nsources:\n  %s\n".formatted(dataset, String.join("\n  ", each));
    return write("sources.yaml", text).toString();
  }

  private Path write(String name, String text) throws IOException {
    Files.createDirectories(temp.resolve(name).getParent());
    return Files.writeString(temp.resolve(name), text);
  }
}
