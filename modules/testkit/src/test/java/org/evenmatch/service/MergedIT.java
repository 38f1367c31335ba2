package org.evenmatch.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.RecordsRead;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.local.TestCluster;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.run.ListRuns;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads merged records from a cluster. */
final class MergedIT {
  private static final String JOB =
      """
      dataset: d
      blocking: [[title]]
      threshold: 1
      compare: [{field: title, levels: [{exact: true, weight: 5}]}]
      """;
  private static final String BOOK =
      "=LDR  00000nam a2200000 a 4500\n=001  %d\n=245  10$a%s\n=852  0\\$bStacks\n\n";

  @TempDir private Path scratch;

  @Test
  void aReadOutlastsItsJobItsPublicationAndTheLeaderAndLeavesNoRun() throws IOException {
    try (TestCluster cluster = TestCluster.start(scratch, 3)) {
      load(cluster, "north", BOOK.formatted(1, "Emma") + BOOK.formatted(2, "Dune"));
      assertThat(cluster.run("merged", "d").exit()).isEqualTo(2);
      publish(cluster);
      load(cluster, "north", BOOK.formatted(2, "Emma"));
      load(cluster, "south", BOOK.formatted(1, "Emma") + BOOK.formatted(2, "Salt"));
      publish(cluster);
      cluster.run("drop", "dataset", "d").ok();

      assertThat(cluster.run("merged", "d", "--since", "3").exit()).isEqualTo(2);
      assertThat(cluster.run("merged", "d", "--prefer", "east").exit()).isEqualTo(2);
      assertThat(cluster.run("changes", "d", "--since", "1", "--source", "east").exit())
          .isEqualTo(2);
      assertThat(
              cluster
                  .run("merged", "d", "--since", "1", "--source", "north", "--format", "jsonl")
                  .ok())
          .matches(
"""
\\{"entity_id":("[^"]+"),"members":\\["north:1","north:2","south:1"].*
.*"deleted":"true","successor":\\1}
""");
      String changed =
          cluster.run("merged", "d", "--since", "1", "--source", "north", "--format", "jsonl").ok();
      String retired = changed.lines().toList().getLast().split("\"", -1)[3];
      assertThat(cluster.run("merged", "d", "--entity", retired, "--format", "jsonl").ok().lines())
          .containsExactly(changed.lines().findFirst().orElseThrow());
      assertThat(cluster.run("merged", "d", "--entity", "e999-1").exit()).isEqualTo(2);
      assertThat(cluster.run("merged", "d", "--entity", retired, "--since", "1").exit())
          .isEqualTo(2);
      String marc = cluster.run("merged", "d", "--format", "marc").ok();
      assertThat(marc.split("\u001D", -1)).hasSize(3);
      assertThat(marc).contains("Stacks\u001F5north", "Stacks\u001F5south", "(south)2");

      try (Client client = cluster.connect("cluster.yaml")) {
        String plain =
            client.call(
                ApiCall.get("datasets", "d", "merged").with("format", "marc"),
                answer -> new String(answer.body().readAllBytes(), UTF_8));
        assertThat(plain).isEqualTo(marc);
      }

      try (Client client = cluster.connect("cluster.yaml")) {
        ApiCall parts = ApiCall.get("datasets", "d", "merged", "parts");
        try (RecordsRead read = new RecordsRead(client, parts, OutputFormat.named("marc"))) {
          cluster.run("drop", "publications", "d").ok();
          cluster.kill(cluster.awaitLeader());
          ByteArrayOutputStream out = new ByteArrayOutputStream();
          read.export().writeTo(out);
          assertThat(out.toString(UTF_8)).isEqualTo(marc);
        }
        long closed = System.nanoTime();
        cluster.await(
            "the export's release",
            _ ->
                Stream.of(cluster.metadataAt(cluster.awaitLeader()).query(new ListRuns()))
                    .noneMatch(run -> run.kind().equals(RecordExports.MERGED)));
        assertThat(Threads.since(closed)).as("no lapse").isLessThan(Duration.ofSeconds(40));
      }
    }
  }

  private void load(TestCluster cluster, String source, String books) throws IOException {
    Files.writeString(scratch.resolve("books.mrk"), books);
    cluster.run("load", "d", "books.mrk", "--source", source).ok();
  }

  private void publish(TestCluster cluster) throws IOException {
    Files.writeString(scratch.resolve("job.yaml"), JOB);
    String job = cluster.run("run", "job.yaml").ok().strip();
    cluster.run("publish", job).ok();
    cluster.run("drop", "job", job).ok();
  }
}
