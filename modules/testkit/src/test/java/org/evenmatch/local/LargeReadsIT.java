package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.rpc.FreePorts;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Results and records within the limits, read from one node that cannot hold them. */
class LargeReadsIT {
  @TempDir static Path scratch;
  private static TestCluster cluster;

  private final Random random = new Random(1);

  @BeforeAll
  static void start() {
    cluster = new TestCluster(scratch);
    cluster
        .cluster(
            "start",
            "--nodes=1",
            "--tolerate=0",
            "--threads=2",
            "--memory=512m",
            "--base-port=" + FreePorts.find(4))
        .ok();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aResultWithAScoreForMostPairs() throws IOException {
    String job =
        run(
            "scores",
            2500,
            _ -> "\"k\":1," + join(20, field -> "\"f" + field + "\":" + random.nextInt(5)),
            "blocking: [[k]], threshold: 40.1, entities: {apart_below: 0}, compare: [%s]"
                .formatted(
                    join(
                        20,
                        field ->
                            "{field: f%s, levels: [{exact: true, weight: %s}, {within: 1, weight: %s}], else: -1}"
                                .formatted(field, 3 + random.nextFloat(), random.nextDouble()))));

    JsonNode report = cluster.run("report", job, "--json").json();
    assertThat(report.get("score_bin_width").asDouble()).isPositive();
    assertThat(report.get("scores").valueStream().mapToLong(bin -> bin.get("pairs").asLong()).sum())
        .isEqualTo(2500 * 2499 / 2);
    assertThat(cluster.run("pairs", job, "--min-score=40").ok().lines().count() - 1)
        .isPositive()
        .isEqualTo(
            report
                .get("scores")
                .valueStream()
                .filter(bin -> bin.get("score").asDouble() >= 40)
                .mapToLong(bin -> bin.get("pairs").asLong())
                .sum());
    assertThat(cluster.run("entities", job, "--min-score=1").ok().lines().skip(1))
        .hasSize(2500)
        .anyMatch(row -> !row.endsWith(",0"));
    cluster.run("verify", job).ok();
  }

  @Test
  void thePairsOfAsManyRecordsAsARequestCanName() throws IOException {
    String job = run("many", 295_000, id -> "\"k\":" + id % 147_500, "blocking: [[k]]");
    List<String> ids = IntStream.range(0, 295_000).mapToObj(Integer::toString).toList();
    ByteArrayOutputStream table = new ByteArrayOutputStream();

    try (Client client = cluster.connect("cluster.yaml")) {
      client.download(
          ApiCall.get("jobs", job, "pairs").with("record", ids).orAsForm(),
          List.of(),
          (bytes, length) -> table.write(bytes, 0, length));
    }

    List<String> rows = table.toString(StandardCharsets.UTF_8).lines().skip(1).toList();
    assertThat(rows.stream().distinct().count()).isEqualTo(147_500).isEqualTo(rows.size());
  }

  @Test
  void recordsWithAMillionKeys() throws IOException {
    String list = "[" + join(1000, Integer::toString) + "]";
    String job = run("wide", 2, _ -> "\"a\":" + list + ",\"b\":" + list, "blocking: [[a, b]]");

    assertThat(cluster.run("pairs", job, "--record=0").ok().lines().skip(1))
        .containsExactly("0,1,0.0");
    JsonNode explained = cluster.run("explain", job, "0", "1", "--json").json();
    assertThat(explained.get("shared_key_count").asInt()).isEqualTo(1_000_000);
    assertThat(explained.get("shared_keys").size()).isEqualTo(10_000);
  }

  @Test
  void aComponentOfLongRecords() throws IOException {
    byte[] text = new byte[1_900_000];
    String job =
        run(
            "long",
            24,
            _ -> {
              random.nextBytes(text);
              return "\"k\":1,\"text\":\"%s\"".formatted(HexFormat.of().formatHex(text));
            },
            """
            blocking: [[k]], entities: {apart_below: -1}, compare: [
              {field: text, levels: [{exact: true, weight: 1}]}]""");

    assertThat(cluster.run("entities", job).ok().lines().skip(1))
        .hasSize(24)
        .allMatch(row -> row.endsWith(",0"));
  }

  private static String join(int count, IntFunction<String> element) {
    return IntStream.range(0, count).mapToObj(element).collect(Collectors.joining(","));
  }

  /** Loads records with these fields, and runs a job with these settings on them. */
  private static String run(String name, int records, IntFunction<String> fields, String settings)
      throws IOException {
    Files.write(
        scratch.resolve(name + ".jsonl"),
        IntStream.range(0, records)
            .mapToObj(id -> "{\"id\":" + id + "," + fields.apply(id) + "}")
            .toList());
    Files.writeString(scratch.resolve("job.yaml"), "{dataset: " + name + ", " + settings + "}");
    cluster.run("load", name, name + ".jsonl").ok();
    return cluster.run("run", "job.yaml").ok().strip();
  }
}
