package org.evenmatch.match;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.EntryFormat;
import org.evenmatch.analysis.Key;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Preparer;
import org.evenmatch.plan.Planner;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.PairScan;
import org.evenmatch.result.RecordIndex;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.RandomLists;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class MatchFlowTest {
  private final MemoryFiles files = new MemoryFiles();

  @TempDir Path scratch;

  static IntStream seeds() {
    return IntStream.range(0, 90);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void equalsBruteForce(int seed) {
    checkAgainstBruteForce(seed, 0);
  }

  static IntStream someSeeds() {
    return IntStream.range(0, Integer.getInteger("link.seeds", 13))
        .map(number -> number * 7 % 90 + number / 90 * 90);
  }

  @ParameterizedTest
  @MethodSource("someSeeds")
  void aJobAcrossSourcesEqualsBruteForce(int seed) {
    checkAgainstBruteForce(seed, new int[] {2, 1, 40, 3}[seed % 4]);
  }

  private void checkAgainstBruteForce(int seed, int sources) {
    RandomCatalog catalog = new RandomCatalog(seed, new int[] {3, 40, 300, 900, 1500}[seed % 5]);
    if (seed % 3 == 0) {
      catalog.blockOnTitleStart();
    }
    if (seed >= 60) {
      catalog.addLongNotes();
    }
    if (sources > 0) {
      catalog.linkAcross(sources);
    }
    Snapshot snapshot = catalog.store(files, scratch);
    int workers = new int[] {1, 2, 3, 5, 8, 23}[seed / 5 % 6];

    LocalFlows flows = new LocalFlows(workers, seed % 7 < 2 ? 300 : 64 << 20, files);
    JobSpec job = JobFile.parse(catalog.job());
    // The sample may miss any keys, or all.
    UnaryOperator<List<Key>> sampled =
        keys -> keys.stream().filter(key -> Math.floorMod(key.low(), 2) < seed % 4).toList();
    LocalFlows.Finished finished = flows.run(new MatchFlow(catalog.job(), job, snapshot, sampled));

    MatchResult result = (MatchResult) finished.commit().result();
    Manifest manifest = Manifest.read(files, result.manifest(), job);
    List<String> expected = catalog.bruteForce();
    assertThat(
            read(catalog.job(), manifest.sources(), Double.NEGATIVE_INFINITY, null)
                .equals(expected))
        .as("all pairs")
        .isTrue();
    assertThat(result.findings().records()).isEqualTo(catalog.ids().size());
    assertThat(result.findings().pairs())
        .isEqualTo(expected.size())
        .isLessThanOrEqualTo(result.findings().pairsAtMost());
    assertThat(finished.comparisons().values().stream().mapToLong(Long::longValue).sum())
        .isEqualTo(expected.size());
    assertThat(preview(flows, catalog.job(), snapshot).findings().pairs())
        .isEqualTo(expected.size());
    assertThat(result.heavyCopies()).isEqualTo(result.findings().plannedHeavyCopies());
    assertThat(read(catalog.job(), manifest.partsReaching(1), 1, null))
        .isEqualTo(
            expected.stream()
                .filter(pair -> Double.parseDouble(pair.substring(pair.lastIndexOf(' ') + 1)) >= 1)
                .toList());
    for (String id : catalog.ids().subList(0, Math.min(3, catalog.ids().size()))) {
      assertThat(
              read(
                  catalog.job(),
                  indexed(catalog.job(), snapshot, manifest, id),
                  Double.NEGATIVE_INFINITY,
                  List.of(id)))
          .isEqualTo(
              expected.stream()
                  .filter(pair -> pair.startsWith(id + " ") || pair.contains(" " + id + " "))
                  .toList());
    }
  }

  @Test
  void aLargeRecordTravelsOnlyToTheBlocksInWhichItHasAPair() {
    Random random = new Random(1);
    List<List<String>> keys =
        IntStream.range(0, 2000)
            .mapToObj(i -> IntStream.range(0, 8).mapToObj(k -> i / 2 + "-" + k).toList())
            .toList();
    Column notes = Column.of(keys.stream().map(_ -> RandomCatalog.note(random)).toList());
    Snapshot snapshot = snapshot(Map.of("key", Column.of(keys), "note", notes));
    String job =
        "{dataset: d, blocking: [[key]], compare: [{field: note, levels: [{exact: true, weight: 1}]}]}";
    LocalFlows flows = new LocalFlows(2, files);

    AnalysisReport found =
        ((MatchResult) flows.run(new MatchFlow(job, snapshot)).commit().result()).findings();

    assertThat(found.pairs()).isEqualTo(1000);
    assertThat(found.bytesToMove()).isLessThan(2L * notes.byteSize());
    assertThat(preview(flows, job, snapshot).findings().bytesToMove())
        .isBetween(found.bytesToMove() * 9 / 10, found.bytesToMove() * 11 / 10);
  }

  @Test
  void previewAndRunAgreeOnListsWithRepeats() {
    Snapshot snapshot =
        snapshot(
            List.of(
                List.of("A", "B"), List.of("B"), List.of("C"), List.of("C", "D"), List.of("A")));
    String job = "{dataset: d, blocking: [[key]], compare: []}";

    AnalysisReport preview = preview(new LocalFlows(2, files), job, snapshot).findings();

    assertThat(preview.pairsAtMost()).isEqualTo(3);
    assertThat(read(job, run(job, snapshot, 2).sources(), Double.NEGATIVE_INFINITY, null))
        .containsExactly("0 1 0.0", "0 4 0.0", "2 3 0.0");
  }

  @Test
  void readsAFileOfMorePairsThanOneAnswerHolds() {
    String job = "{dataset: d, blocking: [[key]], compare: []}";
    Snapshot snapshot =
        snapshot(IntStream.range(0, 30_000).mapToObj(i -> List.of("k" + i / 40)).toList());

    List<String> pairs = read(job, run(job, snapshot, 1).sources(), Double.NEGATIVE_INFINITY, null);

    assertThat(pairs.size()).isEqualTo(750 * 780).isEqualTo(new HashSet<>(pairs).size());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void recordsWithManyKeysEqualBruteForce(int seed) {
    Random random = new Random(seed);
    int range = new int[] {300, 5000, 200_000}[seed % 3];
    List<List<String>> keys = new ArrayList<>();
    for (int row = 0; row < 900; row++) {
      int count = random.nextInt(8) == 0 ? random.nextInt(3) : random.nextInt(90);
      String work = row / 5 + "-";
      keys.add(
          Stream.generate(
                  () ->
                      random.nextInt(4) == 0
                          ? work + random.nextInt(40)
                          : "k" + (int) (Math.pow(random.nextDouble(), 2) * range))
              .limit(count)
              .distinct()
              .toList());
    }
    Map<String, List<Integer>> blocks = new HashMap<>();
    Set<String> expected = new TreeSet<>();
    for (int row = 0; row < keys.size(); row++) {
      for (String key : keys.get(row)) {
        List<Integer> block = blocks.computeIfAbsent(key, _ -> new ArrayList<>());
        for (int other : block) {
          expected.add(String.join(" ", new TreeSet<>(List.of("" + row, "" + other))) + " 0.0");
        }
        block.add(row);
      }
    }
    List<Integer> sizes = blocks.values().stream().map(List::size).sorted().toList().reversed();
    String compared = "{field: key, levels: [{exact: true, weight: 0}], else: -1}";
    String job =
        "{dataset: d, blocking: [[key]], compare: [%s]}".formatted(seed % 2 == 0 ? "" : compared);
    Snapshot snapshot = snapshot(keys);

    MatchResult result =
        (MatchResult)
            new LocalFlows(new int[] {1, 9, 3, 8}[seed % 4], seed < 6 ? 3000 : 64 << 20, files)
                .run(new MatchFlow(job, snapshot))
                .commit()
                .result();

    Manifest manifest = Manifest.read(files, result.manifest(), JobFile.parse(job));
    assertThat(
            read(job, manifest.sources(), Double.NEGATIVE_INFINITY, null)
                .equals(List.copyOf(expected)))
        .as("all pairs")
        .isTrue();
    assertThat(
            read(
                job, indexed(job, snapshot, manifest, "7"), Double.NEGATIVE_INFINITY, List.of("7")))
        .isEqualTo(
            expected.stream()
                .filter(pair -> pair.startsWith("7 ") || pair.contains(" 7 "))
                .toList());
    assertThat(result.findings().blocks()).isEqualTo(sizes.stream().filter(n -> n > 1).count());
    assertThat(result.findings().largestBlocks())
        .map(largest -> largest.counted().block().size())
        .isEqualTo(sizes.subList(0, 10));
  }

  /** Equal values settle an exact level, but under {@code within} other values may do better. */
  @ParameterizedTest
  @CsvSource({"exact: true, 20000, 1000", "within: 1, 300, 20"})
  void aWideRecordBringsOnlyWhatItsBlocksNeedOfAComparedList(
      String condition, int width, int partners) {
    List<List<String>> keys = new ArrayList<>();
    for (int row = 0; row < 4 + partners; row++) {
      keys.add(
          row < 4
              ? Stream.concat(Stream.of("1"), IntStream.range(0, width).mapToObj(k -> "k" + k))
                  .toList()
              : List.of("k" + row, "x" + row, "1." + row));
    }
    String job =
        "{dataset: d, blocking: [[key]], compare: [{field: key, levels: [{%s, weight: 2}]}]}"
            .formatted(condition);

    MatchResult result =
        (MatchResult)
            new LocalFlows(3, files).run(new MatchFlow(job, snapshot(keys))).commit().result();

    assertThat(
            read(
                job,
                Manifest.read(files, result.manifest(), JobFile.parse(job)).sources(),
                Double.NEGATIVE_INFINITY,
                null))
        .hasSize(6 + 4 * partners)
        .allMatch(pair -> pair.endsWith(" 2.0"));
    assertThat(result.findings().bytesToMove()).isLessThan(4_000_000);
  }

  @Test
  void entriesDoNotGrowWithTheSquareOfTheKeys() {
    List<List<String>> keys =
        IntStream.range(0, 2400)
            .mapToObj(i -> IntStream.range(0, 80).mapToObj(k -> i / 2 + "-" + k).toList())
            .toList();
    String job = "{dataset: d, blocking: [[key]], compare: []}";

    AnalysisReport found = preview(new LocalFlows(1, files), job, snapshot(keys)).findings();

    assertThat(found.bytesToMove()).isLessThan(2400 * 80 * 70);
    assertThat(found.pairs()).isEqualTo(1200);
    assertThat(found.pairsAtMost()).isEqualTo(1200 * 80);
  }

  /** An even load limits a sub-block to about a sixth of this block, whatever its bytes. */
  @ParameterizedTest
  @CsvSource({"400000, 800", "200000, 400"})
  void slicesOfPackedListsShareSubBlocks(int memory, int size) {
    Snapshot snapshot =
        snapshot(
            Map.of(
                "key",
                Column.of(Collections.nCopies(size, List.of("k"))),
                "parts",
                Column.of(IntStream.range(0, size).mapToObj(RandomLists::readings).toList())));
    String job =
        "{dataset: d, blocking: [[key]], compare: [%s{field: parts, levels: [{token_overlap: 1, weight: 1}]}]}"
            .formatted("{field: key, levels: [{exact: true, weight: 0}]}, ".repeat(11));
    Object result =
        new LocalFlows(1, memory, files).run(new MatchFlow(job, snapshot)).commit().result();
    Manifest manifest = Manifest.read(files, ((MatchResult) result).manifest(), JobFile.parse(job));

    assertThat(read(job, manifest.sources(), 1, null)).hasSize(size / 2).contains("6 7 1.0");
    for (String id : List.of("0", "201", "399")) {
      assertThat(read(job, indexed(job, snapshot, manifest, id), 0, List.of(id))).hasSize(size - 1);
    }
    // Their text alone would fill eight or more.
    assertThat(manifest.index().splits().getFirst().runs().getFirst().slices())
        .hasSizeBetween(2, 5);
  }

  @Test
  void commitsAnEmptySnapshot() {
    assertThat(
            run("{dataset: d, blocking: [[key]], compare: []}", new Snapshot(List.of()), 3)
                .sources())
        .isEmpty();
  }

  @Test
  void refusesAPlanThatDoublesATile() {
    List<Planner.HeavyBlock> blocks =
        List.of(new Planner.HeavyBlock(2, new long[] {4, 4, 4}, 1, 0, 0));
    List<Planner.Tile> tiles =
        List.of(new Planner.Tile(0, 0, 4), new Planner.Tile(0, 1, 4), new Planner.Tile(0, 1, 4));

    assertThatThrownBy(
            () -> CoverageCheck.checkPlan(blocks, List.of(new Planner.TileTask(0, tiles, 0))))
        .hasMessageContaining("coverage check failed");
  }

  private static PreviewFlow.Result preview(LocalFlows flows, String job, Snapshot snapshot) {
    Object result = flows.run(new PreviewFlow(job, JobFile.parse(job), snapshot)).commit().result();
    return (PreviewFlow.Result) result;
  }

  private Snapshot snapshot(List<List<String>> keys) {
    return snapshot(Map.of("key", Column.of(keys)));
  }

  private Snapshot snapshot(Map<String, Column> fields) {
    int rows = fields.get("key").rows();
    try (BatchWriter writer = new BatchWriter(files, scratch, 1)) {
      Column ids =
          Column.of(IntStream.range(0, rows).mapToObj(i -> List.of(Integer.toString(i))).toList());
      writer.accept(new RecordChunk(ids, fields, new BitSet()));
      return new Snapshot(List.of(writer.finish(null, false)));
    }
  }

  private Manifest run(String job, Snapshot snapshot, int workers) {
    Object result =
        new LocalFlows(workers, files).run(new MatchFlow(job, snapshot)).commit().result();
    return Manifest.read(files, ((MatchResult) result).manifest(), JobFile.parse(job));
  }

  private List<MaskedFile> indexed(String job, Snapshot snapshot, Manifest manifest, String id) {
    FileWork.Runner runner = FileWork.Runner.here(files);
    RecordChunk record = RecordLookup.find(runner, snapshot, List.of(id)).get(id);
    RecordIndex index = new RecordIndex(manifest);
    index.add(
        EntryFormat.idHash(record.ids(), 0), new Preparer(JobFile.parse(job)).prepare(record));
    return index.find(runner).keySet().stream().map(manifest::source).toList();
  }

  private List<String> read(
      String job, List<MaskedFile> parts, double minScore, @Nullable List<String> records) {
    Outcomes outcomes = new Outcomes(JobFile.parse(job).model());
    List<String> pairs = new ArrayList<>();
    for (MaskedFile part : parts) {
      PairScan scan = new PairScan(part, minScore, records, 0, 0);
      while (scan != null) {
        PairScan.Answer answer = scan.run(files, () -> outcomes);
        answer.sections().forEach(found -> RandomCatalog.describe(found.decode(outcomes), pairs));
        scan = answer.next();
      }
    }
    Collections.sort(pairs);
    return pairs;
  }
}
