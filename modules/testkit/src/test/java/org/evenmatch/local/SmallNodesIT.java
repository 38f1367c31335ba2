package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.rpc.FreePorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Real nodes with the least memory that a node may have. */
class SmallNodesIT {
  @TempDir Path scratch;

  @Test
  void refusesLessWithTheNumbers() {
    try (TestCluster cluster = new TestCluster(scratch)) {
      TestCluster.Result refused = cluster.cluster("start", "--memory=256m");

      assertThat(refused.exit()).isEqualTo(2);
      assertThat(refused.err()).contains("at least 384m", "not 256m", "a heap of 128 MiB");
    }
  }

  @Test
  void aJobThatOutgrowsTheHeapFailsAloneAndOneOfManyHeapsOfEntriesCommits() throws IOException {
    try (TestCluster cluster = new TestCluster(scratch)) {
      start(cluster);
      try (BufferedWriter out = Files.newBufferedWriter(scratch.resolve("books.jsonl"))) {
        for (int id = 0; id < 60_000; id++) {
          int work = id / 4;
          String keys =
              IntStream.range(0, 8)
                  .mapToObj(key -> "\"" + work + "-" + key + "\"")
                  .collect(Collectors.joining(","));
          out.write(
              "{\"id\":%d,\"keys\":[%s],\"text\":\"%s\"}\n".formatted(id, keys, "t".repeat(1000)));
        }
        out.write("{\"id\":\"long\",\"text\":\"" + "t".repeat(3_000_000) + "\"}\n");
      }
      cluster.run("load", "books", "books.jsonl").ok();

      // Each field is a copy of the longest text.
      List<Integer> copies = IntStream.range(0, 200).boxed().toList();
      TestCluster.Result tooLarge =
          run(
              cluster,
              "{dataset: books, fields: {%s}, blocking: [%s]}"
                  .formatted(
                      copies.stream()
                          .map(
                              n ->
                                  "f%d: {from: text, normalize: [{prefix: %d}]}"
                                      .formatted(n, 999_000 + n))
                          .collect(Collectors.joining(", ")),
                      copies.stream()
                          .map(n -> "f" + n)
                          .collect(Collectors.joining(", ", "[keys, ", "]"))));
      assertThat(tooLarge.exit()).as(tooLarge.err()).isEqualTo(4);
      assertThat(tooLarge.err()).contains("ran out of memory", "--memory");
      assertThat(cluster.nodes("up")).hasSize(3);

      String job =
          run(
                  cluster,
                  "{dataset: books, blocking: [[keys]], compare: [{field: text, levels: [{exact: true, weight: 1}]}]}")
              .ok()
              .strip();
      JsonNode report = cluster.run("report", job, "--json").json();
      assertThat(report.get("pairs").asLong()).isEqualTo(15_000 * 6);
      assertThat(cluster.nodes("up")).hasSize(3);
    }
  }

  @Test
  void splitsTheLargestBlockThatTheLimitAllows() {
    try (TestCluster cluster = new TestCluster(scratch)) {
      start(cluster);
      cluster.run("generate", "--giant=240000", "--out=giant").ok();
      cluster
          .run(
              "load",
              "night",
              "giant/records/lib0000-part0.jsonl",
              "giant/records/lib0001-part0.jsonl",
              "giant/records/lib0002-part0.jsonl",
              "giant/records/lib0003-part0.jsonl",
              "--source-per-file")
          .ok();

      JsonNode preview = cluster.run("preview", "giant/job.yaml", "--json").json();

      assertThat(preview.get("pairs").asLong()).isEqualTo(240_000L * 239_999 / 2);
    }
  }

  private static void start(TestCluster cluster) {
    cluster
        .cluster(
            "start",
            "--nodes=3",
            "--tolerate=1",
            "--threads=4",
            "--memory=384m",
            "--base-port=" + FreePorts.find(10))
        .ok();
  }

  private TestCluster.Result run(TestCluster cluster, String job) throws IOException {
    Files.writeString(scratch.resolve("job.yaml"), job);
    return cluster.run("run", "job.yaml");
  }
}
