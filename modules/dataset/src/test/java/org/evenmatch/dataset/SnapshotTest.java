package org.evenmatch.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.dataset.index.CraftedIds;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.read.Placement;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.write.BatchEffect;
import org.evenmatch.dataset.write.EffectCounter;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTest {
  private final MemoryFiles files = new MemoryFiles();
  private final List<Batch> batches = new ArrayList<>();
  private final Map<String, String> model = new HashMap<>();
  @TempDir private Path scratch;

  /** Whether the next batch gets an index of version 1. */
  private boolean unchecked;

  @Test
  void randomHistoriesAgreeWithAMap() {
    randomHistories(false, false);
  }

  @Test
  void soDoThoseOfIdsThatWereCraftedToCollide() {
    randomHistories(true, false);
  }

  @Test
  void soDoThoseWithIndexesOfBothVersions() {
    randomHistories(false, true);
  }

  private void randomHistories(boolean crafted, boolean mixed) {
    for (int seed = 0; seed < 150; seed++) {
      Random random = new Random(seed);
      batches.clear();
      model.clear();
      // Long stems make ids differ only past the bytes that an id range keeps.
      String stem = seed % 5 == 0 ? "é".repeat(70) : "";
      List<String> prefixes = List.of("", "a:", "a1:", "b:");
      List<String> ids =
          prefixes.stream()
              .flatMap(
                  p ->
                      IntStream.range(0, 30)
                          .mapToObj(
                              i ->
                                  crafted
                                      ? p + i / 10 + CraftedIds.colliding(p.length() + 1, i % 10)
                                      : p + stem + i))
              .toList();
      for (int step = random.nextInt(10); step >= 0; step--) {
        String source = Arrays.asList(null, null, "a", "a1", "b").get(random.nextInt(5));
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
                .limit(random.nextInt(40))
                .toList();
        unchecked = mixed && random.nextBoolean();
        add(
            source,
            source != null && deleted < 1 && random.nextInt(3) == 0,
            rows,
            1 + random.nextInt(20));
      }
      check(ids, 1 + random.nextInt(4));
    }
  }

  @Test
  void aSegmentsStoredSampleIsWhatADrawFromAllItsRecordsGives() {
    for (int count : new int[] {100, 20_000}) {
      add(null, false, rows(IntStream.range(0, count), i -> count + "r" + i, "value"), count);
      Segment segment = batches.getLast().segments().getFirst();
      RecordChunk expected = Chunks.draw(segment.read(files, _ -> true), Segment.SAMPLE_RATE);
      RecordChunk sample = segment.readSample(files, _ -> true);
      RecordChunk drawn = Chunks.draw(sample, Segment.SAMPLE_RATE);

      assertThat(sample.rows()).isEqualTo(count == 100 ? count : expected.rows());
      assertThat(drawn.fields().keySet()).isEqualTo(expected.fields().keySet());
      assertThat(IntStream.range(0, drawn.rows()).mapToObj(drawn.ids()::text))
          .isEqualTo(IntStream.range(0, expected.rows()).mapToObj(expected.ids()::text).toList());
    }
  }

  @Test
  void largeOverlappingBatchesAreSettledInSlices() {
    Random random = new Random(1);
    add(
        null,
        false,
        rows(IntStream.range(0, 450_000), i -> (i % 9 == 0 ? "s:" : "r") + i, "old"),
        30_000);
    add(null, false, rows(random.ints(60_000, 0, 500_000), i -> "r" + i, "new"), 7_000);
    add(null, false, rows(random.ints(20, 0, 900_000), i -> "r" + i, null), 7_000);
    add(null, false, rows(random.ints(40_000, 0, 900_000), i -> "r" + i, null), 7_000);
    add("s", true, rows(IntStream.range(0, 100), i -> "s:" + i, "dump"), 100);
    assertThat(batches.getFirst().index()).hasSizeGreaterThan(2);
    check(
        IntStream.range(0, 600)
            .mapToObj(i -> (i % 2 == 0 ? "s:" : "r") + i * 801 / (i % 3 * 400 + 1))
            .toList(),
        3);
  }

  @Test
  void largeIndexesOfBothVersionsAreSettledTogether() {
    Random random = new Random(3);
    IntFunction<String> id = i -> (i % 4 == 0 ? "r" : "an id of over 16 bytes ") + i;
    unchecked = true;
    add(null, false, rows(IntStream.range(0, 100_000), id, "old"), 30_000);
    unchecked = false;
    add(null, false, rows(random.ints(180_000, 0, 300_000), id, "new"), 30_000);
    assertThat(batches.getLast().index()).hasSize(2);
    add(null, false, rows(random.ints(20, 0, 300_000), id, null), 7_000);
    check(random.ints(600, 0, 400_000).mapToObj(id).toList(), 3);
  }

  @Test
  void oneIdRepeatedAcrossIndexFilesKeepsItsLastValue() {
    add(
        null,
        false,
        IntStream.range(0, IndexFile.MAX_ENTRIES + 999)
            .mapToObj(i -> new Row("same", "v" + i))
            .toList(),
        32_768);
    check(List.of("same", "other"), 2);
  }

  @Test
  void thousandsOfOverlappingBatchesMakeFewTasksAndAreReadOnce() {
    Random random = new Random(2);
    for (int i = 0; i < 4_000; i++) {
      List<Row> rows = rows(random.ints(5, 0, 15_000), id -> "r" + id, "batch" + i);
      batches.add(TestSnapshots.batch(files, scratch, null, false, rows, 5));
      rows.forEach(row -> model.put(row.id(), row.value()));
    }
    long stored = files.bytesStored();
    List<SnapshotParts.Placed> parts = plan(4);
    assertThat(files.bytesRead()).isLessThan(stored);
    assertThat(parts).hasSizeLessThan(25);
    check(List.of("r1", "r7000", "none"), 4);
  }

  @Test
  void separateSourcesNeedNoSettlingAndAreSpreadEvenly() {
    for (int i = 1; i <= 120; i++) {
      String source = "lib" + i;
      batches.add(
          TestSnapshots.batch(
              files,
              scratch,
              source,
              false,
              rows(IntStream.range(0, 20 * i), id -> source + ":" + id, "v"),
              9_999));
    }
    List<SnapshotParts.Placed> parts = plan(5);
    assertThat(files.bytesRead()).isZero();
    assertThat(parts.stream().map(SnapshotParts.Placed::worker).toList()).isSorted();
    assertThat(
            parts.stream()
                .collect(
                    Collectors.groupingBy(
                        SnapshotParts.Placed::worker,
                        Collectors.summingInt(placed -> placed.part().rows())))
                .values())
        .hasSize(5)
        .allSatisfy(rows -> assertThat(rows).isBetween(28_000, 30_000));
  }

  @Test
  void placementPrefersHoldersUntilFetchingEndsSooner() {
    List<FlowContext.Worker> workers =
        Stream.of("a", "b", "c").map(id -> new FlowContext.Worker(id, id, 1, 1)).toList();
    Placement placement = new Placement(workers, 60);
    assertThat(Stream.generate(() -> placement.assign(List.of("gone", "c"), 10).id()).limit(8))
        .containsExactly("c", "c", "a", "b", "c", "c", "a", "b");
  }

  private List<SnapshotParts.Placed> plan(int workers) {
    List<SnapshotParts.Placed> parts = new ArrayList<>();
    new LocalFlows(workers, files)
        .run(
            flow -> {
              parts.addAll(SnapshotParts.plan(flow, new Snapshot(batches), Set.of()));
              return new Flow.Commit("", List.of());
            });
    return parts;
  }

  private static List<Row> rows(IntStream numbers, IntFunction<String> id, String value) {
    return numbers.mapToObj(i -> new Row(id.apply(i), value)).toList();
  }

  private void add(String source, boolean replaces, List<Row> rows, int chunkRows) {
    Batch written = TestSnapshots.batch(files, scratch, source, replaces, rows, chunkRows);
    Batch batch = unchecked ? CraftedIds.unchecked(written, files, files) : written;
    Set<String> before = new HashSet<>(model.keySet());
    Snapshot around =
        new Snapshot(
            batches.stream()
                .filter(
                    old -> source == null || old.source() == null || source.equals(old.source()))
                .toList());
    BatchEffect effect = new EffectCounter(files, around, batch).count(_ -> {});
    if (replaces) {
      batches.removeIf(old -> source.equals(old.source()));
      model.keySet().removeIf(id -> id.startsWith(source + ":"));
    }
    Map<String, String> own = new HashMap<>();
    for (Row row : rows) {
      model.compute(row.id(), (_, _) -> row.value());
      own.compute(row.id(), (_, _) -> row.value());
    }
    assertThat(batch.rows() + batch.deletions()).isEqualTo(rows.size());
    assertThat(batch.rows() - batch.displaced()).isEqualTo(own.size());
    batches.add(batch);
    assertThat(effect.added())
        .isEqualTo(own.keySet().stream().filter(id -> !before.contains(id)).count());
    assertThat(effect.replaced()).isEqualTo(own.keySet().stream().filter(before::contains).count());
    assertThat(effect.removed())
        .isEqualTo(before.stream().filter(id -> !model.containsKey(id)).count());
    if (batch.rows() == 0 && !replaces) {
      assertThat(effect.unknown())
          .isEqualTo(
              rows.stream().map(Row::id).distinct().filter(id -> !before.contains(id)).count());
    }
  }

  private void check(List<String> ids, int workers) {
    Snapshot snapshot = Wire.decode(Wire.encode(new Snapshot(batches)), Snapshot.class);
    assertThat(TestSnapshots.read(files, snapshot, workers).equals(model))
        .as("the live records equal the model")
        .isTrue();
    assertThat(snapshot.rows()).isGreaterThanOrEqualTo(model.size());
    Map<String, String> found = new HashMap<>();
    RecordLookup.find(FileWork.Runner.here(files), snapshot, ids)
        .forEach(
            (id, chunk) -> {
              assertThat(chunk.ids().texts(0)).containsExactly(id);
              found.put(id, chunk.field("v").text(0));
            });
    assertThat(found)
        .isEqualTo(
            ids.stream()
                .distinct()
                .filter(model::containsKey)
                .collect(Collectors.toMap(id -> id, model::get)));
  }
}
