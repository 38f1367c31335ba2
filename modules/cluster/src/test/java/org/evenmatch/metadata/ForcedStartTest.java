package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.membership.ClusterIds;
import org.evenmatch.metadata.Ancestry.Position;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.batch.ReleaseBatches;
import org.evenmatch.metadata.file.FindFiles;
import org.evenmatch.metadata.file.MarkCheckpoint;
import org.evenmatch.metadata.legacy.CommitBatch;
import org.evenmatch.metadata.member.ChangeCredentials;
import org.evenmatch.metadata.run.AbortRun;
import org.evenmatch.metadata.run.CountCompactions;
import org.evenmatch.metadata.run.DropRun;
import org.evenmatch.metadata.run.StartCompaction;
import org.evenmatch.metadata.run.StartRun;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories that go on from one state must not share a name for any run. */
final class ForcedStartTest {
  private static final Position END = new Position(1, 10);
  private static final long SECOND = 1_800_000_000;

  private final ClusterState lost = ClusterState.empty();

  @Test
  void newRunsGetNoNumberOfALostOne() {
    ClusterState first = forced(SECOND);
    ClusterState second = forced(SECOND + 1);

    assertThat(List.of(lost, first, second))
        .map(state -> state.runs().nextId("job"))
        .doesNotHaveDuplicates();
    assertThat(List.of(lost, first, second))
        .map(ForcedStartTest::startCompaction)
        .doesNotHaveDuplicates();
  }

  @Test
  void unfinishedRunsGetAnEpochOfTheirOwn() {
    String id = startCompaction(lost);

    assertThat(List.of(lost, forced(SECOND), forced(SECOND + 1)))
        .map(state -> state.runs().get(id).epoch())
        .doesNotHaveDuplicates()
        .allMatch(epoch -> epoch % Run.EPOCHS == 0);
    assertThat(Compactions.open(forced(SECOND))).map(RunInfo::id).contains(id);
  }

  @Test
  void cachedSnapshotsAreOutOfDate() {
    assertThat(new CountCompactions().read(forced(SECOND)))
        .isGreaterThan(new CountCompactions().read(lost) + 1_000_000);
  }

  @Test
  void restartByItselfKeepsUnfinishedWork() {
    String id = startCompaction(lost);
    long compactions = new CountCompactions().read(lost);
    lost.resume(Ancestry.NONE.child(END, 2, false));

    assertThat(lost.runs().get(id).epoch()).isZero();
    assertThat(new CountCompactions().read(lost)).isEqualTo(compactions);
  }

  @Test
  void restoredBackupGivesNoIdTwice() {
    ClusterState restored = Wire.decode(Wire.encode(lost), ClusterState.class);
    lost.resume(Ancestry.NONE.child(END, 2, false));
    restored.resume(Ancestry.NONE.child(END, 3, false));

    assertThat(restored.runs().nextId("job")).isNotEqualTo(lost.runs().nextId("job"));
  }

  @Test
  void aPositionOfALostHistoryIsOlderThanEveryChangeAfterTheRestore() {
    load(lost, "first");
    ClusterState restored = Wire.decode(Wire.encode(lost), ClusterState.class);
    lost.resume(Ancestry.NONE.child(END, 2, false));
    load(lost, "lost");
    restored.resume(Ancestry.NONE.child(END, 3, false));

    assertThat(load(restored, "newer").batch()).isEqualTo(2);
    assertThat(restored.datasets().overtaken("d", null, lost.datasets().sequence())).isTrue();
    ClusterState reread = Wire.decode(Wire.encode(restored), ClusterState.class);
    load(reread, "next");
    assertThat(reread.datasets().current("d"))
        .map(BatchList.Entry::number)
        .containsExactly(1L, 2L, 3L);
  }

  @Test
  void theNumbersThatStartsSkipWereNeverPositions() {
    List<Long> held = new ArrayList<>();
    for (int start = 0; start < 150; start++) {
      held.add(lost.datasets().sequence());
      load(lost, "key" + start);
      held.add(lost.datasets().sequence());
      lost.resume(Ancestry.NONE.child(END, 2, false));
    }
    DatasetTable table = Wire.decode(Wire.encode(lost), ClusterState.class).datasets();

    assertThat(held).allMatch(table::hadPosition);
    long now = table.sequence();
    assertThat(List.of(now / 2, now - 1, now + 1)).noneMatch(table::hadPosition);
  }

  @Test
  void noTwoStartsFromOneStateShareANumber() {
    lost.resume(Ancestry.NONE.child(END, 2, false));
    List<ClusterState> histories = new ArrayList<>(List.of(lost));
    for (int restore = 0; restore < 3; restore++) {
      ClusterState restored = Wire.decode(Wire.encode(lost), ClusterState.class);
      restored.resume(Ancestry.NONE.child(END, 3, false));
      histories.addAll(List.of(restored, forced(SECOND)));
    }

    assertThat(histories).map(state -> state.numbers().run()).doesNotHaveDuplicates();
    assertThat(histories).map(state -> state.numbers().position()).doesNotHaveDuplicates();
    assertThat(histories)
        .allMatch(it -> it == lost || it.numbers().run() >= lost.numbers().run() + 1e11);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 0, SECOND, 200 * SECOND})
  void aRecoveryHoldsTheFilesOfAllThatItKnowsWhateverTheClock(long second) {
    lost.resume(Ancestry.NONE.child(END, SECOND * 1000, false));
    ClusterState first = forced(second);
    long known = first.members().ancestry().forced();
    ClusterState again = Wire.decode(Wire.encode(lost), ClusterState.class);
    again.resume(Ancestry.NONE.child(END, Ancestry.forcedAfter(known, 0), true));

    assertThat(known).isGreaterThan(10 * SECOND * 1000);
    // The steps get shorter as a very fast clock uses them up, and each restart skips at random.
    int restarts = second > SECOND ? 50 : 90;
    assertThat(filesAfterRestarts(lost, restarts))
        .allMatch(first.members().lostHistories()::mayOwn);
    assertThat(filesAfterRestarts(first, restarts))
        .allMatch(again.members().lostHistories()::mayOwn);
  }

  private static List<String> filesAfterRestarts(ClusterState state, int restarts) {
    for (int start = 0; start < restarts; start++) {
      state.resume(state.members().ancestry());
    }
    return List.of(
        state.runs().nextId("job") + ".a", UploadIds.of(state.datasets().sequence(), "x") + ".a");
  }

  @Test
  void numbersFitTheirFormatsAfterManyStartsOnAFastClock() {
    long generation = 1;
    for (int recovery = 0; recovery < 1000; recovery++) {
      generation = Ancestry.forcedAfter(generation, 200 * SECOND);
      lost.resume(Ancestry.NONE.child(END, generation, true));
      new LostHistories.Discard().apply(lost);
      filesAfterRestarts(lost, 90);
    }

    assertThat(generation - ClusterIds.since(ClusterIds.recovered("c1", generation)))
        .isBetween(0L, Ancestry.FORCED_STEP - 1);
    assertThat(lost.runs().nextId("job")).matches("job-[0-9]{1,18}");
    assertThat(lost.datasets().sequence()).isLessThan(1L << 53);
    assertThat(lost.datasets().hadPosition(lost.datasets().sequence() / 2)).isFalse();
  }

  @Test
  void uploadsSortByPositionsOfAnyWidth() {
    assertThat(List.of(0L, (1L << 48) - 1, 1L << 48, 1L << 52))
        .map(position -> UploadIds.of(position, "f"))
        .isSorted();
  }

  @Test
  void garbageStaysAfterAForcedStartUntilAUserChangesSomething() {
    load(lost, "key");
    new StartRun("old", "job", "d", false, new byte[0], 0).apply(lost);
    new AbortRun("job-1", null, RunFigures.NONE, 0).apply(lost);
    new StartRun("left", "preview", "d", false, new byte[0], 0).apply(lost);
    FindFiles find = new FindFiles(List.of());

    for (Command<?> change :
        List.of(
            new StartRun("new", "job", "d", false, new byte[0], 0),
            new DropRun("job-1"),
            new DropDatasetOnce("d", "drop"))) {
      ClusterState state = forced(SECOND);
      state.resume(state.members().ancestry());
      new AbortRun("preview-2", null, RunFigures.NONE, 0).apply(state);
      new DropRun("preview-2").apply(state);
      assertThat(find.read(state).deletable()).isFalse();
      change.apply(state);
      assertThat(find.read(state).deletable()).isTrue();
    }
  }

  @Test
  void noReadAndNoChangeBesideTheRecordsEndsTheWayBack() {
    load(lost, "key");
    for (Command<?> request :
        List.of(
            new StartRun("export", "records", "d", false, new byte[0], 0),
            new StartRun("preview", "preview", "d", false, new byte[0], 0),
            new StartRun("train", "training", "d", false, new byte[0], 0),
            new ChangeCredentials("revoke", "lib", null, true))) {
      ClusterState state = forced(SECOND);

      request.apply(state);

      assertThat(state.recoveryMayBeUndone()).as("after %s", request).isTrue();
    }
  }

  @Test
  void filesThatOnlyTheLostHistoryKnowsOutlastChanges() {
    load(lost, "key");
    String open = UploadIds.of(1, "open");
    new BeginUpload(new Upload(open, "d", "open", "a"), null, false).apply(lost);
    ClusterState state = forced(SECOND);
    List<String> theirs = List.of(open + ".a", UploadIds.of(7, "later") + ".a", "job-1.a");

    state.datasets().abandon(open, state.files());
    state.files().closeUploadsBefore(state.datasets().sequence());
    String job = new StartRun("new", "job", "d", false, new byte[0], 0).apply(state).id();
    new AbortRun(job, null, RunFigures.NONE, 0).apply(state);
    state.resume(state.members().ancestry());

    assertThat(new FindFiles(theirs).read(state).held()).isEqualTo(theirs);
    assertThat(new FindFiles(List.of(job + ".a")).read(state).held()).isEmpty();
    assertThat(new LostHistories.MayOwn(theirs).read(state)).isTrue();
    new LostHistories.Discard().apply(state);
    assertThat(new FindFiles(theirs).read(state).unneeded()).isEqualTo(theirs);
  }

  @Test
  void theGarbageOfLaterReadsGoesWhileTheWayBackIsOpen() {
    load(lost, "key");
    new StartRun("old", "records", "d", false, new byte[0], 0).apply(lost);
    ClusterState state = forced(SECOND);
    String later = new StartRun("new", "records", "d", false, new byte[0], 0).apply(state).id();

    for (String run : List.of("records-1", later)) {
      new AbortRun(run, null, RunFigures.NONE, 0).apply(state);
    }

    assertThat(new FindFiles(List.of("records-1.a", later + ".a")).read(state).unneeded())
        .containsExactly(later + ".a");
  }

  @Test
  void noLaterUploadOpensUnderAnIdOfTheLostHistory() {
    ClusterState state = forced(SECOND);
    for (long seen : List.of(0L, state.datasets().sequence() - 1)) {
      Upload stale = new Upload(UploadIds.of(seen, "stale"), "d", "stale", "a");

      assertThat(new BeginUpload(stale, null, false).apply(state).closed()).isTrue();
      load(state, "key" + seen);
    }
  }

  @Test
  void aRecoveryOfFormat6ThatNobodyHasBuiltOnKeepsItsLostFiles() {
    lost.skipTo(new IdGaps.Numbers(100 * SECOND, 10_000 * SECOND));
    lost.runs().leaveLostRuns(SECOND);
    lost.runs().recoveredAt = lost.datasets().sequence();

    lost.resume(lost.members().ancestry());
    load(lost, "key");

    assertThat(new FindFiles(List.of(UploadIds.of(7, "lost") + ".a")).read(lost).unneeded())
        .isEmpty();
  }

  @Test
  void aLoadEndsTheWayBack() {
    ClusterState state = forced(SECOND);

    load(state, "key");

    assertThat(state.recoveryMayBeUndone()).isFalse();
  }

  @Test
  void credentialsWaitForTheOperatorAfterAForcedStart() {
    lost.credentials().add("lib", "ab");
    CredentialTable.Find caller = new CredentialTable.Find(null, "ab");
    ClusterState state = forced(SECOND);

    assertThat(caller.read(state)).isEmpty();
    assertThat(new CredentialTable.Find(null, null).read(state)).hasSize(1);

    new CredentialTable.Resume().apply(state);
    state.resume(state.members().ancestry());
    assertThat(caller.read(state)).hasSize(1);
  }

  @Test
  void aDropDeletesNoFileThatAnOlderLogLists(@TempDir Path dir) {
    CompactionFixture cluster = new CompactionFixture(dir);
    cluster.load("s", true, List.of(new Row("a", "first")));
    FindFiles listed = new FindFiles(cluster.state.files().locations().namesWhere(_ -> true));

    new DropDatasetOnce(CompactionFixture.DATASET, "drop").apply(cluster.state);

    assertGoOnlyAfterACheckpoint(listed, cluster.state);
  }

  @Test
  void nothingGoesWhenTheLastJobOfADroppedDataSetIsDropped(@TempDir Path dir) {
    CompactionFixture cluster = new CompactionFixture(dir);
    cluster.load("s", true, List.of(new Row("a", "first")));
    String job = cluster.commitJobWithFile();
    FindFiles listed = new FindFiles(cluster.state.files().locations().namesWhere(_ -> true));
    assertThat(listed.names()).contains(job + ".result");

    new DropDatasetOnce(CompactionFixture.DATASET, "drop").apply(cluster.state);
    new DropRun(job).apply(cluster.state);
    new ReleaseBatches(List.of()).apply(cluster.state);

    assertGoOnlyAfterACheckpoint(listed, cluster.state);
  }

  private static void assertGoOnlyAfterACheckpoint(FindFiles listed, ClusterState state) {
    assertThat(listed.read(state).unneeded()).as("deleted").isEmpty();
    new MarkCheckpoint(0, List.of(), state.files().held().releases()).apply(state);
    assertThat(listed.read(state).unneeded()).isEqualTo(listed.names());
  }

  private static BatchReceipt load(ClusterState state, String key) {
    Upload upload = new Upload("upload-" + key, "d", key, "a");
    Batch empty = new Batch(null, false, List.of(), List.of(), null, 0, Map.of(), 0, 0, 0);
    new BeginUpload(upload, null, false).apply(state);
    return new CommitBatch(upload, empty, 0, 0, null).apply(state);
  }

  private ClusterState forced(long second) {
    ClusterState state = Wire.decode(Wire.encode(lost), ClusterState.class);
    state.resume(Ancestry.NONE.child(END, Ancestry.forcedAfter(1, second), true));
    return Wire.decode(Wire.encode(state), ClusterState.class);
  }

  private static String startCompaction(ClusterState state) {
    long number = Compactions.version(state).finished() + 1;
    assertThat(new StartCompaction(number, "data", new byte[0], 0).apply(state)).isTrue();
    return Compactions.open(state).orElseThrow().id();
  }
}
