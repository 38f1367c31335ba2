package org.evenmatch.metadata.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.BackupTable;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.CompactionFixture;
import org.evenmatch.metadata.CredentialTable;
import org.evenmatch.metadata.FileTable;
import org.evenmatch.metadata.IdGaps.Numbers;
import org.evenmatch.metadata.ReaderTable;
import org.evenmatch.metadata.Reference;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.batch.ReleaseBatches;
import org.evenmatch.metadata.file.FindFiles;
import org.evenmatch.metadata.reference.ListReferences;
import org.evenmatch.metadata.reference.SwapReferences;
import org.evenmatch.metadata.run.AgeReaders;
import org.evenmatch.metadata.run.CommitRun;
import org.evenmatch.metadata.run.DropRun;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups' holds and restores, on the replicated state alone. */
final class RestorationTest {
  private static final List<String> HOLDERS = List.of("x", "y", "z");
  private static final long NOW = 1_800_000_000;

  private CompactionFixture origin;
  private CompactionFixture target;

  @BeforeEach
  void load(@TempDir Path one, @TempDir Path other) {
    origin = new CompactionFixture(one);
    target = new CompactionFixture(other);
    target.state.files().locations().requireCopies(3);
    origin.load("s", true, List.of(new Row("a", "first")));
  }

  @Test
  void aBackupKeepsDroppedFilesWhileItIsRenewedAndNoLonger() {
    String job = commitJob(origin);
    List<String> files = names(take("b"));
    apply(origin, new DropRun(job));
    apply(origin, new DropDatasetOnce(CompactionFixture.DATASET, "key"));
    origin.tidy();
    for (int tick = 0; tick < 3 * ReaderTable.SILENT_TICKS; tick++) {
      apply(origin, new BackupHolds.Renew("b"));
      tick();
    }
    assertThat(files).hasSizeGreaterThan(1).noneMatch(origin.state.files()::isGarbage);

    for (int tick = 0; tick < ReaderTable.SILENT_TICKS; tick++) {
      tick();
    }
    assertThat(files).allMatch(origin.state.files()::isGarbage);
    assertThatThrownBy(() -> apply(origin, new BackupHolds.Renew("b")))
        .hasMessageContaining("no longer holds");
  }

  @Test
  void aLateRepeatTakesNoFileAndAnotherBackupInheritsNone() {
    String job = commitJob(origin);
    apply(origin, new BackupHolds.Begin("first", "epoch"));
    apply(origin, new DropRun(job));
    apply(origin, new BackupHolds.Begin("first", "epoch"));
    assertThat(new BackupHolds.FindFile("first", job + ".result").read(origin.state).holders())
        .isEqualTo(HOLDERS);

    assertThat(names(take("second"))).doesNotContain(job + ".result");
    apply(origin, new BackupHolds.End("first"));
    assertThat(origin.state.files().isGarbage(job + ".result")).isTrue();
  }

  @Test
  void aRestoreShowsNothingUntilAllFilesHaveTheirCopies() {
    String job = commitJob(origin);
    String running = origin.startJob();
    origin.state.files().adopt(running, List.of(new FileRef(running + ".work", 1, HOLDERS)));
    apply(origin, new BackupHolds.Begin("another", "epoch"));
    Moment moment = take("b");

    Restoration.Plan plan = begin(moment);
    assertThat(plan.files()).isEqualTo(names(moment)).doesNotContain(running + ".work");
    send(plan, moment.files().subList(1, moment.files().size()));
    assertThatThrownBy(() -> finish(plan, false)).hasMessageContaining("has not arrived");
    assertThat(target.state.datasets().names()).isEmpty();
    assertThat(target.state.runs().all()).isEmpty();
    assertThat(new FindFiles(List.of()).read(target.state).deletable()).isFalse();

    assertThat(new Restoration.ListArrived(begin(moment).id()).read(target.state))
        .hasSize(moment.files().size() - 1);
    send(plan, moment.files().subList(0, 1));
    finish(plan, false);
    finish(plan, false);
    assertThat(origin.read(target.of(job))).isEqualTo(Map.of("a", "first"));
    assertThat(target.state.files().holders(job + ".result")).isEqualTo(HOLDERS);
    assertThat(target.state.runs().get(running).info().state()).isEqualTo(RunInfo.State.FAILED);
    assertThat(target.state.runs().nextNumber())
        .isGreaterThan(origin.state.runs().nextNumber() + 99_000_000_000L);
    assertThat(new BackupTable.WentBack().read(target.state)).isTrue();

    apply(target, new DropRun(job));
    apply(target, new DropDatasetOnce(CompactionFixture.DATASET, "key"));
    apply(target, new ReleaseBatches(List.of()));
    assertThat(plan.files()).allMatch(target.state.files()::isGarbage);
  }

  @Test
  void twoRestoresOfOneBackupGoOnFromOtherNumbers() {
    Moment moment = take("b");
    List<Long> runs = new ArrayList<>();
    for (int attempt = 0; attempt < 3; attempt++) {
      ClusterState state = ClusterState.empty();
      Restoration.Plan plan = Restoration.Plan.of(Wire.decode(moment.state(), ClusterState.class));
      plan.commands().forEach(command -> command.apply(state));
      runs.add(state.numbers().run());
    }

    assertThat(runs).doesNotHaveDuplicates();
  }

  @Test
  void aRestoreInALogOfFormat7ReplaysToTheSameIds() {
    Moment moment = take("b");
    ClusterState backup = Wire.decode(moment.state(), ClusterState.class);
    Restoration.Plan plan = Restoration.Plan.of(backup);
    int parts = plan.commands().size() - 1;
    apply(
        target,
        new Restoration.Begin(plan.id(), parts, backup.files().snapshotOwners(), null, NOW));
    plan.commands().stream().skip(1).forEach(command -> apply(target, command));
    send(plan, moment.files());

    apply(target, new Restoration.Finish(plan.id(), false, NOW, true));

    assertThat(target.state.numbers()).isEqualTo(new Numbers(100 * (NOW + 1), 10_000 * (NOW + 1)));
  }

  @Test
  void aReferenceTellsThatItCameWithABackupUntilItChanges() {
    List<Reference> head = List.of(new Reference("head", new byte[1], List.of(), null));
    ListReferences list = new ListReferences("head", false);
    apply(origin, new SwapReferences("first", 0, head, List.of()));
    Moment moment = take("b");
    Restoration.Plan plan = begin(moment);
    send(plan, moment.files());
    finish(plan, false);

    assertThat(list.read(origin.state).restored()).isFalse();
    assertThat(list.read(target.state).restored()).isTrue();
    apply(target, new SwapReferences("second", 1, head, List.of()));
    assertThat(list.read(target.state).restored()).isFalse();
  }

  @Test
  void aLoadEndsARestoreAndItsFilesBecomeGarbage() {
    String job = commitJob(origin);
    Moment moment = take("b");
    // Both fixtures number their uploads alike.
    target.load("s", true, List.of(new Row("b", "dropped")));
    apply(target, new DropDatasetOnce(CompactionFixture.DATASET, "key"));
    Restoration.Plan plan = begin(moment);
    send(plan, moment.files());

    target.load("s", true, List.of(new Row("b", "other")));
    assertThatThrownBy(() -> finish(plan, false)).hasMessageContaining("not empty");
    apply(target, new ReleaseBatches(List.of()));
    FindFiles.Found found = new FindFiles(plan.files()).read(target.state);
    assertThat(found.garbage()).isEqualTo(plan.files());
    assertThat(found.deletable()).isTrue();
    assertThat(commitJob(target)).isNotEqualTo(job);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void credentialsComeBackOnlyIfAskedFor(boolean asked) {
    origin.state.credentials().add("s", "0".repeat(64));
    Moment moment = take("b");
    Restoration.Plan plan = begin(moment);
    send(plan, moment.files());
    finish(plan, asked);
    assertThat(target.state.credentials().find(null, null)).hasSize(asked ? 1 : 0);
  }

  @Test
  void credentialsOfTheBackupJoinTheClustersOwn() {
    origin.state.credentials().add("old", "0".repeat(64));
    target.state.credentials().add("own", "1".repeat(64));
    Moment moment = take("b");
    Restoration.Plan plan = begin(moment);
    send(plan, moment.files());
    finish(plan, true);
    assertThat(target.state.credentials().find(null, null))
        .map(CredentialTable.Entry::source)
        .containsExactly("old", "own");
  }

  @Test
  void aRestoreOfAnotherBackupFreesTheEarlierOnesFiles() {
    Moment large = take("b");
    send(begin(large), large.files());

    begin(new Moment(Wire.compress(ClusterState.empty()), List.of()));

    assertThat(new FindFiles(names(large)).read(target.state).unneeded())
        .as("the earlier files")
        .isEqualTo(names(large));

    Restoration.Plan again = begin(large);
    assertThat(new FindFiles(names(large)).read(target.state).unneeded()).isEmpty();
    assertThat(new Restoration.ListArrived(again.id()).read(target.state)).isEmpty();
    send(again, large.files());
    finish(again, false);
    assertThat(names(large)).noneMatch(target.state.files()::isGarbage);
  }

  @Test
  void filesThatBothBackupsHaveAreSentOnce() {
    Moment earlier = take("a");
    String job = commitJob(origin);
    Moment later = take("b");
    send(begin(later), later.files());

    Restoration.Plan plan = begin(earlier);

    assertThat(new FindFiles(names(later)).read(target.state).unneeded())
        .containsExactly(job + ".result");
    finish(plan, false);
  }

  private record Moment(byte[] state, List<FileRef> files) {}

  private Moment take(String id) {
    byte[] state = Wire.compress(origin.state);
    apply(origin, new BackupHolds.Begin(id, "epoch"));
    FileTable files = origin.state.files();
    return new Moment(
        state,
        files.referredToBy(BackupTable.HOLD_PREFIX + id).stream()
            .map(name -> files.find(name).orElseThrow())
            .toList());
  }

  private Restoration.Plan begin(Moment moment) {
    Restoration.Plan plan = Restoration.Plan.of(Wire.decode(moment.state(), ClusterState.class));
    plan.commands().forEach(command -> apply(target, command));
    plan.freeing(List.of(new Restoration.ListSent(plan.id()).read(target.state)))
        .forEach(command -> apply(target, command));
    return plan;
  }

  private void send(Restoration.Plan plan, List<FileRef> files) {
    files.forEach(file -> apply(target, new Restoration.AddFile(plan.id(), file.heldBy(HOLDERS))));
  }

  private void finish(Restoration.Plan plan, boolean credentials) {
    apply(target, new Restoration.Finish(plan.id(), credentials));
  }

  private void tick() {
    apply(origin, new AgeReaders(origin.state.runs().readers().ticks()));
  }

  private static String commitJob(CompactionFixture cluster) {
    String id = cluster.startJob();
    FileRef file = new FileRef(id + ".result", 1, HOLDERS);
    apply(
        cluster,
        new CommitRun(
            id, 0, Map.of(), List.of(file), List.of(file.name()), new byte[0], RunFigures.NONE, 0));
    return id;
  }

  private static List<String> names(Moment moment) {
    return moment.files().stream().map(FileRef::name).toList();
  }

  /** Passes the command through the log's encoding, and the state through a snapshot's. */
  private static <R> R apply(CompactionFixture cluster, Command<R> command) {
    Command<?> logged = Wire.decode(Wire.encode(command), Command.class);
    R answer = command.answerType().cast(logged.apply(cluster.state));
    cluster.restart();
    return answer;
  }
}
