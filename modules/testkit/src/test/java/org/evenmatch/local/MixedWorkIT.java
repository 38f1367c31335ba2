package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.evenmatch.format.Format;
import org.evenmatch.rpc.FreePorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every kind of work at once, on real nodes whose heaps cannot hold it all. */
class MixedWorkIT {
  private static final int BOOKS = 60_000;

  /** The books that share a key. */
  private static final int COPIES = 12;

  private static final int PAIRS = BOOKS * (COPIES - 1) / 2;
  private static final int ROUNDS = 3;

  /** Each has 10,000 texts in one page of 30 MB. A page of deltas is decoded whole. */
  private static final List<String> PARQUET =
      List.of("large-page.parquet", "large-delta-page.parquet");

  @TempDir Path scratch;

  @Test
  void loadsParquetJobsAndReadsTogetherEndNoNode() throws Exception {
    writeInput();
    try (TestCluster cluster = new TestCluster(scratch)) {
      String port = "--base-port=" + FreePorts.find(10);
      cluster
          .cluster("start", "--nodes=3", "--tolerate=1", "--threads=4", "--memory=512m", port)
          .ok();
      cluster.run("load", "books", "books.csv").ok();
      String job = cluster.run("run", "job.yaml").ok().strip();

      List<IntConsumer> clients = new ArrayList<>();
      for (String client : List.of("a", "b")) {
        clients.add(round -> load(cluster, client + round, "books.csv", BOOKS));
        for (String file : PARQUET) {
          clients.add(round -> load(cluster, client + round + file, file, 10_000));
        }
        clients.add(
            _ ->
                assertThat(pairs(cluster, cluster.run("run", "job.yaml", "--full").ok()))
                    .isEqualTo(PAIRS));
      }
      clients.add(round -> cluster.run("pairs", job, "--out=" + round + ".parquet").ok());
      clients.add(_ -> cluster.run("verify", job).ok());
      clients.add(
          _ -> assertThat(cluster.run("pairs", job, "--record=7").ok()).hasLineCount(COPIES));
      runTogether(clients);

      assertThat(cluster.nodes("up")).hasSize(3);
      for (String node : cluster.nodes("up")) {
        assertThat(Files.readString(cluster.node(node).log())).doesNotContain("OutOfMemoryError");
      }
    }
  }

  private static void runTogether(List<IntConsumer> clients) throws Exception {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> running = new ArrayList<>();
      for (IntConsumer client : clients) {
        running.add(threads.submit(() -> IntStream.range(0, ROUNDS).forEach(client)));
      }
      for (Future<?> client : running) {
        client.get();
      }
    }
  }

  private static void load(TestCluster cluster, String dataset, String file, int rows) {
    assertThat(cluster.run("load", dataset, file, "--json").json().findValue("records").asInt())
        .isEqualTo(rows);
  }

  private static int pairs(TestCluster cluster, String job) {
    return cluster.run("report", job.strip(), "--json").json().get("pairs").asInt();
  }

  private void writeInput() throws IOException {
    try (BufferedWriter out = Files.newBufferedWriter(scratch.resolve("books.csv"))) {
      out.write("id,key,text\n");
      for (int id = 0; id < BOOKS; id++) {
        out.write("%d,k%d,%s\n".formatted(id, id / COPIES, (id + " ").repeat(150)));
      }
    }
    Files.writeString(
        scratch.resolve("job.yaml"),
        "{dataset: books, blocking: [[key]], compare: [{field: text, levels: [{exact: true, weight: 1}]}]}");
    for (String file : PARQUET) {
      try (InputStream in = Format.class.getResourceAsStream(file)) {
        Files.copy(in, scratch.resolve(file));
      }
    }
  }
}
