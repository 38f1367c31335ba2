package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.file.FindFiles;
import org.evenmatch.metadata.file.FindStranded;
import org.evenmatch.metadata.file.MarkCheckpoint;
import org.evenmatch.metadata.reference.ListReferences;
import org.evenmatch.metadata.reference.SealTime;
import org.evenmatch.metadata.reference.SwapReferences;
import org.evenmatch.metadata.restore.BackupHolds;
import org.evenmatch.metadata.run.AbortRun;
import org.evenmatch.metadata.run.CommitRun;
import org.evenmatch.metadata.run.DropRun;
import org.evenmatch.metadata.run.HoldRun;
import org.evenmatch.metadata.run.ReleaseRun;
import org.evenmatch.metadata.run.StartOnReferences;
import org.evenmatch.metadata.run.StartRun;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReferencesTest {
  private CompactionFixture fixture;
  private int keys;

  private record Job(String id, List<String> files) {}

  @BeforeEach
  void load(@TempDir Path scratch) {
    fixture = new CompactionFixture(scratch);
    fixture.state.files().locations().requireCopies(3);
    fixture.load("s", true, List.of(new Row("a", "first")));
  }

  @Test
  void aSwapCannotClaimASecondThatIsSealedWhateverTheNextLeadersClockSays() {
    fixture.state.runs().stamp(7_900L);
    SwapReferences early = timed(6_999);
    assertThat(apply(early)).isTrue();
    assertThat(new SealTime().apply(fixture.state)).isEqualTo(7_000);
    fixture.state.runs().stamp(2_000L);

    assertThat(new SealTime().apply(fixture.state)).isEqualTo(7_000);
    assertThat(list("").sealed()).isEqualTo(7_000);
    assertThat(apply(early)).as("a repeat").isTrue();
    assertThat(apply(timed(6_999))).isFalse();
    assertThat(apply(timed(7_000))).isTrue();
    assertThat(put(keeping("untimed", List.of()))).isTrue();
  }

  private SwapReferences timed(long time) {
    return new SwapReferences(
        "swap" + keys++, list("").position(), List.of(keeping("head", List.of())), List.of(), time);
  }

  @Test
  void aReferenceKeepsAJobsFilesAndSnapshotUntilItIsRemoved() {
    Job job = commitJob(2);
    String kept = job.files().getFirst();
    assertThat(put(new Reference("night/1", new byte[] {7}, List.of(kept), job.id()))).isTrue();

    drop(job);
    fixture.load("s", true, List.of(new Row("a", "second")));
    fixture.load("s", true, List.of(new Row("a", "third")));
    fixture.compact(100);
    new DropDatasetOnce(CompactionFixture.DATASET, "key").apply(fixture.state);
    fixture.restart();
    fixture.tidy();

    assertThat(living(job.files())).containsExactly(kept);
    Reference found = list("night/").references().getFirst();
    assertThat(found.value()).containsExactly(7);
    assertThat(found.files()).containsExactly(kept);
    assertThat(fixture.read(fixture.of(found.snapshotOf()))).isEqualTo(Map.of("a", "first"));

    assertThat(apply(swap(List.of(), "night/1"))).isTrue();
    fixture.tidy();
    assertThat(fixture.files.names()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRunOnAReferenceKeepsItsFilesAndSnapshotUntilTheRunEnds(boolean commits) {
    Job job = commitJob(2);
    put(new Reference("night", new byte[0], job.files(), job.id()));
    drop(job);
    new DropDatasetOnce(CompactionFixture.DATASET, "key").apply(fixture.state);
    String run = startOn("night", "first");
    apply(swap(List.of(), "night"));
    fixture.restart();
    fixture.tidy();

    assertThat(startOn("night", "first")).isEqualTo(run);
    assertThatThrownBy(() -> startOn("night", "second")).hasMessageContaining("read again");
    assertThat(living(job.files())).isEqualTo(job.files());
    assertThat(fixture.read(fixture.of(run))).isEqualTo(Map.of("a", "first"));

    Command<RunInfo> end =
        commits
            ? new CommitRun(run, 0, Map.of(), List.of(), List.of(), new byte[0], RunFigures.NONE, 0)
            : new AbortRun(run, null, RunFigures.NONE, 0);
    end.apply(fixture.state);
    assertThat(living(job.files())).isEmpty();
    drop(new Job(run, List.of()));
    fixture.tidy();
    assertThat(fixture.files.names()).isEmpty();
  }

  @Test
  void runsOnReferencesAreLimitedUntilTheirReadersLetGo() {
    Job job = commitJob(2);
    put(new Reference("night", new byte[0], job.files(), job.id()));
    String read = startOn("night", "first");
    String running = startOn("night", "second");
    new CommitRun(read, 0, Map.of(), List.of(), List.of(), new byte[0], RunFigures.NONE, 0)
        .apply(fixture.state);
    new HoldRun(read, "reader", false).apply(fixture.state);
    drop(new Job(read, List.of()));

    assertThatThrownBy(() -> startOn("night", "third")).hasMessageContaining("under way");
    assertThat(startOn("night", "second")).isEqualTo(running);

    new ReleaseRun(read, "reader").apply(fixture.state);
    assertThat(startOn("night", "third")).isNotIn(read, running);
  }

  private String startOn(String reference, String key) {
    StartRun start =
        new StartRun("read " + key, "merged", CompactionFixture.DATASET, false, new byte[0], 0);
    return new StartOnReferences(start, List.of(reference), "read ", 2).apply(fixture.state).id();
  }

  @Test
  void aReferenceKeepsTheFilesOfABatchThatHasGone() {
    List<String> batch = List.copyOf(fixture.files.names());
    put(keeping("backup", batch));
    new DropDatasetOnce(CompactionFixture.DATASET, "key").apply(fixture.state);
    assertThat(living(batch)).isEqualTo(batch);

    apply(swap(List.of(), "backup"));
    assertThat(living(batch)).isEmpty();
  }

  @Test
  void filesAndSnapshotsPassFromOneNameToAnotherInOneSwap() {
    Job job = commitJob(1);
    put(new Reference("old", new byte[0], job.files(), job.id()));
    drop(job);
    fixture.load("s", true, List.of(new Row("a", "second")));
    fixture.load("s", true, List.of(new Row("a", "third")));

    apply(
        swap(List.of(new Reference("new", new byte[0], job.files(), Reference.pin("old"))), "old"));
    fixture.tidy();

    assertThat(names()).containsExactly("new");
    assertThat(living(job.files())).isEqualTo(job.files());
    assertThat(fixture.read(fixture.of(Reference.pin("new")))).isEqualTo(Map.of("a", "first"));
  }

  @Test
  void ofTwoSwapsThatSawTheSameOnlyTheFirstTakesEffect() {
    SwapReferences first = swap(List.of(keeping("head", List.of()), keeping("1", List.of())));
    SwapReferences second = swap(List.of(keeping("2", List.of()), keeping("head", List.of())));
    SwapReferences unrelated = swap(List.of(keeping("other", List.of())));

    assertThat(apply(first)).isTrue();
    assertThat(apply(second)).isFalse();
    assertThat(apply(unrelated)).isTrue();
    assertThat(apply(first)).as("a repeat").isTrue();
    assertThat(names()).containsExactly("1", "head", "other");
  }

  @Test
  void aLateRepeatNeitherBringsBackNorRemovesAReference() {
    SwapReferences creation = swap(List.of(keeping("a", List.of())));
    apply(creation);
    SwapReferences removal = swap(List.of(), "a");
    apply(removal);
    fixture.restart();
    assertThat(apply(creation)).isFalse();
    assertThat(names()).isEmpty();

    put(keeping("a", List.of()));
    assertThat(apply(removal)).isFalse();
    assertThat(names()).containsExactly("a");
  }

  @Test
  void aRefusedSwapChangesNothing() {
    Job kept = commitJob(1);
    put(keeping("a", kept.files()));
    Job dropped = commitJob(1);
    drop(dropped);
    Job thin = commitJob(1);
    fixture.state.files().locations().removeHolder(thin.files().getFirst(), "b");
    String running = fixture.startJob();
    FileRef early = fixture.files.sink(running).save(new byte[1], 1);
    fixture.state.files().adopt(running, List.of(early));
    byte[] before = Wire.encode(fixture.state);

    Map.of(
            "is gone", keeping("b", dropped.files()),
            "needs 3", keeping("b", thin.files()),
            "has not ended", keeping("b", List.of(early.name())),
            "no longer kept", new Reference("b", new byte[0], List.of(), dropped.id()),
            "twice", keeping("a", List.of()))
        .forEach(
            (reason, bad) -> {
              assertThatThrownBy(() -> apply(swap(List.of(keeping("c", kept.files()), bad), "a")))
                  .hasMessageContaining(reason);
              assertThat(Wire.encode(fixture.state)).isEqualTo(before);
            });
  }

  @Test
  void whatAReferenceLetsGoWaitsForACheckpointEvenIfItsJobGoesLater() {
    Job job = commitJob(1);
    put(keeping("a", job.files()));
    put(keeping("a", List.of()));
    drop(job);
    FindFiles find = new FindFiles(job.files());
    assertThat(find.read(fixture.state).garbage()).isEqualTo(job.files());
    assertThat(find.read(fixture.state).held()).isEqualTo(job.files());

    new MarkCheckpoint(0, List.of(), fixture.state.files().held().releases()).apply(fixture.state);
    assertThat(find.read(fixture.state).held()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void soDoesWhatOnlyABackupHasKeptSinceTheLastOne(int format) {
    FileTable files = fixture.state.files();
    files.retention().stamp(format);
    Job job = commitJob(1);
    files.close("heir", job.files());
    drop(job);
    new BackupHolds.Begin("backup", "epoch").apply(fixture.state);
    new MarkCheckpoint(0, List.of(), files.held().releases()).apply(fixture.state);
    files.releaseDropped("heir");
    new BackupHolds.End("backup").apply(fixture.state);

    FindFiles.Found found = new FindFiles(job.files()).read(fixture.state);
    assertThat(found.garbage()).isEqualTo(job.files());
    assertThat(found.held()).isEqualTo(format == 7 ? List.of() : job.files());
  }

  @Test
  void aHolderThatAReferenceNeedsCannotBeRemovedUnnoticed() {
    Job job = commitJob(1);
    put(keeping("files", job.files()));
    put(new Reference("snapshot", new byte[0], List.of(), job.id()));
    put(keeping("nothing", List.of()));
    drop(job);
    assertThat(new FindStranded(List.of(), "a").read(fixture.state).references())
        .containsExactly("files", "snapshot");
  }

  @Test
  void inRandomHistoriesAFileLivesExactlyWhileAJobOrReferenceKeepsIt() {
    Random random = new Random(1);
    List<Job> jobs = new ArrayList<>();
    List<String> written = new ArrayList<>();
    Map<String, List<String>> references = new HashMap<>();
    for (int step = 0; step < 600; step++) {
      String name = "r" + random.nextInt(4);
      switch (random.nextInt(6)) {
        case 0 -> {
          jobs.add(commitJob(3));
          written.addAll(jobs.getLast().files());
        }
        case 1 -> {
          if (!jobs.isEmpty()) {
            drop(jobs.remove(random.nextInt(jobs.size())));
          }
        }
        case 2 -> {
          assertThat(apply(swap(List.of(), name))).isTrue();
          references.remove(name);
        }
        case 3 -> fixture.restart();
        default -> {
          List<String> some = living(written).stream().filter(_ -> random.nextBoolean()).toList();
          assertThat(put(keeping(name, some))).isTrue();
          references.put(name, some);
        }
      }
      Set<String> kept = new HashSet<>();
      jobs.forEach(job -> kept.addAll(job.files()));
      references.values().forEach(kept::addAll);
      assertThat(Set.copyOf(living(written))).as("step %d", step).isEqualTo(kept);
    }
  }

  private Job commitJob(int files) {
    String id = fixture.startJob();
    List<FileRef> saved =
        Stream.generate(() -> fixture.files.sink(id).save(new byte[1], 1)).limit(files).toList();
    List<String> names = saved.stream().map(FileRef::name).toList();
    new CommitRun(id, 0, Map.of(), saved, names, new byte[0], RunFigures.NONE, 0)
        .apply(fixture.state);
    return new Job(id, names);
  }

  private void drop(Job job) {
    assertThat(new DropRun(job.id()).apply(fixture.state)).isTrue();
  }

  private static Reference keeping(String name, List<String> files) {
    return new Reference(name, new byte[0], files, null);
  }

  private SwapReferences swap(List<Reference> puts, String... removals) {
    return new SwapReferences("swap" + keys++, list("").position(), puts, List.of(removals));
  }

  private boolean put(Reference reference) {
    return apply(swap(List.of(reference)));
  }

  private boolean apply(SwapReferences swap) {
    return ((SwapReferences) Wire.decode(Wire.encode(swap), Command.class)).apply(fixture.state);
  }

  private ListReferences.Answer list(String prefix) {
    return new ListReferences(prefix, true).read(fixture.state);
  }

  private List<String> names() {
    return list("").references().stream().map(Reference::name).toList();
  }

  private List<String> living(Collection<String> names) {
    return names.stream().filter(name -> !fixture.state.files().isGarbage(name)).toList();
  }
}
