package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FrameParts;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.BatchInfo;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.metadata.UnlessKeyUsed;
import org.evenmatch.metadata.UploadIds;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.batch.ConfirmBatch;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.batch.RefuseBatch;
import org.evenmatch.metadata.batch.UndoBatch;
import org.evenmatch.metadata.legacy.CommitBatch;
import org.evenmatch.metadata.member.AdmitMember;
import org.evenmatch.metadata.run.AbortRun;
import org.evenmatch.metadata.run.DropRun;
import org.evenmatch.metadata.run.LogDecision;
import org.evenmatch.metadata.run.RefuseStart;
import org.evenmatch.metadata.run.StartOnce;
import org.evenmatch.metadata.run.StartRun;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateSizeTest {

  private final LockedState state = new LockedState();

  @Test
  void batchesShareTheirFieldNamesOnTheHeapAndWhenEncoded() {
    List<Batch> batches = IntStream.range(0, 1000).mapToObj(i -> batch("s" + i, i % 100)).toList();

    byte[] encoded = Wire.encode(new Snapshot(batches));

    assertThat(encoded.length).isLessThan(1000 * 500);
    List<Batch> decoded = Wire.decode(encoded, Snapshot.class).batches();
    assertThat(decoded).isEqualTo(batches);
    assertThat(decoded.get(101).fields()).isSameAs(batches.get(1).fields());
    assertThat(decoded.get(1).fields().getFirst()).isSameAs(decoded.get(0).fields().get(1));
  }

  @Test
  void thePlainStateOfAnOlderSnapshotIsNeverHeldWhole(@TempDir Path dir) throws IOException {
    load();
    for (int i = 0; i < 8; i++) {
      apply(start(i));
    }
    byte[] plain = state.read(Wire::encode);
    Path file =
        Files.write(
            dir.resolve("old"),
            Wire.compress(new RaftSnapshot(4, Voters.NONE, new FrameParts(List.of(plain)))));

    byte[] read = RaftSnapshot.read(file).state().join();

    assertThat(read.length).isLessThan(plain.length / 10);
    assertThat(state.encode().length).isLessThan(plain.length / 10);
    assertThat(Wire.encode(Wire.decode(read, ClusterState.class))).isEqualTo(plain);
  }

  @Test
  void aFullStateTakesNoMoreUntilSomethingIsDropped() {
    load();
    LeaderSession session = new LeaderSession(state, entry -> state.apply(entry, true));
    try {
      fill(session);
      for (int i = 1; i <= 10; i++) {
        Threads.get(session.propose(new AbortRun("job-" + i, null, RunFigures.NONE, 0)));
        Threads.get(session.propose(new DropRun("job-" + i)));
      }
      Threads.sleep(Duration.ofMillis(1100));
      assertThat(Threads.get(session.propose(start(40))).id()).isNotNull();
    } finally {
      session.end();
    }
  }

  @Test
  void aFullStateAnswersARepeatAndTakesRemovals() {
    load();
    LeaderSession session = new LeaderSession(state, entry -> state.apply(entry, true));
    try {
      BatchReceipt first = Threads.get(session.propose(confirm(begin("saved"), 1, 0))).receipt();
      fill(session);

      Upload repeat = new Upload(UploadIds.of(0, "repeat"), "d", "saved", "node");
      assertThat(first).isNotNull();
      assertThat(Threads.get(session.propose(new BeginUpload(repeat, "s", false))).earlier())
          .isEqualTo(first);
      assertThat(
              Threads.get(
                      session.propose(
                          new RefuseBatch(repeat, null, "full", Failure.Kind.BAD_INPUT)))
                  .receipt())
          .isEqualTo(first);

      assertThat(Threads.get(session.propose(confirm(begin("deletion"), 0, 1))).receipt())
          .isNotNull();
      assertThat(Threads.get(session.propose(new UndoBatch("d", "s", "undo"))).receipt())
          .isNotNull();
      assertThat(Threads.get(session.propose(new DropDatasetOnce("d", "drop")))).isTrue();
      assertThatThrownBy(() -> Threads.get(session.propose(confirm(begin("more"), 1, 0))))
          .hasMessageContaining("over the limit");
    } finally {
      session.end();
    }
  }

  @Test
  void aFullStateIsNotMeasuredAgainForEachRefusal() {
    load();
    StateLimit limit = new StateLimit(state);
    IntStream.range(0, 33).forEach(i -> apply(start(i)));
    assertThatThrownBy(() -> limit.admit(true, 0)).hasMessageContaining("takes 34 MiB");

    // Only a new measurement would see this.
    apply(new LogDecision("job-1", 0, "large", new byte[2 << 20], List.of()));
    Threads.sleep(Duration.ofMillis(1100));
    assertThatThrownBy(() -> limit.admit(true, 0)).hasMessageContaining("takes 34 MiB");
  }

  @Test
  void fieldNamesCountAsOftenAsAnAnswerCopiesThem() {
    for (int source = 0; source < 40; source++) {
      Map<String, Long> fields = new LinkedHashMap<>();
      for (int i = 0; i < 1000; i++) {
        fields.put(source + "_" + i + "x".repeat(240), 1L);
      }
      Batch batch = new Batch(null, false, List.of(), List.of(), null, 0, fields, 0, 0, 0);
      apply(new CommitBatch(begin("k" + source), batch, 0, 0, null));
    }

    assertThatThrownBy(() -> new StateLimit(state).admit(true, 0))
        .hasMessageContaining("over the limit");
  }

  @Test
  void batchesCountAsFullOnceTheyWouldFillTheSmallestHeap() {
    // It has room for 512 batches.
    apply(new AdmitMember(new Member("a", "a", "a:1", "", 1, 81 << 20)));
    Batch batch = new Batch(null, false, List.of(), List.of(), null, 0, Map.of(), 0, 0, 0);
    IntStream.range(0, 512).forEach(i -> apply(new CommitBatch(begin("k" + i), batch, 0, 0, null)));
    assertThatCode(() -> new StateLimit(state).admit(true, 0)).doesNotThrowAnyException();

    apply(new CommitBatch(begin("last"), batch, 0, 0, null));
    var _ = state.encode();

    assertThatThrownBy(() -> new StateLimit(state).admit(true, 0))
        .hasMessageContaining("over the limit");
  }

  @Test
  void refusalsDoNotFillTheSmallestState() {
    load();
    String reason = "\u044f".repeat(300);
    state.read(
        tables -> {
          for (int i = 0; i < 50_000; i++) {
            String key = "%0128d".formatted(i);
            Upload upload = new Upload("refused", "d".repeat(64), key, "node");
            new RefuseBatch(upload, null, reason, Failure.Kind.BAD_INPUT).apply(tables);
            new RefuseStart(key, 0, reason, Failure.Kind.BAD_INPUT).apply(tables);
          }
          return true;
        });
    apply(new RefuseStart("last", 0, reason, Failure.Kind.BAD_INPUT));

    assertThatCode(() -> new StateLimit(state).admit(true, 0)).doesNotThrowAnyException();
    assertThatThrownBy(() -> state.read(startUnder("0".repeat(128))::apply))
        .hasMessageContaining("it is not applied again");
    assertThatThrownBy(() -> state.read(startUnder("last")::apply))
        .hasMessageContaining("was refused under the same Idempotency-Key");
    assertThat(receipt("k")).as("a receipt from before the refusals").isNotNull();
  }

  @Test
  void commandsThatWaitForTheLogCannotAllPassOneMeasurement() {
    load();
    CompletableFuture<Void> disk = new CompletableFuture<>();
    LeaderSession session =
        new LeaderSession(
            state,
            entry -> {
              disk.join();
              return state.apply(entry, true);
            });
    try {
      var answers = IntStream.range(0, 100).mapToObj(i -> session.propose(start(i))).toList();
      disk.complete(null);

      assertThat(answers.stream().filter(each -> each.handle((_, e) -> e == null).join()).count())
          .as("the jobs of 1 MiB that a limit of 32 MiB lets in")
          .isBetween(32L, 34L);
    } finally {
      session.end();
    }
  }

  @Test
  void anOlderLogReplaysWithAllItsAnswers() {
    load();
    for (int i = 0; i < 40; i++) {
      byte[] refusal =
          Wire.encode(new RefuseStart("k" + i, 0, "x".repeat(1 << 20), Failure.Kind.BAD_INPUT));
      state.apply(Wire.encode(new LockedState.Entry(5, List.of(refusal), null)), false);
    }
    assertThatThrownBy(() -> state.read(startUnder("k0")::apply)).hasMessageContaining("xxx");

    apply(new UndoBatch("d", "s", "first of format 6"));
    assertThatThrownBy(() -> state.read(startUnder("k0")::apply)).hasMessageContaining("long ago");
    assertThatCode(() -> new StateLimit(state).admit(true, 0)).doesNotThrowAnyException();
  }

  @Test
  void largerNodesKeepMoreAnswers() {
    apply(new AdmitMember(new Member("a", "a", "a:1", "", 1, 512 << 20)));
    for (int i = 0; i < 40; i++) {
      apply(new RefuseStart("k" + i, 0, "x".repeat(1 << 20), Failure.Kind.BAD_INPUT));
    }

    assertThatThrownBy(() -> state.read(startUnder("k0")::apply)).hasMessageContaining("xxx");
  }

  @Test
  void answersToTheLongestNamesDoNotFillTheSmallestState() {
    state.read(
        tables -> {
          for (int i = 0; i < 50_000; i++) {
            String key = "%0128d".formatted(i);
            String dataset = "d".repeat(64);
            new UndoBatch(dataset, "s".repeat(100), key).apply(tables);
            new RefuseBatch(
                    new Upload("refused", dataset, key, "node"), null, "no", Failure.Kind.BAD_INPUT)
                .apply(tables);
            new RefuseStart(key, 0, "no", Failure.Kind.BAD_INPUT).apply(tables);
          }
          return true;
        });

    assertThatCode(() -> new StateLimit(state).admit(true, 0)).doesNotThrowAnyException();
  }

  @Test
  void theOldStateIsGoneBeforeASnapshotIsDecoded() {
    load();
    byte[] snapshot = state.encode();

    assertThatThrownBy(() -> state.restore(Arrays.copyOf(snapshot, snapshot.length / 2)));
    assertThatThrownBy(state::encode).hasMessage("this voter has stopped");
    state.restore(snapshot);
    assertThat(state.encode()).isEqualTo(snapshot);
  }

  @Test
  void anEqualClusterTakesTheBackupOfAFullOne() throws IOException {
    load();
    LeaderSession session = new LeaderSession(state, entry -> state.apply(entry, true));
    try {
      fill(session);
    } finally {
      session.end();
    }
    byte[] plain = state.read(Wire::encode);
    assertThat((long) plain.length).isGreaterThan(StateLimit.bytesFor(List.of()));

    ClusterState read = BackupState.read(new ByteArrayInputStream(state.encode()), List.of());
    assertThat(Wire.encode(read)).isEqualTo(plain);

    apply(new AdmitMember(new Member("a", "a", "a:1", "", 1, 512 << 20)));
    assertThatThrownBy(() -> BackupState.read(new ByteArrayInputStream(state.encode()), List.of()))
        .as("the same state, if larger nodes have held it")
        .hasMessageContaining("over this cluster's limit of 32 MiB");
  }

  private static void fill(LeaderSession session) {
    assertThatThrownBy(
            () -> IntStream.range(0, 40).forEach(i -> Threads.get(session.propose(start(i)))))
        .hasMessageContaining("over the limit of 32 MiB");
  }

  private BatchReceipt receipt(String key) {
    Upload repeat = new Upload(UploadIds.of(0, "repeat"), "d", key, "node");
    return state.read(new BeginUpload(repeat, "s", false)::apply).earlier();
  }

  private Upload begin(String key) {
    Upload upload = new Upload(UploadIds.of(0, key), "d", key, "node");
    apply(new BeginUpload(upload, "s", false));
    return upload;
  }

  private static ConfirmBatch confirm(Upload upload, int rows, int deletions) {
    Batch batch =
        new Batch("s", false, List.of(), List.of(), null, 0, Map.of(), rows, deletions, 0);
    StagedBatch staged = new StagedBatch(upload, batch, deletions > 0, 100, 0, 0, List.of());
    return new ConfirmBatch(
        staged, null, new BatchInfo(0, List.of(), null, null), Long.MAX_VALUE, false);
  }

  private static Command<?> startUnder(String key) {
    return new UnlessKeyUsed<>(new StartOnce(new StartRun(key, "job", "d", false, new byte[0], 0)));
  }

  private static StartOnce start(int number) {
    return new StartOnce(new StartRun("k" + number, "job", "d", false, new byte[1 << 20], 0));
  }

  private void load() {
    apply(new CommitBatch(begin("k"), batch("s", 0), 0, 0, null));
  }

  private void apply(Command<?> command) {
    state.apply(LockedState.entry(List.of(Wire.encode(command))), false);
  }

  private static Batch batch(String source, int firstField) {
    Map<String, Long> fields = new LinkedHashMap<>();
    for (int i = firstField; i < 200; i++) {
      fields.put("a_column_with_a_long_name_" + i, (long) i);
    }
    return new Batch(source, false, List.of(), List.of(), null, 0, fields, 0, 0, 0);
  }
}
