package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.metadata.CompactionRig.DATASET;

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
import org.evenmatch.dataset.BatchWriter;
import org.evenmatch.dataset.RecordLookup;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.files.FileWork;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactionTest {
  private static final int WHOLE = 1 << 20;
  private static final List<String> IDS =
      Stream.of("", "a:", "a1:", "b:")
          .flatMap(prefix -> IntStream.range(0, 12).mapToObj(i -> prefix + i))
          .toList();

  @TempDir private Path scratch;
  private CompactionRig rig;

  @BeforeEach
  void start() {
    rig = new CompactionRig(scratch);
  }

  /** Loads, undos, drops, jobs and the steps of compactions in any order, beside a plain model. */
  private final class History {
    private record Change(String source, boolean replaces, List<Row> rows) {}

    /** {@code inUse} is the snapshot as it was fetched, while the job runs or is being read. */
    private record Job(Map<String, String> records, Snapshot inUse) {}

    private final Random random;
    private final List<String> sources;
    private final List<Change> changes = new ArrayList<>();
    private final Set<String> undoable = new HashSet<>();
    private final Map<String, Job> jobs = new TreeMap<>();
    private boolean exists;
    private int applied;

    History(int seed) {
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
        new DropDataset(DATASET, Long.MAX_VALUE).apply(rig.state);
        changes.clear();
        undoable.clear();
        exists = false;
      } else if (choice < 58) {
        String job = rig.startJob();
        jobs.put(job, new Job(model(), rig.of(job)));
      } else if (choice < 68) {
        jobs.keySet().stream().skip(random.nextInt(3)).findFirst().ifPresent(this::advance);
      } else if (choice < 70) {
        rig.restart();
      } else {
        compactFurther();
      }
      rig.tidy();
    }

    private void load() {
      String source = sources.get(random.nextInt(sources.size()));
      List<String> own =
          IDS.stream().filter(id -> source == null || id.startsWith(source + ":")).toList();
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
      rig.load(source, change.replaces(), rows);
      changes.add(change);
      undoable.add(source);
      exists = true;
    }

    private void undo(String source) {
      if (source == null) {
        return;
      }
      if (!undoable.remove(source)) {
        assertThatThrownBy(() -> rig.undo(source))
            .isInstanceOfSatisfying(
                Failure.class, e -> assertThat(e.kind()).isEqualTo(Failure.Kind.BAD_INPUT));
        return;
      }
      rig.undo(source);
      changes.remove(changes.stream().map(Change::source).toList().lastIndexOf(source));
    }

    /** A job commits, and then is read and left alone in turns, until it is dropped. */
    private void advance(String id) {
      Job job = jobs.get(id);
      if (job.inUse() != null) {
        rig.commitJob(id);
        new ReleaseRun(id, "reader").apply(rig.state);
        jobs.put(id, new Job(job.records(), null));
      } else if (random.nextBoolean()) {
        new HoldRun(id, "reader", false).apply(rig.state);
        jobs.put(id, new Job(job.records(), rig.of(id)));
      } else {
        new DropRun(id).apply(rig.state);
        jobs.remove(id);
      }
    }

    private void compactFurther() {
      RunInfo open = Compactions.open(rig.state).orElse(null);
      if (open == null) {
        rig.startCompaction();
        return;
      }
      if (!open.state().ended() && random.nextInt(8) > 0) {
        rig.runCompaction(random.nextBoolean() ? WHOLE : 5);
        if (random.nextBoolean()) {
          return;
        }
      }
      applied += rig.finishCompaction() ? 1 : 0;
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
        expect(rig.current(), model());
      }
      jobs.forEach(
          (id, job) -> expect(job.inUse() == null ? rig.of(id) : job.inUse(), job.records()));
    }

    private void expect(Snapshot snapshot, Map<String, String> records) {
      assertThat(rig.read(snapshot)).isEqualTo(records);
      assertThat(rig.lookUp(snapshot, IDS)).isEqualTo(records);
    }

    void dropEverything() {
      Compactions.open(rig.state).ifPresent(_ -> rig.finishCompaction());
      for (String id : List.copyOf(jobs.keySet())) {
        while (jobs.containsKey(id)) {
          advance(id);
        }
      }
      new DropDataset(DATASET, Long.MAX_VALUE).apply(rig.state);
    }
  }

  @Test
  void randomHistoriesAgreeWithAModelAndLeaveNoFile() {
    int applied = 0;
    int seeds = Integer.getInteger("seeds", 40);
    for (int seed = 0; seed < seeds; seed++) {
      start();
      History history = new History(seed);
      try {
        for (int step = 1; step <= 120; step++) {
          history.step();
          if (step % 4 == 0) {
            history.check();
          }
        }
        rig.compact(5 + seed % 2 * WHOLE);
        history.check();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
      history.dropEverything();
      assertThat(rig.storedFiles()).as("seed %d", seed).isZero();
      applied += history.applied;
    }
    assertThat(applied).isGreaterThan(3 * seeds);
  }

  @Test
  void nightsOfChangesDoNotPileUpAndKeptJobsAddFewFiles() {
    int sources = 40;
    Random random = new Random(1);
    for (int source = 0; source < sources; source++) {
      rig.load("s" + source, false, rows("s" + source, IntStream.range(0, 200), "first"));
    }
    rig.compact(WHOLE);
    long firstFiles = rig.storedFiles();
    long firstBytes = rig.files.bytesStored();
    List<Long> bytes = new ArrayList<>();
    List<Long> files = new ArrayList<>();
    for (int night = 1; night <= 60; night++) {
      for (int source = 0; source < sources; source++) {
        rig.load("s" + source, false, rows("s" + source, random.ints(3, 0, 200), "n" + night));
      }
      if (night > 50) {
        rig.commitJob(rig.startJob());
      }
      rig.compact(WHOLE);
      assertThat(rig.current().batches().size()).isLessThanOrEqualTo(3 * sources);
      bytes.add(rig.files.bytesStored());
      files.add(rig.storedFiles());
    }
    assertThat(bytes.subList(0, 50)).allMatch(count -> count < 2 * firstBytes);
    assertThat(files.subList(0, 50)).allMatch(count -> count < firstFiles + 16);
    assertThat(files.getLast() - files.get(49)).isLessThan(16);
  }

  @Test
  void batchesWithAndWithoutASourceThatAlternateAreStillMerged() {
    for (int night = 0; night < 40; night++) {
      rig.load("a", false, rows("a", IntStream.of(night % 5, 7), "own" + night));
      rig.load(null, false, List.of(new Row("a:7", null), new Row("z", "plain" + night)));
      rig.compact(WHOLE);
    }
    assertThat(rig.current().batches()).hasSizeLessThan(7);
    assertThat(rig.read(rig.current())).hasSize(6).containsEntry("z", "plain39");
  }

  @Test
  void aMergeKeepsEveryColumnAndTheNamesOfEmptyOnes() {
    loadFields("1", Map.of("gone", List.of("x")));
    loadFields("2", Map.of("list", List.of("x", "y"), "\u0000any name", List.of("z")));
    loadFields("1", Map.of("v", List.of("new")));

    rig.compact(WHOLE);

    Snapshot merged = rig.current();
    assertThat(merged.batches()).hasSize(1);
    assertThat(merged.fields()).containsOnly("gone", "list", "\u0000any name", "v");
    Map<String, RecordChunk> found =
        RecordLookup.find(FileWork.Runner.here(rig.files), merged, List.of("1", "2"));
    assertThat(found.get("1").field("gone").texts(0)).isEmpty();
    assertThat(found.get("2").field("list").texts(0)).containsExactly("x", "y");
    assertThat(found.get("2").field("\u0000any name").texts(0)).containsExactly("z");
  }

  @Test
  void aLargeMergeIsCutIntoBatchesThatAreThenLeftAlone() {
    rig.load(null, false, rows("r", IntStream.range(0, 90_000), "old"));
    rig.load(null, false, rows("r", IntStream.range(60_000, 120_000), "new"));
    Map<String, String> before = rig.read(rig.current());

    rig.compact(40_000);

    assertThat(rig.current().batches()).hasSizeBetween(2, 3);
    assertThat(rig.current().rows()).isEqualTo(120_000);
    assertThat(rig.read(rig.current()).equals(before)).isTrue();
  }

  @Test
  void aLargeHoldingIsNotRewrittenForSmallChanges() {
    rig.load("s", true, rows("s", IntStream.range(0, 20_000), "dump"));
    var holding = rig.current().batches().getFirst().files();
    for (int night = 0; night < 30; night++) {
      rig.load("s", false, rows("s", IntStream.range(night * 20, night * 20 + 20), "n" + night));
      rig.compact(WHOLE);
    }
    assertThat(rig.current().batches()).hasSizeLessThan(6);
    assertThat(rig.current().batches().getFirst().files()).isEqualTo(holding);
  }

  @Test
  void aCompactionTakesNoJobNumberAndAStalePlanDoesNotStart() {
    rig.load(null, false, rows("r", IntStream.of(1), "a"));
    rig.load(null, false, rows("r", IntStream.of(1), "b"));
    StartCompaction stale = new StartCompaction(1, DATASET, rig.plan().encode(), 0);

    rig.compact(WHOLE);

    assertThat(stale.apply(rig.state)).isFalse();
    assertThat(rig.startJob()).isEqualTo("job-1");
  }

  @Test
  void aReplacementThatAnEarlierReleaseLoggedFreesItsFilesAndCannotBeUndone() {
    rig.load("s", false, rows("s", IntStream.of(1), "old"));
    var upload = new DatasetTable.Upload(UploadIds.of(1, "k"), DATASET, "k", "a");
    new BeginUpload(upload, null, false).apply(rig.state);
    List<Row> rows = rows("s", IntStream.of(2), "new");
    var batch = TestSnapshots.batch(rig.files.sink(upload.id()), scratch, "s", true, rows, 1);
    new CommitBatch(upload, batch, 0, 0, null).apply(rig.state);
    rig.tidy();

    assertThat(rig.storedFiles()).isEqualTo(2);
    assertThatThrownBy(() -> rig.undo("s")).hasMessageContaining("before release 0.4.0");
  }

  private void loadFields(String id, Map<String, List<String>> fields) {
    Map<String, Column> columns = new HashMap<>();
    fields.forEach((name, values) -> columns.put(name, Column.of(List.of(values))));
    rig.load(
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
