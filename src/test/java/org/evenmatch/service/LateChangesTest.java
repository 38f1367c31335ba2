package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.evenmatch.cluster.Cluster;
import org.evenmatch.cluster.Threads;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.DropDataset;
import org.evenmatch.metadata.DropDatasetOnce;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.stage.Runs;
import org.junit.jupiter.api.Test;

class LateChangesTest extends DatasetsFixture {
  @Test
  void aRepeatedDropSparesLaterBatches() throws IOException {
    DropDataset drop = new DropDataset("d", load(null, false, "1,a\n").batch());
    cluster.submit(drop);
    load(null, false, "2,b\n");
    cluster.submit(drop);
    assertThat(current()).isEqualTo(Map.of("2", "b"));
  }

  @Test
  void aLateRepeatOfADropSparesALaterLoadWhateverItsFirstAnswer() throws IOException {
    assertThatThrownBy(() -> datasets.drop("d", caller("early")))
        .hasMessageContaining("no data set");
    load(null, false, "1,a\n");
    datasets.drop("d", caller("tonight"));
    load(null, false, "2,b\n");

    datasets.drop("d", caller("tonight"));
    assertThatThrownBy(() -> datasets.drop("d", caller("early")))
        .hasMessageContaining("no data set");
    assertThat(current()).isEqualTo(Map.of("2", "b"));
  }

  @Test
  void aDropThatItsClientGaveUpSparesANewerLoad() throws IOException {
    load(null, false, "1,a\n");
    assertThatThrownBy(() -> datasets.drop("d", overtaken(false))).hasMessageContaining("hung up");
    assertThat(current()).isEqualTo(Map.of("1", "newer"));
  }

  @Test
  void aLoadThatItsClientGaveUpSparesANewerLoad() {
    assertThatThrownBy(
            () ->
                datasets.load(
                    "d", overtaken(false), ReadOptions.DEFAULT, false, csv("id,v\n1,a\n"), null))
        .hasMessageContaining("hung up");
    assertThat(current()).isEqualTo(Map.of("1", "newer"));
    eventually(() -> collect() == 2);
  }

  @Test
  void anOvertakenLoadIsAppliedIfItsClientStillWaits() throws IOException {
    datasets.load("d", overtaken(true), ReadOptions.DEFAULT, false, csv("id,v\n1,a\n"), null);
    assertThat(current()).isEqualTo(Map.of("1", "a"));
  }

  @Test
  void aNodeThatWasSlowToReachTheLeaderDoesNotBelieveThatItsClientWaits() throws IOException {
    load(null, false, "1,a\n");
    Metadata metadata = cluster.add("e").metadata();
    DropDatasetOnce drop = new DropDatasetOnce("d", "k");
    assertThatThrownBy(
            () -> new TimelyChange(metadata, "d", caller("k"), Duration.ofNanos(-1)).submit(drop))
        .hasMessageContaining("too slow");
    assertThat(current()).hasSize(1);
  }

  @Test
  void aLoadThatWaitedLongToBeginSparesANewerLoad() throws Exception {
    FutureTask<BatchReceipt> late = new FutureTask<>(() -> load("s", true, "1,late\n"));
    startCutOff(late, Datasets.BATCH_TRUST.plusMillis(100));
    load("s", true, "1,newer\n");
    assertThatThrownBy(late::get).hasMessageContaining("too slow");
    assertThat(current()).isEqualTo(Map.of("s:1", "newer"));
  }

  @Test
  void aCloseThatComesAgainAfterAShortCutStopsTheLoad() throws Exception {
    Duration cut = Duration.ofSeconds(1);
    long start = System.nanoTime();
    Caller caller = new Caller("k", () -> !Threads.passed(cut.multipliedBy(2), start));
    FutureTask<BatchReceipt> late =
        new FutureTask<>(
            () -> datasets.load("d", caller, ReadOptions.DEFAULT, false, csv("id,v\n1,a\n"), null));
    startCutOff(late, cut);
    load(null, false, "1,newer\n");
    assertThatThrownBy(late::get).hasMessageContaining("hung up");
    assertThat(current()).isEqualTo(Map.of("1", "newer"));
  }

  /** Starts a request, and keeps it from the leader for a while by holding the cluster's lock. */
  private void startCutOff(Runnable request, Duration cut) {
    synchronized (cluster) {
      Thread node = Thread.ofPlatform().start(request);
      eventually(() -> node.getState() == Thread.State.BLOCKED);
      Threads.sleep(cut);
    }
  }

  @Test
  void aLateRepeatDoesNotStartADroppedJobAgain() throws IOException {
    load(null, false, "1,a\n");
    Cluster node = cluster.add("e");
    Runs runs = new Runs(node);
    Jobs jobs = new Jobs(node, runs, files, new CommittedJobs(node.metadata(), runs, files));
    String yaml =
        "{dataset: d, blocking: [[v]], compare: [{field: v, levels: [{exact: true, weight: 1}], else: 0}]}";
    String job = jobs.submit("tonight", yaml);
    runs.cancel(job);
    runs.drop(job);
    cluster.setLeader("c");

    assertThat(jobs.submit("tonight", yaml)).isEqualTo(job);
    // This repeat had looked for the key, in vain, before the first attempt arrived.
    assertThat(runs.startOnce("tonight", Jobs.MATCH, "d", new byte[0]).id()).isEqualTo(job);
    assertThat(runs.list()).isEmpty();
  }

  /** A caller whose node pauses after it has seen it waiting, while a newer load is confirmed. */
  private Caller overtaken(boolean stillWaits) {
    AtomicBoolean paused = new AtomicBoolean();
    return new Caller(
        "overtaken",
        () -> {
          if (paused.getAndSet(true)) {
            return stillWaits;
          }
          assertThatCode(() -> load(null, false, "1,newer\n")).doesNotThrowAnyException();
          cluster.setLeader("c");
          return true;
        });
  }
}
