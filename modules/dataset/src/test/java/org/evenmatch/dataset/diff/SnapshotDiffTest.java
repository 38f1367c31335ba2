package org.evenmatch.dataset.diff;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotChanges;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.dataset.index.CraftedIds;
import org.evenmatch.dataset.read.SegmentRows;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.record.Column;
import org.evenmatch.record.Originals;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.runtime.LocalRunner;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.RunEvent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotDiffTest {
  private static final Set<String> V = Set.of("v");

  private final MemoryFiles files = new MemoryFiles();
  private final Set<String> readFiles = ConcurrentHashMap.newKeySet();
  private final AtomicLong readBytes = new AtomicLong();
  @TempDir private Path scratch;

  @Test
  void randomHistoriesAgreeWithTwoMaps() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<Snapshot> history = new ArrayList<>(List.of(snapshot()));
      for (int step = 0; step < 8; step++) {
        history.add(next(history, random, seed % 4 == 0));
      }
      check(history.get(random.nextInt(9)), history.get(random.nextInt(9)));
      check(history.get(7), history.get(8));
    }
  }

  private Snapshot next(List<Snapshot> history, Random random, boolean crafted) {
    List<Batch> batches = new ArrayList<>(history.getLast().batches());
    String source = Arrays.asList(null, "a", "a1", "b").get(random.nextInt(4));
    int kind = random.nextInt(8);
    if (kind == 0 && !batches.isEmpty()) {
      batches.remove(random.nextInt(batches.size()));
    } else if (kind == 1) {
      List<Row> live = new ArrayList<>();
      TestSnapshots.read(files, history.getLast(), 1).forEach((id, v) -> live.add(new Row(id, v)));
      batches = List.of(TestSnapshots.batch(files, scratch, null, false, live, 7));
    } else {
      List<Row> rows = new ArrayList<>();
      for (int left = random.nextInt(40); left > 0; left--) {
        String prefix = source != null ? source + ":" : random.nextBoolean() ? "a:" : "c";
        int number = random.nextInt(30);
        String id =
            crafted
                ? prefix + number / 10 + CraftedIds.colliding(prefix.length() + 1, number % 10)
                : prefix + number;
        rows.add(new Row(id, random.nextInt(6) == 0 ? null : "v" + random.nextInt(3)));
      }
      boolean replaces = source != null && kind < 4;
      batches.removeIf(batch -> replaces && source.equals(batch.source()));
      batches.add(TestSnapshots.batch(files, scratch, source, replaces, rows, 9));
    }
    return new Snapshot(batches);
  }

  /** Pairs in either order stand for undos, and for rounds that span several dumps. */
  @Test
  void dumpsThatReuseRowsAgreeWithTwoMaps() {
    int withTwins = 0;
    for (int seed = 0; seed < 30; seed++) {
      Random random = new Random(seed);
      List<Snapshot> history = new ArrayList<>(List.of(snapshot(batch(400, i -> row(i, 0)))));
      for (int step = 0; step < 8; step++) {
        history.add(nextOfSource(history, random));
        Snapshot other = history.get(random.nextInt(step + 1));
        check(history.get(step), history.getLast());
        check(other, history.getLast());
        check(history.getLast(), other);
        withTwins +=
            new RewrittenRange(other.batches(), history.getLast().batches()).twins().size();
      }
    }
    assertThat(withTwins).isGreaterThan(100);
  }

  /** A small load, or a dump of any earlier state with a few changes. */
  private Snapshot nextOfSource(List<Snapshot> history, Random random) {
    List<Batch> batches = new ArrayList<>(history.getLast().batches());
    boolean dumps = random.nextInt(3) > 0;
    Map<String, String> rows = new TreeMap<>();
    if (dumps) {
      int back = random.nextBoolean() ? 0 : random.nextInt(history.size());
      rows.putAll(TestSnapshots.read(files, history.reversed().get(back), 1));
    }
    for (int left = random.nextInt(4) + (dumps ? 0 : 1); left > 0; left--) {
      Row row =
          row(random.nextBoolean() ? random.nextInt(3) : random.nextInt(420), random.nextInt(3));
      rows.put(row.id(), random.nextInt(4) == 0 ? null : row.value());
    }
    List<Row> all = new ArrayList<>();
    rows.forEach((id, value) -> all.add(new Row(id, value)));
    if (dumps) {
      return snapshot(TestSnapshots.dump(files, scratch, batches, all, 50));
    }
    batches.add(TestSnapshots.batch(files, scratch, "a", false, all, 50));
    return new Snapshot(batches);
  }

  @Test
  void aRowThatTakesOverItsEarlierVersionsNumberIsFound() {
    Snapshot first = snapshot(batch(400, i -> row(i, 0)));
    Snapshot second = dump(first, 400, i -> row(i, i == 7 ? 1 : 0));
    Snapshot third = dump(second, 400, i -> row(i, i == 7 ? 2 : 0));

    RewrittenRange range = new RewrittenRange(second.batches(), third.batches());
    assertThat(range.renumbered(range.twins().getFirst())).hasSize(1);
    check(second, third);
  }

  @Test
  void aDumpOfFewChangesTakesOneStageThatReadsLittleOfItsSource() {
    int rows = 500_000;
    Batch base = batch(rows, i -> row(i, 0));
    Snapshot before = snapshot(base, batch(1, _ -> row(3, 1)));
    Snapshot after = dump(before, rows, i -> row(i, i % 50_000 == 7 ? 1 : 0));
    SnapshotChanges changes = SnapshotChanges.between(before, after);

    assertThat(
            run(flow -> assertThat(AppendedRows.of(flow, "rows", before, changes).rest()).isNull()))
        .containsExactly("rows");
    assertThat(readBytes.get()).isLessThan(base.bytes() / 50);
    assertThat(run(flow -> assertThat(lookUp(flow, before, after).records()).isEqualTo(11)))
        .containsExactly("job-look-up");
    check(before, after);
  }

  @Test
  void aDumpOfUnchangedRecordsTakesNoStage() {
    Snapshot before = snapshot(batch(5000, i -> row(i, 0)));
    Snapshot after = dump(before, 5000, i -> row(4999 - i, 0));
    SnapshotChanges changes = SnapshotChanges.between(before, after);

    run(flow -> assertThat(AppendedRows.of(flow, "rows", before, changes).rest()).isNull());
    run(flow -> assertThat(lookUp(flow, before, after).records()).isZero());
    assertThat(readFiles).isEmpty();
  }

  private Snapshot dump(Snapshot earlier, int rows, IntFunction<Row> row) {
    List<Row> all = IntStream.range(0, rows).mapToObj(row).toList();
    return snapshot(TestSnapshots.dump(files, scratch, earlier.batches(), all, 20_000));
  }

  private static Row row(int id, int version) {
    return new Row("a:" + id, "v" + version);
  }

  /** As a job does, which has a way of its own to the earlier records. */
  private static ChangedRecords lookUp(FlowContext flow, Snapshot before, Snapshot after) {
    SnapshotChanges changes = SnapshotChanges.between(before, after);
    EarlierRows rows = new BatchRows(before.batches());
    return ChangedRecords.upTo(flow, "job", before, changes, V, rows, Long.MAX_VALUE).orElseThrow();
  }

  @Test
  void aLargeDumpIsComparedInManyTasks() {
    Snapshot before = snapshot(batch(300_000, i -> new Row("a:" + i, "v" + i)));
    check(before, snapshot(batch(300_000, i -> new Row("a:" + (i + 5), "v" + (i + 5) % 299_000))));
  }

  /** The loads are looked up id by id, in slices, or compared with whole segments. */
  @ParameterizedTest
  @ValueSource(ints = {3, 9000, 40_000})
  void aLoadOfAnySizeIsComparedWithTheRecordsBeforeIt(int rows) {
    Batch base = batch(50_000, i -> new Row("a:" + 2 * i, "v"));
    Batch load = batch(rows, i -> new Row("a:" + i, i % 7 == 2 ? null : i % 3 == 0 ? "v" : "w"));
    check(snapshot(base), snapshot(base, load));
  }

  @Test
  void theSameBatchesTakeNoStage() {
    Snapshot same = snapshot(batch(50, i -> new Row("a:" + i % 40, "v" + i)));
    assertThat(run(flow -> assertThat(diff(flow, same, same, V).isEmpty()).isTrue())).isEmpty();
  }

  @Test
  void aSegmentWhoseLiveRowsAreTheSameIsNotRead() {
    Batch base = batch(60_000, i -> new Row("a:" + i, "v"));
    Batch first = batch(1, _ -> new Row("a:7", "w"));
    Batch second = batch(1, _ -> new Row("a:59999", "w"));
    run(flow -> diff(flow, snapshot(base, first), snapshot(base, first, second), V));
    assertThat(readFiles)
        .contains(base.segments().getLast().file().name())
        .doesNotContain(base.segments().getFirst().file().name());
  }

  @Test
  void theCopiesKeepTheirOriginalsWhetherFewRowsAreComparedOrMany() {
    for (int rows : List.of(3, 3000)) {
      Snapshot before = withOriginals(rows, 1);
      Snapshot after = withOriginals(rows, 2);
      run(
          flow -> {
            SnapshotDiff diff = diff(flow, before, after, null);
            assertThat(diff.changedRecords()).isOne();
            assertThat(firstOriginal(diff.went())).containsExactly(1);
            assertThat(firstOriginal(diff.came())).containsExactly(2);
          });
    }
  }

  /** Only the original of the second record depends on the version. */
  private Snapshot withOriginals(int rows, int version) {
    Originals.Builder originals = new Originals.Builder();
    for (int row = 0; row < rows; row++) {
      originals.add(row, new byte[] {(byte) (row == 1 ? version : 0)}, 1);
    }
    Column ids = Column.of(IntStream.range(0, rows).mapToObj(i -> List.of("a:" + i)).toList());
    try (BatchWriter writer = new BatchWriter(files, scratch, 1)) {
      writer.accept(
          new RecordChunk(ids, Map.of(), new BitSet(), Originals.of(originals.finish(rows))));
      return snapshot(writer.finish("a", true));
    }
  }

  private byte[] firstOriginal(List<SnapshotParts.Placed> parts) {
    return parts.getFirst().part().pieces().getFirst().read(files, _ -> true).originals().get(0);
  }

  @Test
  void onlyTheListedFieldsCountAndValuesKeepTheirFieldsAndBorders() {
    Snapshot before = one(Map.of("v", List.of("ab", "c"), "w", List.of("x")));
    assertThat(changed(before, one(Map.of("v", List.of("ab", "c"))), V)).isZero();
    assertThat(changed(before, one(Map.of("v", List.of("ab", "c"))), null)).isOne();
    assertThat(changed(before, one(Map.of("v", List.of("a", "bc"))), V)).isOne();
    Snapshot inV = one(Map.of("v", List.of("x")));
    for (Set<String> fields : Arrays.asList(Set.of("v", "w"), null)) {
      assertThat(changed(inV, one(Map.of("w", List.of("x"))), fields)).isOne();
    }
    Snapshot crafted = one(Map.of("v", List.of(CraftedIds.colliding(6, 0))));
    assertThat(changed(crafted, one(Map.of("v", List.of(CraftedIds.colliding(6, 1)))), V)).isOne();
  }

  @Test
  void itGivesUpAtTheFirstStepThatShowsTooManyChanges() {
    Snapshot before = snapshot(batch(100_000, i -> new Row("a:" + i, "v")));
    Snapshot fewer = snapshot(batch(90_000, i -> new Row("a:" + i, "v")));
    Snapshot tenth = snapshot(batch(100_000, i -> new Row("a:" + i, i % 10 == 0 ? "w" : "v")));
    assertThat(stagesUpTo(before, fewer, 5000, false)).isEmpty();
    assertThat(stagesUpTo(before, tenth, 5000, false))
        .containsExactly("diff-sample-hash", "diff-sample-join");
    assertThat(stagesUpTo(before, tenth, 100, false)).containsExactly("diff-hash", "diff-join");
    assertThat(stagesUpTo(before, tenth, 15_000, true)).contains("diff-sample-join", "diff-store");
  }

  private List<String> stagesUpTo(Snapshot before, Snapshot after, long most, boolean fits) {
    return run(
        flow -> {
          Optional<SnapshotDiff> diff = SnapshotDiff.upTo(flow, "diff", before, after, V, most);
          assertThat(diff.isPresent()).isEqualTo(fits);
        });
  }

  private void check(Snapshot before, Snapshot after) {
    Map<String, String> went = TestSnapshots.read(files, before, 1);
    Map<String, String> came = TestSnapshots.read(files, after, 1);
    Map<String, String> unchanged = new HashMap<>(came);
    unchanged.entrySet().retainAll(went.entrySet());
    went.keySet().removeAll(unchanged.keySet());
    came.keySet().removeAll(unchanged.keySet());
    long ids = Stream.concat(went.keySet().stream(), came.keySet().stream()).distinct().count();
    run(
        flow -> {
          SnapshotDiff diff = diff(flow, before, after, V);
          assertThat(TestSnapshots.read(flow, "went", diff.went())).isEqualTo(went);
          assertThat(TestSnapshots.read(flow, "came", diff.came())).isEqualTo(came);
          assertThat(TestSnapshots.read(flow, "same", diff.unchanged())).isEqualTo(unchanged);
          assertThat(diff.changedRecords()).isEqualTo(ids);
          ChangedRecords found =
              ChangedRecords.of(flow, "quick", before, SnapshotChanges.between(before, after), V);
          assertThat(read(flow, "found-went", found.went())).isEqualTo(went);
          assertThat(read(flow, "found-came", found.came())).isEqualTo(came);
          assertThat(found.records()).isEqualTo(ids);
          if (BatchRows.suit(before.batches())) {
            ChangedRecords ofJob = lookUp(flow, before, after);
            assertThat(read(flow, "job-went", ofJob.went())).isEqualTo(went);
            assertThat(read(flow, "job-came", ofJob.came())).isEqualTo(came);
            assertThat(ofJob.records()).isEqualTo(ids);
          }
          AppendedRows few =
              AppendedRows.of(flow, "few", before, SnapshotChanges.between(before, after));
          Map<String, String> ended = read(few.went());
          Map<String, String> brought = read(few.came());
          Set<Map.Entry<String, String>> same = new HashSet<>(Map.copyOf(ended).entrySet());
          same.retainAll(brought.entrySet());
          ended.entrySet().removeAll(same);
          brought.entrySet().removeAll(same);
          if (few.rest() != null) {
            ChangedRecords many = ChangedRecords.of(flow, "many", before, few.rest(), V);
            ended.putAll(read(flow, "many-went", many.went()));
            brought.putAll(read(flow, "many-came", many.came()));
          }
          assertThat(ended).isEqualTo(went);
          assertThat(brought).isEqualTo(came);
        });
  }

  private Map<String, String> read(List<SegmentRows> all) {
    Map<String, String> values = new HashMap<>();
    for (SegmentRows some : all) {
      RecordChunk chunk = some.read(files, V::contains);
      IntStream.range(0, chunk.rows())
          .forEach(row -> values.put(chunk.ids().text(row), chunk.field("v").text(row)));
    }
    return values;
  }

  private static Map<String, String> read(
      FlowContext flow, String name, List<SnapshotPart.Piece> pieces) {
    return TestSnapshots.read(
        flow, name, SnapshotParts.place(flow, name + "-parts", pieces, snapshot(), V));
  }

  private long changed(Snapshot before, Snapshot after, Set<String> fields) {
    long[] changed = new long[1];
    run(flow -> changed[0] = diff(flow, before, after, fields).changedRecords());
    return changed[0];
  }

  private static SnapshotDiff diff(
      FlowContext flow, Snapshot before, Snapshot after, Set<String> fields) {
    return SnapshotDiff.of(flow, "diff", before, after, fields);
  }

  /** Returns the names of the stages. */
  private List<String> run(Consumer<FlowContext> steps) {
    LocalRunner runner =
        new LocalRunner(
            new LocalRunner.Limits(3, 1, 8 << 20),
            (file, offset, length) -> {
              readFiles.add(file.name());
              readBytes.addAndGet(length);
              return files.read(file, offset, length);
            },
            files,
            new PartitionStore("local", scratch.resolve("partitions"), 1L << 40));
    Flow flow =
        context -> {
          steps.accept(context);
          return new Flow.Commit("", List.of());
        };
    return runner.run(flow, _ -> {}).timeline().stream()
        .filter(event -> event.type() == RunEvent.Type.STAGE_STARTED)
        .map(RunEvent::text)
        .toList();
  }

  private Batch batch(int rows, IntFunction<Row> row) {
    List<Row> all = IntStream.range(0, rows).mapToObj(row).toList();
    return TestSnapshots.batch(files, scratch, "a", false, all, 20_000);
  }

  private Snapshot one(Map<String, List<String>> values) {
    Map<String, Column> fields = new HashMap<>();
    values.forEach((name, texts) -> fields.put(name, Column.of(List.of(texts))));
    try (BatchWriter writer = new BatchWriter(files, scratch, 3)) {
      writer.accept(new RecordChunk(Column.of(List.of(List.of("1"))), fields, new BitSet()));
      return snapshot(writer.finish(null, false));
    }
  }

  private static Snapshot snapshot(Batch... batches) {
    return new Snapshot(List.of(batches));
  }
}
