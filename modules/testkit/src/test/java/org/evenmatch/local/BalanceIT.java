package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Promise 4 on real nodes, of which one has 16 threads and the others one. */
final class BalanceIT {
  private static final int NODES = Integer.getInteger("balance.nodes", 8);
  private static final String SCALE = System.getProperty("balance.scale", "0.00003");
  private static final int JOBS = 3;

  @Test
  void noWorkerDoesOverAQuarterMoreThanTheMean(@TempDir Path scratch) {
    try (TestCluster cluster = TestCluster.start(scratch, NODES - 1)) {
      cluster.cluster("start", "--nodes=" + NODES, "--threads=16", "--memory=1g").ok();
      cluster.run("generate", "--scale=" + SCALE, "--out=night", "--dataset=night").ok();
      cluster.run("load", "night", "night/records", "--later-wins").ok();

      List<JsonNode> reports =
          Stream.generate(() -> cluster.run("run", "night/job.yaml", "--full").ok().strip())
              .map(job -> cluster.run("report", job, "--json").json())
              .filter(BalanceIT::metNoFailure)
              .limit(JOBS)
              .toList();

      for (JsonNode report : reports) {
        LongSummaryStatistics comparisons =
            report
                .get("workers")
                .valueStream()
                .mapToLong(worker -> worker.get("comparisons").asLong())
                .summaryStatistics();
        double balance = comparisons.getMax() / comparisons.getAverage();
        System.out.printf("max/mean %.3f on %d workers%n", balance, comparisons.getCount());
        assertThat(comparisons.getCount()).isGreaterThanOrEqualTo(NODES - 1);
        assertThat(comparisons.getSum()).isGreaterThanOrEqualTo(report.get("pairs").asLong());
        assertThat(balance).isLessThanOrEqualTo(1.25);
      }
    }
  }

  /** The promise does not cover a job that had to repeat work. */
  private static boolean metNoFailure(JsonNode report) {
    return report
        .get("timeline")
        .valueStream()
        .noneMatch(event -> event.get("type").asString().equals("retry"));
  }
}
