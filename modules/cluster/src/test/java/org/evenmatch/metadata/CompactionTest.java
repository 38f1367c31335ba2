package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.metadata.CompactionFixture.DATASET;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotChanges;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.dataset.index.CraftedIds;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.batch.ChangesBetween;
import org.evenmatch.metadata.legacy.CommitBatch;
import org.evenmatch.metadata.legacy.DropDataset;
import org.evenmatch.metadata.run.DropRun;
import org.evenmatch.metadata.run.HoldRun;
import org.evenmatch.metadata.run.ReleaseRun;
import org.evenmatch.metadata.run.StartCompaction;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CompactionTest {
  private static final int WHOLE = 1 << 20;
  private static final List<String> IDS =
      Stream.of("", "a:", "a1:", "b:")
          .flatMap(prefix -> IntStream.range(0, 12).mapToObj(i -> prefix + i))
          .toList();
  private static final List<String> CRAFTED_IDS =
      Stream.of("", "a:", "a1:", "b:")
          .flatMap(
              prefix ->
                  IntStream.range(0, 10)
                      .mapToObj(i -> prefix + CraftedIds.colliding(prefix.length(), i)))
          .toList();

  /** What a history loads. */
  enum Input {
    PLAIN,
    CRAFTED,
    /** Half of the batches have the indexes of an older release. */
    MIXED
  }

  @TempDir private Path scratch;
  private CompactionFixture fixture;

  @BeforeEach
  void start() {
    fixture = new CompactionFixture(scratch);
  }

  /** Loads, undos, drops, jobs and the steps of compactions in any order, beside a plain model. */
  private final class History {
    private record Change(String source, boolean replaces, List<Row> rows) {}

    /** {@code inUse} is the snapshot as it was fetched, while the job runs or is being read. */
    private record Job(Map<String, String> records, Snapshot inUse) {}

    private final Random random;
    private final Input input;
    private final List<String> ids;
    private final List<String> sources;
    private final List<Change> changes = new ArrayList<>();
    private final Set<String> undoable = new HashSet<>();
    private final Map<String, Job> jobs = new TreeMap<>();
    private boolean exists;
    private int applied;

    History(int seed, Input input) {
      this.input = input;
      ids = input == Input.CRAFTED ? CRAFTED_IDS : IDS;
      random = new Random(seed);
      sources = Arrays.asList(null, null, "a", "a", "a1", "b").subList(seed % 3, 6 - seed % 4);
    }

    void step() {
      int choice = random.nextInt(100);
      if (!exists || choice < 45) {
        load();
      } else if (choice < 53) {
        undo(sources.get(random.nextInt(sources.size())));
      } else if (choice < 54) {
        new DropDataset(DATASET, Long.MAX_VALUE).apply(fixture.state);
        changes.clear();
        undoable.clear();
        exists = false;
      } else if (choice < 58) {
        String job = fixture.startJob();
        jobs.put(job, new Job(model(), fixture.of(job)));
      } else if (choice < 68) {
        jobs.keySet().stream().skip(random.nextInt(3)).findFirst().ifPresent(this::advance);
      } else if (choice < 70) {
        fixture.restart();
      } else {
        compactFurther();
      }
      fixture.tidy();
    }

    private void load() {
      String source = sources.get(random.nextInt(sources.size()));
      List<String> own =
          ids.stream().filter(id -> source == null || id.startsWith(source + ":")).toList();
      int from = random.nextInt(own.size());
      int width = 1 + random.nextInt(own.size() - from);
      double deleted = List.of(0.0, 0.0, 0.3, 1.0).get(random.nextInt(4));
      List<Row> rows =
          Stream.generate(
                  () ->
                      new Row(
                          own.get(from + random.nextInt(width)),
                          random.nextDouble() < deleted ? null : "v" + random.nextInt()))
              .limit(random.nextInt(random.nextInt(6) == 0 ? 600 : 12))
              .toList();
      Change change = new Change(source, source != null && random.nextInt(6) == 0, rows);
      if (input == Input.MIXED && random.nextBoolean()) {
        MemoryFiles draft = new MemoryFiles();
        Batch batch = TestSnapshots.batch(draft, scratch, source, change.replaces(), rows, 7);
        fixture.load(
            sink ->
                CraftedIds.unchecked(batch, draft, draft)
                    .withFiles(file -> sink.save(draft.read(file), file.size())));
      } else {
        fixture.load(source, change.replaces(), rows);
      }
      changes.add(change);
      undoable.add(source);
      exists = true;
    }

    private void undo(String source) {
      if (source == null) {
        return;
      }
      if (!undoable.remove(source)) {
        assertThatThrownBy(() -> fixture.undo(source))
            .isInstanceOfSatisfying(
                Failure.class, e -> assertThat(e.kind()).isEqualTo(Failure.Kind.BAD_INPUT));
        return;
      }
      fixture.undo(source);
      changes.remove(changes.stream().map(Change::source).toList().lastIndexOf(source));
    }

    /** A job commits, and then is read and left alone in turns, until it is dropped. */
    private void advance(String id) {
      Job job = jobs.get(id);
      if (job.inUse() != null) {
        fixture.commitJob(id);
        new ReleaseRun(id, "reader").apply(fixture.state);
        jobs.put(id, new Job(job.records(), null));
      } else if (random.nextBoolean()) {
        new HoldRun(id, "reader", false).apply(fixture.state);
        jobs.put(id, new Job(job.records(), fixture.of(id)));
      } else {
        new DropRun(id).apply(fixture.state);
        jobs.remove(id);
      }
    }

    private void compactFurther() {
      RunInfo open = Compactions.open(fixture.state).orElse(null);
      if (open == null) {
        fixture.startCompaction();
        return;
      }
      if (!open.state().ended() && random.nextInt(8) > 0) {
        fixture.runCompaction(random.nextBoolean() ? WHOLE : 5);
        if (random.nextBoolean()) {
          return;
        }
      }
      applied += fixture.finishCompaction() ? 1 : 0;
    }

    private Map<String, String> model() {
      Map<String, String> live = new HashMap<>();
      for (Change change : changes) {
        live.keySet().removeIf(id -> change.replaces() && id.startsWith(change.source() + ":"));
        change.rows().forEach(row -> live.compute(row.id(), (_, _) -> row.value()));
      }
      return live;
    }

    void check() {
      if (exists) {
        expect(fixture.current(), model());
      }
      jobs.forEach(
          (id, job) -> expect(job.inUse() == null ? fixture.of(id) : job.inUse(), job.records()));
      List<String> kept = List.copyOf(jobs.keySet());
      for (int i = 1; i < kept.size(); i++) {
        expectChanges(kept.get(i - 1), kept.get(i));
      }
    }

    private void expectChanges(String earlier, String later) {
      SnapshotChanges changes = new ChangesBetween(earlier, later).read(fixture.state);
      List<Batch> overlaid = new ArrayList<>(fixture.of(earlier).batches());
      overlaid.addAll(changes.appended().batches());
      Map<String, String> records = new HashMap<>(fixture.read(new Snapshot(overlaid)));
      records.keySet().removeAll(fixture.read(changes.before()).keySet());
      records.putAll(fixture.read(changes.after()));
      assertThat(records).isEqualTo(jobs.get(later).records());
      assertThat(changes.gained())
          .isIn(null, (long) records.size() - jobs.get(earlier).records().size());
    }

    private void expect(Snapshot snapshot, Map<String, String> records) {
      assertThat(fixture.read(snapshot)).isEqualTo(records);
      assertThat(fixture.lookUp(snapshot, ids)).isEqualTo(records);
    }

    void dropEverything() {
      Compactions.open(fixture.state).ifPresent(_ -> fixture.finishCompaction());
      for (String id : List.copyOf(jobs.keySet())) {
        while (jobs.containsKey(id)) {
          advance(id);
        }
      }
      new DropDataset(DATASET, Long.MAX_VALUE).apply(fixture.state);
    }
  }

  @ParameterizedTest
  @EnumSource
  void randomHistoriesAgreeWithAModelAndLeaveNoFile(Input input) {
    int applied = 0;
    int seeds = Integer.getInteger("seeds", input == Input.PLAIN ? 40 : 15);
    for (int seed = 0; seed < seeds; seed++) {
      start();
      History history = new History(seed, input);
      try {
        for (int step = 1; step <= 120; step++) {
          history.step();
          if (step % 4 == 0) {
            history.check();
          }
        }
        fixture.compact(5 + seed % 2 * WHOLE);
        history.check();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
      history.dropEverything();
      assertThat(fixture.storedFiles()).as("seed %d", seed).isZero();
      applied += history.applied;
    }
    assertThat(applied).isGreaterThan(3 * seeds);
  }

  @Test
  void aJobGetsJustTheBatchesSinceTheLastOneThroughCompactions() {
    fixture.load("b", true, List.of(new Row("b:1", "v")));
    IntStream.range(0, 20).forEach(i -> fixture.load("a", false, List.of(new Row("a:" + i, "v"))));
    String parent = fixture.startJob();
    fixture.commitJob(parent);
    IntStream.range(0, 9).forEach(i -> fixture.load("a", false, List.of(new Row("a:" + i, "w"))));
    fixture.load("b", true, List.of(new Row("b:2", "w")));
    fixture.compact(WHOLE);

    SnapshotChanges changes = new ChangesBetween(parent, fixture.startJob()).read(fixture.state);

    assertThat(fixture.current().batches()).hasSize(4);
    assertThat(fixture.read(changes.appended())).hasSize(9).doesNotContainValue("v");
    assertThat(fixture.read(changes.before())).containsOnlyKeys("b:1");
    assertThat(fixture.read(changes.after())).containsOnlyKeys("b:2");
  }

  /** What an earlier release merged or indexed stands for all changes up to then. */
  @Test
  void aMergeOfOlderBatchesDoesNotHideAnUndo() {
    IntStream.range(0, 9).forEach(i -> fixture.load("a", false, List.of(new Row("a:1", "v" + i))));
    DatasetTable table = fixture.state.datasets();
    BatchList.Entry latest = table.batches(DATASET).all().getLast();
    table
        .batches(DATASET)
        .rewrite(
            entry ->
                List.of(
                    entry.equals(latest)
                        ? entry
                        : entry.renewed(entry.batch(), table.nextForCompaction())));
    String parent = fixture.startJob();
    fixture.commitJob(parent);
    fixture.compact(WHOLE);
    fixture.undo("a");

    SnapshotChanges changes = new ChangesBetween(parent, fixture.startJob()).read(fixture.state);

    assertThat(fixture.current().batches()).hasSize(1);
    assertThat(fixture.read(changes.before())).containsEntry("a:1", "v8");
    assertThat(fixture.read(changes.after())).containsEntry("a:1", "v7");
  }

  @Test
  void nightsOfChangesDoNotPileUpAndKeptJobsAddFewFiles() {
    int sources = 40;
    Random random = new Random(1);
    for (int source = 0; source < sources; source++) {
      fixture.load("s" + source, false, rows("s" + source, IntStream.range(0, 200), "first"));
    }
    fixture.compact(WHOLE);
    long firstFiles = fixture.storedFiles();
    long firstBytes = fixture.files.bytesStored();
    List<Long> bytes = new ArrayList<>();
    List<Long> files = new ArrayList<>();
    for (int night = 1; night <= 60; night++) {
      for (int source = 0; source < sources; source++) {
        fixture.load("s" + source, false, rows("s" + source, random.ints(3, 0, 200), "n" + night));
      }
      if (night > 50) {
        fixture.commitJob(fixture.startJob());
      }
      fixture.compact(WHOLE);
      assertThat(fixture.current().batches().size()).isLessThanOrEqualTo(3 * sources);
      bytes.add(fixture.files.bytesStored());
      files.add(fixture.storedFiles());
    }
    assertThat(bytes.subList(0, 50)).allMatch(count -> count < 2 * firstBytes);
    assertThat(files.subList(0, 50)).allMatch(count -> count < firstFiles + 16);
    assertThat(files.getLast() - files.get(49)).isLessThan(16);
  }

  @Test
  void batchesWithAndWithoutASourceThatAlternateAreStillMerged() {
    for (int night = 0; night < 40; night++) {
      fixture.load("a", false, rows("a", IntStream.of(night % 5, 7), "own" + night));
      fixture.load(null, false, List.of(new Row("a:7", null), new Row("z", "plain" + night)));
      fixture.compact(WHOLE);
    }
    assertThat(fixture.current().batches()).hasSizeLessThan(7);
    assertThat(fixture.read(fixture.current())).hasSize(6).containsEntry("z", "plain39");
  }

  @Test
  void aMergeKeepsEveryColumnAndTheNamesOfEmptyOnes() {
    loadFields("1", Map.of("gone", List.of("x")));
    loadFields("2", Map.of("list", List.of("x", "y"), "\u0000any name", List.of("z")));
    loadFields("1", Map.of("v", List.of("new")));

    fixture.compact(WHOLE);

    Snapshot merged = fixture.current();
    assertThat(merged.batches()).hasSize(1);
    assertThat(merged.fields()).containsOnly("gone", "list", "\u0000any name", "v");
    Map<String, RecordChunk> found =
        RecordLookup.find(FileWork.Runner.here(fixture.files), merged, List.of("1", "2"));
    assertThat(found.get("1").field("gone").texts(0)).isEmpty();
    assertThat(found.get("2").field("list").texts(0)).containsExactly("x", "y");
    assertThat(found.get("2").field("\u0000any name").texts(0)).containsExactly("z");
  }

  @Test
  void aLargeMergeIsCutIntoBatchesThatAreThenLeftAlone() {
    fixture.load(null, false, rows("r", IntStream.range(0, 90_000), "old"));
    fixture.load(null, false, rows("r", IntStream.range(60_000, 120_000), "new"));
    Map<String, String> before = fixture.read(fixture.current());

    fixture.compact(40_000);

    assertThat(fixture.current().batches()).hasSizeBetween(2, 3);
    assertThat(fixture.current().rows()).isEqualTo(120_000);
    assertThat(fixture.read(fixture.current()).equals(before)).isTrue();
  }

  @Test
  void aLargeHoldingIsNotRewrittenForSmallChanges() {
    fixture.load("s", true, rows("s", IntStream.range(0, 20_000), "dump"));
    var holding = fixture.current().batches().getFirst().files();
    for (int night = 0; night < 30; night++) {
      fixture.load(
          "s", false, rows("s", IntStream.range(night * 20, night * 20 + 20), "n" + night));
      fixture.compact(WHOLE);
    }
    assertThat(fixture.current().batches()).hasSizeLessThan(6);
    assertThat(fixture.current().batches().getFirst().files()).isEqualTo(holding);
  }

  @Test
  void aCompactionTakesNoJobNumberAndAStalePlanDoesNotStart() {
    fixture.load(null, false, rows("r", IntStream.of(1), "a"));
    fixture.load(null, false, rows("r", IntStream.of(1), "b"));
    StartCompaction stale = new StartCompaction(1, DATASET, fixture.plan().encode(), 0);

    fixture.compact(WHOLE);

    assertThat(stale.apply(fixture.state)).isFalse();
    assertThat(fixture.startJob()).isEqualTo("job-1");
  }

  @Test
  void aReplacementThatAnEarlierReleaseLoggedFreesItsFilesAndCannotBeUndone() {
    fixture.load("s", false, rows("s", IntStream.of(1), "old"));
    var upload = new DatasetTable.Upload(UploadIds.of(1, "k"), DATASET, "k", "a");
    new BeginUpload(upload, null, false).apply(fixture.state);
    List<Row> rows = rows("s", IntStream.of(2), "new");
    var batch = TestSnapshots.batch(fixture.files.sink(upload.id()), scratch, "s", true, rows, 1);
    new CommitBatch(upload, batch, 0, 0, null).apply(fixture.state);
    fixture.tidy();

    assertThat(fixture.storedFiles()).isEqualTo(2);
    assertThatThrownBy(() -> fixture.undo("s")).hasMessageContaining("before release 0.4.0");
  }

  private void loadFields(String id, Map<String, List<String>> fields) {
    Map<String, Column> columns = new HashMap<>();
    fields.forEach((name, values) -> columns.put(name, Column.of(List.of(values))));
    fixture.load(
        sink -> {
          try (BatchWriter writer = new BatchWriter(sink, scratch, 1)) {
            writer.accept(new RecordChunk(Column.of(List.of(List.of(id))), columns, new BitSet()));
            return writer.finish(null, false);
          }
        });
  }

  private static List<Row> rows(String source, IntStream numbers, String value) {
    return numbers.mapToObj(i -> new Row(source + ":" + i, value)).toList();
  }
}
