package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.evenmatch.service.RequestFingerprint.PLAIN;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.evenmatch.base.Failure;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.Kinship;
import org.evenmatch.metadata.legacy.DropDataset;
import org.evenmatch.metadata.run.RefuseStart;
import org.evenmatch.service.CommittedJobs;
import org.evenmatch.service.Jobs;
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
  void aChangeThatItsClientGaveUpSparesANewerLoad() throws IOException {
    load("s", false, "1,a\n");
    Caller late = now();
    load("s", false, "1,newer\n");
    cluster.setLeader("c");
    List<ThrowingCallable> changes =
        List.of(
            () -> datasets.drop("d", late),
            () -> datasets.undo("d", "s", late),
            () -> datasets.delete("d", late, source("s"), files("ids", "1")),
            () -> datasets.delete("d", late, source(null), files("ids", "s:1")),
            () -> datasets.load("d", late, source("s"), Replacement.upTo(100), csv("id\n"), null),
            () -> datasets.load("d", late, source(null), null, csv("id,v\ns:1,a\n"), null));
    changes.forEach(change -> assertThatThrownBy(change).isInstanceOf(Overtaken.class));
    assertThat(current()).isEqualTo(Map.of("s:1", "newer"));
    eventually(() -> collect() == 4);
  }

  @Test
  void aLateLoadDoesNotBringBackADroppedDataSet() throws IOException {
    load("s", false, "1,a\n");
    Caller late = now();
    datasets.drop("d", now());
    assertThatThrownBy(() -> datasets.load("d", late, source("s"), null, csv("id\n1\n"), null))
        .isInstanceOf(Overtaken.class);
    assertThat(datasets.queries().list()).isEmpty();
  }

  @Test
  void changesToOtherSourcesOvertakeNothing() throws IOException {
    long position = datasets.position();
    for (int i = 0; i < 20; i++) {
      datasets.load(
          "d",
          new Caller("s" + i, position),
          source("s" + i),
          Replacement.DEFAULT,
          csv("id,v\n1,a\n"),
          null);
    }
    assertThat(current()).hasSize(20);
  }

  @Test
  void aPositionThatWasNeverReachedProvesNothing() throws IOException {
    load("s", false, "1,a\n");
    assertThatThrownBy(() -> datasets.drop("d", new Caller("k", 99L)))
        .isInstanceOf(Overtaken.class);
  }

  @Test
  void anOvertakenLoadIsConfirmedAtAnotherNodeWithoutItsFiles() throws IOException {
    Caller slow = now();
    load("s", false, "1,newer\n");
    Datasets.File file = file("a.csv", "id,v\n1,a\n");
    // The cleaner of these tests has a short timeout.
    Overtaken first;
    BatchReceipt receipt;
    synchronized (cluster) {
      first =
          catchThrowableOfType(
              Overtaken.class,
              () -> datasets.load("d", slow, source("s"), null, List.of(file).iterator(), null));
      receipt = nodes.get("c").confirm("d", first.upload(), first.position(), null);
    }
    assertThat(receipt.replaced()).isOne();
    assertThat(current()).isEqualTo(Map.of("s:1", "a"));

    Overtaken repeat =
        catchThrowableOfType(
            Overtaken.class, () -> datasets.confirm("d", first.upload(), first.position(), null));
    assertThat(repeat.upload()).isNull();
    assertThat(datasets.load("d", slow, source("s"), null, csv("id,v\n1,a\n"), null))
        .isEqualTo(receipt);
  }

  private Caller now() {
    return new Caller("k" + keys++, datasets.position());
  }

  private static ReadOptions source(String name) {
    return ReadOptions.DEFAULT.withSource(name).withPrefixedIds(true);
  }

  @Test
  void aJobThatWasRefusedUnderItsKeyNeverRuns() throws IOException {
    Cluster node = cluster.add("e");
    RunClient runs = new RunClient(node);
    Jobs jobs = new Jobs(node, runs, files, new CommittedJobs(node.metadata(), runs, files));
    String yaml = "{dataset: d, blocking: [[v]]}";
    assertThatThrownBy(() -> jobs.submit("tonight", PLAIN, yaml, false))
        .hasMessageContaining("data set");
    load(null, false, "1,a\n");
    cluster.setLeader("c");

    assertThatThrownBy(() -> jobs.submit("tonight", PLAIN, yaml, false))
        .hasMessageContaining("take a new key");
    assertThat(runs.list()).isEmpty();
    assertThat(jobs.submit("tomorrow", PLAIN, yaml, false)).isEqualTo(runs.list().getFirst().id());
  }

  @Test
  void aRefusedJobNeverRunsAlthoughItsReasonIsForgotten() throws IOException {
    Cluster node = cluster.add("e");
    RunClient runs = new RunClient(node);
    Jobs jobs = new Jobs(node, runs, files, new CommittedJobs(node.metadata(), runs, files));
    String yaml = "{dataset: d, blocking: [[v]]}";
    assertThatThrownBy(() -> jobs.submit("tonight", PLAIN, yaml, false))
        .hasMessageContaining("data set");
    load(null, false, "1,a\n");
    for (int i = 0; i < 50_000; i++) {
      cluster.read(new RefuseStart("other" + i, 0, "no", Failure.Kind.BAD_INPUT)::apply);
    }
    cluster.setLeader("c");

    assertThatThrownBy(() -> jobs.submit("tonight", PLAIN, yaml, false))
        .hasMessageContaining("take a new key");
    assertThat(runs.list()).isEmpty();
  }

  @Test
  void aLateRepeatDoesNotStartADroppedJobAgain() throws IOException {
    load(null, false, "1,a\n");
    Cluster node = cluster.add("e");
    RunClient runs = new RunClient(node);
    Jobs jobs = new Jobs(node, runs, files, new CommittedJobs(node.metadata(), runs, files));
    String yaml =
        "{dataset: d, blocking: [[v]], compare: [{field: v, levels: [{exact: true, weight: 1}], else: 0}]}";
    String job = jobs.submit("tonight", PLAIN, yaml, false);
    runs.cancel(job);
    runs.drop(job);
    cluster.setLeader("c");

    assertThat(jobs.submit("tonight", PLAIN, yaml, false)).isEqualTo(job);
    // This repeat had looked for the key, in vain, before the first attempt arrived.
    assertThat(
            runs.startOnce("tonight", Jobs.MATCH, "d", new byte[0], new Kinship("", "", true), 0)
                .id())
        .isEqualTo(job);
    assertThat(runs.list()).isEmpty();
  }
}
