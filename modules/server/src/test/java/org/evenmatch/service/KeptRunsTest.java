package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.execution.TestNodes;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.match.MatchFlow;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.FakeCluster;
import org.evenmatch.membership.Leadership;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.run.CommitRun;
import org.evenmatch.runtime.LocalFlows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What stays of runs that have ended. */
class KeptRunsTest {
  private static final String JOB = "{dataset: d, blocking: [[v]], compare: []}";

  private final MemoryFiles files = new MemoryFiles();

  @TempDir private Path scratch;

  @Test
  void aPreviewThatNobodyCollectsIsDroppedARoundAfterItsEnd() {
    try (FakeCluster cluster = new FakeCluster(0)) {
      Cluster leader = cluster.add("a");
      TestNodes.addDataset(cluster, files, scratch);
      CompletableFuture<Leadership> term = new CompletableFuture<>();
      leader.whileLeading("test", term::complete);
      PreviewExpiry expiry = new PreviewExpiry(term.join());
      RunClient runs = new RunClient(leader);
      for (String kind : List.of(Jobs.PREVIEW, Jobs.MATCH)) {
        String id = runs.start(kind, kind, "data", new byte[0]).id();
        cluster.submit(
            new CommitRun(id, 0, Map.of(), List.of(), List.of(), new byte[1], RunFigures.NONE, 0));
      }
      runs.start("running", Jobs.PREVIEW, "data", new byte[0]);

      expiry.step();
      assertThat(runs.list()).hasSize(3);
      expiry.step();
      assertThat(runs.list()).map(RunInfo::id).containsExactly("job-2", "preview-3");
    }
  }

  @Test
  void aJobThatGetsTheIdOfALostOneHasItsOwnResult() {
    try (FakeCluster cluster = new FakeCluster(0)) {
      Cluster node = cluster.add("a");
      CommittedJobs committed = new CommittedJobs(node.metadata(), new RunClient(node), files);
      RunInfo lost = committedJob(3);

      CommittedJob opened = committed.open(lost);
      assertThat(opened.stored().scores().values()).containsExactly(3L);
      assertThat(committed.open(lost)).isSameAs(opened);
      assertThat(committed.open(committedJob(5)).stored().scores().values()).containsExactly(10L);
    }
  }

  @Test
  void aReportThatADropOvertakesSaysThatTheJobIsGone() {
    try (FakeCluster cluster = new FakeCluster(0)) {
      Cluster node = cluster.add("a");
      TestNodes.addDataset(cluster, files, scratch);
      RunClient runs = new RunClient(node);
      RunInfo job = committedJob(3);
      String id = runs.start("k", Jobs.MATCH, "data", job.input()).id();
      cluster.submit(
          new CommitRun(id, 0, Map.of(), List.of(), List.of(), job.result(), RunFigures.NONE, 0));
      FileSource dropping =
          (file, offset, length) -> {
            runs.drop(id);
            files.lose(file.name());
            return files.read(file, offset, length);
          };
      Jobs jobs =
          new Jobs(node, runs, dropping, new CommittedJobs(node.metadata(), runs, dropping));

      assertThatThrownBy(() -> jobs.report(id)).hasMessage("there is no job " + id);
    }
  }

  private RunInfo committedJob(int records) {
    List<Row> rows = IntStream.range(0, records).mapToObj(i -> new Row("r" + i, "k")).toList();
    Snapshot snapshot =
        new Snapshot(List.of(TestSnapshots.batch(files, scratch, null, false, rows, 10)));
    Object result = new LocalFlows(1, files).run(new MatchFlow(JOB, snapshot)).commit().result();
    byte[] yaml = JOB.getBytes(StandardCharsets.UTF_8);
    return new RunInfo(
        "job-1",
        Jobs.MATCH,
        "d",
        null,
        List.of(),
        yaml,
        RunInfo.State.COMMITTED,
        null,
        Wire.encode(result),
        0,
        0);
  }
}
