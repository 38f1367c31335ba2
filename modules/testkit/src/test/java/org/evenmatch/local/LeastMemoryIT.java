package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.rpc.FreePorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Input at the limits, on a node with the least memory. */
class LeastMemoryIT {
  @Test
  void aRecordWithAMillionKeysMeetsItsPartner(@TempDir Path scratch) throws IOException {
    List<String> list = IntStream.range(0, 1000).mapToObj("\"value %020d\""::formatted).toList();
    String row = "{\"id\": \"%s\", \"a\": %s, \"b\": %2$s}";
    Files.write(
        scratch.resolve("d.jsonl"),
        List.of(row.formatted("wide", list), row.formatted("narrow", list.getLast())));
    Files.writeString(scratch.resolve("job.yaml"), "{dataset: d, blocking: [[a, b]]}");
    try (TestCluster cluster = new TestCluster(scratch)) {
      cluster
          .cluster(
              "start",
              "--nodes=1",
              "--tolerate=0",
              "--threads=1",
              "--memory=384m",
              "--base-port=" + FreePorts.find(4))
          .ok();
      cluster.run("load", "d", "d.jsonl").ok();
      String job = cluster.run("run", "job.yaml").ok().strip();

      assertThat(cluster.run("pairs", job).ok().lines().skip(1)).containsExactly("narrow,wide,0.0");
    }
  }
}
