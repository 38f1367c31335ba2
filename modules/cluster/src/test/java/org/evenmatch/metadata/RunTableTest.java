package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.batch.PinnedSnapshot;
import org.evenmatch.metadata.file.MarkCheckpoint;
import org.evenmatch.metadata.legacy.CommitBatch;
import org.evenmatch.metadata.legacy.DropDataset;
import org.evenmatch.metadata.legacy.JoinMember;
import org.evenmatch.metadata.run.AbortRun;
import org.evenmatch.metadata.run.AcceptAttempts;
import org.evenmatch.metadata.run.AgeReaders;
import org.evenmatch.metadata.run.CommitRun;
import org.evenmatch.metadata.run.DropRun;
import org.evenmatch.metadata.run.FindHeldRun;
import org.evenmatch.metadata.run.HoldRun;
import org.evenmatch.metadata.run.ListRuns;
import org.evenmatch.metadata.run.ReleaseRun;
import org.evenmatch.metadata.run.StartOnce;
import org.evenmatch.metadata.run.StartRun;
import org.evenmatch.schedule.LostFiles;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.task.Flow;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RunTableTest {
  private static final byte[] NOTHING = new byte[0];

  private final ClusterState state = ClusterState.tolerating(2);
  private final MemoryFiles files = new MemoryFiles();
  private String id;

  @BeforeEach
  void start() {
    MemoryFiles.HOLDERS.forEach(n -> new JoinMember(new Member(n, n, n, "", 1, 1)).apply(state));
    DatasetTable.Upload upload = new DatasetTable.Upload("upload", "data", "key", "a");
    new BeginUpload(upload, null, false).apply(state);
    new CommitBatch(
            upload, new BatchWriter(files, Path.of("unused"), 1).finish(null, false), 0, 0, null)
        .apply(state);
    id = new StartRun("request", "job", "data", false, NOTHING, 1).apply(state).id();
  }

  @Test
  void theKeysOfDropsAndDroppedRunsSurviveASnapshot() {
    StartOnce start = new StartOnce(new StartRun("once", "job", "data", false, new byte[0], 0));
    String id = start.apply(state).id();
    new AbortRun(id, null, RunFigures.NONE, 0).apply(state);
    new DropRun(id).apply(state);
    assertThat(new DropDatasetOnce("data", "once").apply(state)).isTrue();

    ClusterState restored = Wire.decode(Wire.encode(state), ClusterState.class);
    assertThat(start.apply(restored)).isEqualTo(new RequestedRun(id, 0L));
    assertThat(restored.runs().find(id)).isEmpty();
    assertThat(new DropDatasetOnce("data", "once").apply(restored)).isTrue();
    assertThat(new DropDatasetOnce("data", "other").apply(restored)).isFalse();
  }

  @Test
  void anUnknownDatasetStartsNothing() {
    byte[] before = Wire.encode(state);
    assertThatThrownBy(() -> new StartRun("other", "job", "none", false, NOTHING, 1).apply(state))
        .isInstanceOf(Failure.class);
    assertThat(Wire.encode(state)).isEqualTo(before);
  }

  @Test
  void aCommitNeedsEveryTask() {
    FileRef first = accept(0);
    FileRef third = accept(2);
    assertThatThrownBy(() -> commit(2, first)).hasMessageContaining("has 2 tasks");
    assertThatThrownBy(() -> commit(3, first)).hasMessageContaining("2 are accepted");
    accept(1);
    assertThat(commit(3, first).state()).isEqualTo(RunInfo.State.COMMITTED);
    assertThat(state.files().filesOf(id)).containsExactly(first);
    assertThat(state.files().isGarbage(third.name())).isTrue();
  }

  @Test
  void aLosingAttemptsFileCannotBeKept() {
    accept(0);
    FileRef loser = accept(0);
    assertThatThrownBy(() -> commit(1, loser)).hasMessageContaining(loser.name());
  }

  @Test
  void anAttemptWithTooFewCopiesIsNotAccepted() {
    FileRef thin = files.sink(id).save(NOTHING, 0).without("a");
    assertThat(attempt(0, thin).apply(state)).isZero();
    assertThat(attempt(0, thin).winners(state)).containsExactly(Optional.empty());
  }

  @Test
  void whicheverOfCommitAndCancelComesFirstStays() {
    FileRef kept = accept(0);
    commit(1, kept);
    assertThat(cancel().state()).isEqualTo(RunInfo.State.COMMITTED);
    assertThat(new AbortRun(id, "timed out", RunFigures.NONE, 9).apply(state).error()).isNull();
    assertThat(state.files().filesOf(id)).containsExactly(kept);

    id = new StartRun("second", "job", "data", false, NOTHING, 1).apply(state).id();
    FileRef late = accept(0);
    cancel();
    assertThat(commit(1, late).state()).isEqualTo(RunInfo.State.CANCELLED);
    assertThat(state.files().isGarbage(late.name())).isTrue();
  }

  @Test
  void aChildNeedsACommittedParentAndGoesWithIt() {
    StartRun child = new StartRun("child", "entities", id, true, NOTHING, 2);
    assertThatThrownBy(() -> child.apply(state)).hasMessageContaining("not committed");
    commit(1, accept(0));
    RunInfo started = child.apply(state);
    assertThat(started.pin()).isEqualTo(id);
    assertThat(new DropRun(id).apply(state)).isTrue();
    assertThat(state.runs().all()).isEmpty();
    assertThat(state.runs().unfinished()).isEmpty();
    assertThat(state.files().isClosed(started.id())).isTrue();
  }

  @Test
  void aDroppedRunStaysForItsReadersAlone() {
    FileRef file = accept(0);
    commit(1, file);
    new HoldRun(id, "first", false).apply(state);
    new HoldRun(id, "second", false).apply(state);
    assertThat(new DropRun(id).apply(state)).isTrue();
    new DropDataset("data", Long.MAX_VALUE).apply(state);

    assertThat(new DropRun(id).apply(state)).isFalse();
    assertThat(new ListRuns().read(state)).isEmpty();
    for (String late : List.of("third", ReaderTable.ANYONE)) {
      assertThatThrownBy(() -> new HoldRun(id, late, false).apply(state))
          .hasMessageContaining("no job");
    }
    String child = new StartRun("child", "entities", id, true, NOTHING, 2).apply(state).id();
    new ReleaseRun(id, "first").apply(state);
    assertThat(new HoldRun(id, "second", false).apply(state).result()).isNotNull();
    assertThat(new PinnedSnapshot(id).read(state).batches()).hasSize(1);
    assertThat(state.files().isGarbage(file.name())).isFalse();

    new ReleaseRun(id, "second").apply(state);
    assertThat(state.files().isGarbage(file.name())).isTrue();
    assertThat(state.files().isClosed(child)).isTrue();
    assertThatThrownBy(() -> new HoldRun(id, "second", true).apply(state))
        .hasMessageContaining("no job");
  }

  @Test
  void theKeyOfADroppedRunStartsANewOneThatOutlivesIt() {
    commit(1, accept(0));
    new HoldRun(id, "reader", false).apply(state);
    new DropRun(id).apply(state);
    StartRun again = new StartRun("request", "job", "data", false, NOTHING, 1);
    String second = again.apply(state).id();
    new ReleaseRun(id, "reader").apply(state);
    assertThat(again.apply(state).id()).isEqualTo(second).isNotEqualTo(id);
  }

  @Test
  void namelessReadersShareOneEntryInEachTick() {
    commit(1, accept(0));
    FindHeldRun find = new FindHeldRun(id, false);
    new HoldRun(id, "reader", false).apply(state);
    assertThat(find.read(state).run()).as("a named hold may be released").isNull();
    new HoldRun(id, ReaderTable.ANYONE, false).apply(state);
    assertThat(find.read(state).run()).isNotNull();
    new AgeReaders(0).apply(state);
    assertThat(find.read(state).run()).isNull();

    new HoldRun(id, ReaderTable.ANYONE, false).apply(state);
    new DropRun(id).apply(state);
    assertThat(find.read(state).run()).isNull();
    assertThat(new FindHeldRun(id, true).read(state).run()).isNotNull();
  }

  @Test
  void aSilentReaderLapsesAndARepeatedTickCountsOnce() {
    FileRef file = accept(0);
    commit(1, file);
    new HoldRun(id, "gone", false).apply(state);
    new DropRun(id).apply(state);
    for (int tick = 0; tick <= ReaderTable.SILENT_TICKS; tick++) {
      assertThat(state.files().isGarbage(file.name())).isFalse();
      new AgeReaders(tick).apply(state);
      new AgeReaders(tick).apply(state);
    }
    assertThat(state.files().isGarbage(file.name())).isTrue();
    assertThat(state.runs().readers().isEmpty()).isTrue();
  }

  @Test
  void noReaderKeepsADroppedRunForEver() {
    FileRef file = accept(0);
    commit(1, file);
    new HoldRun(id, "endless", false).apply(state);
    new DropRun(id).apply(state);
    for (int tick = 0; tick <= ReaderTable.DROPPED_TICKS; tick++) {
      new HoldRun(id, "endless", true).apply(state);
      new AgeReaders(tick).apply(state);
    }
    assertThat(state.files().isGarbage(file.name())).isTrue();
  }

  @Test
  void readersPastTheLimitAreHeldButTakeNoRoom() {
    FileRef file = accept(0);
    commit(1, file);
    IntStream.rangeClosed(0, ReaderTable.MOST_NAMES)
        .forEach(i -> new HoldRun(id, "r" + i, false).apply(state));
    int size = Wire.encode(state).length;
    new HoldRun(id, "extra", false).apply(state);
    assertThat(Wire.encode(state)).hasSize(size);

    new DropRun(id).apply(state);
    new HoldRun(id, "extra", false).apply(state);
    IntStream.rangeClosed(0, ReaderTable.MOST_NAMES)
        .forEach(i -> new ReleaseRun(id, "r" + i).apply(state));
    assertThat(state.files().isGarbage(file.name())).isFalse();
  }

  @Test
  void aSharedFileGoesWithTheLastRunThatKeepsItAlsoAfterASnapshot() {
    for (String order : List.of("012", "021", "102", "120", "201", "210")) {
      id = startOn("writer" + order);
      FileRef file = accept(0);
      List<String> runs = new ArrayList<>(List.of(commit(1, file).id()));
      for (int borrower = 1; borrower <= 2; borrower++) {
        id = startOn(borrower + order, runs.getLast());
        runs.add(commit(0, file).id());
      }
      ClusterState copy = state;
      for (int at = 0; at < order.length(); at++) {
        assertThat(copy.files().holders(file.name())).hasSize(3);
        new DropRun(runs.get(order.charAt(at) - '0')).apply(copy);
        copy = Wire.decode(Wire.encode(copy), ClusterState.class);
      }
      assertThat(copy.files().isGarbage(file.name())).isTrue();
    }
  }

  @Test
  void droppedInputsStayUntilTheirReaderEndsAndThenOnlyWhatItKept() {
    for (boolean commits : List.of(true, false)) {
      String job = startOn("job" + commits);
      id = job;
      FileRef pairs = accept(0);
      commit(1, pairs);
      String child =
          new StartRun("child" + commits, "entities", job, true, NOTHING, 2).apply(state).id();
      id = child;
      FileRef entities = accept(0);
      commit(1, entities);
      String other = startOn("other" + commits);
      id = other;
      FileRef earlier = accept(0);
      commit(1, earlier);

      id = startOn("reader" + commits, child, other);
      new DropRun(job).apply(state);
      new DropRun(other).apply(state);
      List<String> names = List.of(pairs.name(), entities.name(), earlier.name());
      assertThat(names).noneMatch(state.files()::isGarbage);
      assertThat(new PinnedSnapshot(job).read(state).batches()).hasSize(1);
      assertThatThrownBy(() -> startOn("late", other)).hasMessageContaining("no job");

      assertThat((commits ? commit(0, entities) : cancel()).inputRuns())
          .containsExactly(child, other);
      assertThat(names.stream().map(state.files()::isGarbage))
          .containsExactly(true, !commits, true);
      assertThat(Stream.of(job, child, other)).allMatch(run -> state.runs().find(run).isEmpty());
    }
  }

  @Test
  void anInputMustBeCommittedAndAKeptFileOfAnInput() {
    assertThatThrownBy(() -> startOn("early", id)).hasMessageContaining("not committed");
    FileRef file = accept(0);
    commit(1, file);
    id = startOn("stranger");
    assertThatThrownBy(() -> commit(0, file)).hasMessageContaining("of no input");
    assertThat(state.runs().unfinished()).containsExactly(id);
  }

  @Test
  void aCommitDoesNotGrowWithTheFilesOfItsStages() {
    List<String> keep = new ArrayList<>();
    IntStream.range(0, 2000).forEach(task -> keep.add(accept(task).name()));
    List<FileRef> mixed = List.of(files.sink(id).save(NOTHING, 0), files.sink(id).save(NOTHING, 0));
    AcceptedAttempt other = new AcceptedAttempt("other", 0, "a", "boot", NOTHING, 0, mixed);
    new AcceptAttempts(id, 0, List.of(other), RunFigures.NONE).apply(state);
    keep.add(mixed.getFirst().name());
    Map<String, Integer> sizes = Map.of("stage", 2000, "other", 1);
    CommitRun commit = new CommitRun(id, 0, sizes, List.of(), keep, NOTHING, RunFigures.NONE, 5);

    byte[] logged = Wire.encode(commit.abridged(state));
    assertThat(logged).hasSizeLessThan(500);
    Wire.decode(logged, CommitRun.class).apply(state);
    assertThat(keep).noneMatch(state.files()::isGarbage);
    assertThat(state.files().isGarbage(mixed.getLast().name())).isTrue();
  }

  @Test
  void neitherACommitNorTheStateGrowsWithInheritedFiles() {
    List<String> keep = IntStream.range(0, 2000).mapToObj(task -> accept(task).name()).toList();
    int[] sizes = new int[5];
    for (int night = 0; night < sizes.length; night++) {
      List<String> rest = keep.subList(night, keep.size());
      var commit = new CommitRun(id, 0, Map.of(), List.of(), rest, NOTHING, RunFigures.NONE, 5);
      byte[] logged = Wire.encode(commit.abridged(state));
      assertThat(night == 0 || logged.length < 500).isTrue();
      Wire.decode(logged, CommitRun.class).apply(state);
      byte[] snapshot = Wire.encode(state);
      sizes[night] = snapshot.length;
      assertThat(Wire.decode(snapshot, ClusterState.class).files().keptBy(id))
          .isEqualTo(rest.stream().sorted().toList());
      id = startOn("night " + night, id);
    }
    assertThat(sizes[4] - sizes[1]).isLessThan(3000);
  }

  @Test
  void aListKeepsItsFilesUnderOneNameUntilItsLastKeeperGoes() {
    List<FileRef> layer = IntStream.range(0, 2000).mapToObj(this::accept).toList();
    FileRef inner = accept(2000);
    FileRef outer = accept(2001);
    byte[] first =
        commitLists(
            List.of(), Map.of(inner, layer, outer, List.of(inner, outer)), Map.of("stage", 2002));
    assertThat(first).hasSizeLessThan(1000);
    String base = id;

    id = startOn("second", base);
    assertThat(commitLists(List.of(outer), Map.of(), Map.of())).hasSizeLessThan(300);
    assertThat(state.files().keptBy(id)).containsExactly(outer.name());
    String second = id;
    new DropRun(base).apply(state);
    assertThat(layer).noneMatch(file -> state.files().isGarbage(file.name()));

    // A fold keeps one piece of the layer, under a list of its own.
    id = startOn("third", second);
    FileRef folded = accept(0);
    commitLists(List.of(), Map.of(folded, layer.subList(0, 1)), Map.of("stage", 1));
    ClusterState copy = Wire.decode(Wire.encode(state), ClusterState.class);
    assertThat(copy.files().keeps(second, layer.getLast().name())).isTrue();
    assertThat(copy.files().keeps(id, layer.getLast().name())).isFalse();

    new DropRun(second).apply(copy);
    assertThat(layer)
        .filteredOn(file -> !copy.files().isGarbage(file.name()))
        .containsExactly(layer.getFirst());
    assertThat(copy.files().retention().awaitsCheckpoint(layer.getLast().name())).isTrue();
    new DropRun(id).apply(copy);
    assertThat(List.of(layer.getFirst(), inner, outer, folded))
        .allMatch(file -> copy.files().isGarbage(file.name()));
  }

  @Test
  void listsInACircleOrOfAnotherRunAreRefused() {
    FileRef one = accept(0);
    FileRef other = accept(1);
    assertThatThrownBy(
            () ->
                commitLists(List.of(), Map.of(one, List.of(other), other, List.of(one)), Map.of()))
        .hasMessageContaining("circle");
    commitLists(List.of(one, other), Map.of(), Map.of());

    id = startOn("next", id);
    assertThatThrownBy(() -> commitLists(List.of(), Map.of(one, List.of(other)), Map.of()))
        .hasMessageContaining("not its own");
  }

  @Test
  void theStateDoesNotGrowWithTheNumberOfRounds() {
    FileRef base = accept(0);
    commitLists(List.of(), Map.of(base, List.of(accept(1))), Map.of("stage", 2));
    List<Integer> sizes = new ArrayList<>();
    for (int round = 1; round <= 10_000; round++) {
      String parent = id;
      id = startOn("round " + round, parent);
      commitLists(List.of(), Map.of(accept(0), List.of(accept(1), base)), Map.of("stage", 2));
      new DropRun(parent).apply(state);
      if (round % 1000 == 0) {
        new MarkCheckpoint(0, List.of(), state.files().held().releases()).apply(state);
        sizes.add(Wire.encode(state).length);
      }
    }

    assertThat(sizes.getLast()).isLessThan(sizes.getFirst() + 100);
    assertThat(state.files().locations().count()).isLessThan(10);
  }

  private byte[] commitLists(
      List<FileRef> keep, Map<FileRef, List<FileRef>> lists, Map<String, Integer> sizes) {
    List<String> names =
        new Flow.Commit(true, keep, lists).keep().stream().map(FileRef::name).toList();
    CommitRun commit = new CommitRun(id, 0, sizes, List.of(), names, NOTHING, RunFigures.NONE, 5);
    byte[] logged = Wire.encode(commit.with(lists).abridged(state));
    Wire.decode(logged, CommitRun.class).apply(state);
    return logged;
  }

  @Test
  void anInheritedFileCountsAsLostOnceItsHoldersHaveBeenDownForAWhile() {
    FileRef file = accept(0);
    commit(1, file);
    LostFiles lost = new LostFiles(new RunKey(startOn("next", id), 0));
    long later = TimeUnit.MINUTES.toNanos(1);
    lost.suspect(file.name(), false, 0);
    assertThat(lost.findOfInputRun(state, Set.of("z"), 1)).isEmpty();
    assertThat(lost.findOfInputRun(state, Set.of("z"), later)).contains(file.name());
    assertThat(lost.findOfInputRun(state, Set.of("a"), later)).isEmpty();
  }

  private String startOn(String key, String... inputs) {
    return new StartRun(key, "job", "data", false, List.of(inputs), NOTHING, 1).apply(state).id();
  }

  private AcceptAttempts attempt(int task, FileRef file) {
    AcceptedAttempt attempt =
        new AcceptedAttempt("stage", task, "a", "boot", NOTHING, 0, List.of(file));
    return new AcceptAttempts(id, 0, List.of(attempt), RunFigures.NONE);
  }

  private FileRef accept(int task) {
    FileRef file = files.sink(id).save(NOTHING, 0);
    attempt(task, file).apply(state);
    return file;
  }

  private RunInfo commit(int tasks, FileRef keep) {
    return new CommitRun(
            id,
            0,
            Map.of("stage", tasks),
            List.of(),
            List.of(keep.name()),
            NOTHING,
            RunFigures.NONE,
            5)
        .apply(state);
  }

  private RunInfo cancel() {
    return new AbortRun(id, null, RunFigures.NONE, 7).apply(state);
  }
}
