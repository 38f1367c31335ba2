package org.evenmatch.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.GatherWork;
import org.evenmatch.analysis.Key;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.Keys;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.RecordIndex;
import org.evenmatch.result.ResultFile;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Task;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs on blocks of awkward shapes, whose pair counts follow from the shapes. */
class SkewTest {
  private static final String JOB =
      """
      dataset: d
      blocking: [[a], [b]]
      compare: [{field: text, levels: [{exact: true, weight: 1}]}]
      """;

  private final MemoryFiles files = new MemoryFiles();
  @TempDir Path scratch;
  private Map<String, Double> speeds = Map.of();
  private int threadsOfFirst = 1;
  private long countedLater;
  private final List<GatherWork.Piece> gathered = new ArrayList<>();

  /** A job's end, and the names of its stages. */
  private record Run(MatchResult result, Map<String, Long> comparisons, List<String> stages) {
    double balance() {
      return (double) Collections.max(comparisons.values()) * comparisons.size() / pairs();
    }

    long pairs() {
      return comparisons.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHotKeyIsFoundAndBalancedInAnyOrder(boolean sorted) {
    Snapshot snapshot =
        store(
            30_000,
            row -> one((sorted ? row < 10_000 : row % 3 == 0) ? "hot" : "k" + row),
            _ -> List.of());
    Run run = run(snapshot, 12, 600 << 10, UnaryOperator.identity());
    assertThat(run.pairs()).isEqualTo(BlockTotals.pairsOf(10_000));
    assertThat(run.balance()).isLessThan(1.1);
    assertThat(run.stages).doesNotContain("keys-2", "count-tiles");
  }

  @Test
  void aMemberOfManyGiantsWeighsItsEarlierKeys() {
    List<String> keys = IntStream.range(0, 48).mapToObj(key -> "hot" + key).toList();
    Run run = run(store(3000, _ -> keys, _ -> List.of()), 2, 600 << 10, UnaryOperator.identity());

    assertThat(run.pairs()).isEqualTo(BlockTotals.pairsOf(3000));
    assertThat(gathered)
        .anyMatch(piece -> piece.weight() > 3000L * Integer.BYTES * (keys.size() - 1));
  }

  @Test
  void aSlowWorkerGetsASmallerShardAndAsManyPairs() {
    speeds = Map.of("w0", 0.5, "w1", 1.0, "w2", 1.0, "w3", 1.5);
    Snapshot snapshot =
        store(30_000, row -> one(row < 10_000 ? "hot" : "k" + row / 2), _ -> List.of());
    Run run = run(snapshot, 4, 64 << 20, UnaryOperator.identity());
    Manifest manifest = Manifest.read(files, run.result.manifest(), JobFile.parse(JOB));

    assertThat(run.pairs()).isEqualTo(BlockTotals.pairsOf(10_000) + 10_000);
    assertThat(run.balance()).isLessThan(1.1);
    assertThat(manifest.index().firstBuckets()).containsExactly(0, 2, 7, 11, 16);
    FileWork.Runner runner = FileWork.Runner.here(files);
    for (int row = 10_000; row < 10_100; row++) {
      String id = "r" + row;
      RecordChunk record = RecordLookup.find(runner, snapshot, List.of(id)).get(id);
      RecordIndex index = new RecordIndex(manifest);
      index.add(0, new Preparer(JobFile.parse(JOB)).prepare(record));
      assertThat(index.find(runner).keySet())
          .flatMap(part -> ResultFile.read(files, manifest.source(part)).sections())
          .anyMatch(section -> holds(section.ids(), id));
    }
  }

  @ParameterizedTest
  @CsvSource({"12, 16", "100, 64"})
  void zipfBlocksAreBalancedOnWorkersOfUnequalThreads(int workers, int threads) {
    threadsOfFirst = threads;
    assertThat(zipf(workers == 12 ? 3000 : 8000, workers).balance()).isLessThan(1.15);
  }

  @Test
  void manyTinyBlocksBesideAGiantAreNotLeftToTheLargestWorker() {
    threadsOfFirst = 16;
    Snapshot snapshot =
        store(44_000, row -> one(row < 4000 ? "hot" : "k" + row / 50), _ -> List.of());
    assertThat(run(snapshot, 12, 64 << 20, UnaryOperator.identity()).balance()).isLessThan(1.1);
  }

  @Test
  void theSchedulerLearnsThePairsOfTheEarlyTasks() {
    Snapshot snapshot =
        store(5000, row -> one(row < 4000 ? "hot" : "k" + row / 20), _ -> List.of());
    run(snapshot, 4, 64 << 20, UnaryOperator.identity());
    assertThat(countedLater).isEqualTo(50 * BlockTotals.pairsOf(20));
  }

  @Test
  void aTinyJobIsBalanced() {
    assertThat(zipf(60, 5).balance()).isLessThanOrEqualTo(1.25);
  }

  /** Pairs are whole, so the busiest worker has at least the mean, rounded up. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5, 12, 40})
  void aJobOfAnySizeIsAsBalancedAsWholePairsAllow(int workers) {
    for (int largest = 2; largest < 300; largest += 1 + largest / 8) {
      Run run = zipf(largest, workers);
      double mean = (double) run.pairs() / workers;
      assertThat((double) Collections.max(run.comparisons().values()))
          .as("%d pairs", run.pairs())
          .isLessThanOrEqualTo(Math.max(1.25 * mean, Math.ceil(mean)));
    }
  }

  @Test
  void aJobOfTwentyThousandPairsAWorkerIsBalanced() {
    for (int workers : new int[] {2, 3, 5, 12, 30, 100}) {
      // The blocks have about 0.82 times the square of the largest in pairs.
      Run run = zipf((int) Math.sqrt(20_000 * workers / 0.82), workers);
      assertThat(run.balance()).as("%d pairs on %d", run.pairs(), workers).isLessThan(1.25);
    }
  }

  /** Runs a job whose k-th block has 1/k of the largest one's records. */
  private Run zipf(int largest, int workers) {
    int[] keys =
        IntStream.rangeClosed(1, largest)
            .flatMap(rank -> IntStream.generate(() -> rank).limit(largest / rank))
            .toArray();
    Snapshot snapshot = store(keys.length, row -> one("k" + keys[row]), _ -> List.of());
    return run(snapshot, workers, 64 << 20, UnaryOperator.identity());
  }

  @Test
  void nestedGiantsAreCountedByTheMatrixAlone() {
    Snapshot snapshot =
        store(
            9000,
            row -> one(row < 6000 ? "outer" : "k" + row),
            row -> row >= 5000 ? one("across") : row < 3000 ? one("inner") : List.of());
    long pairs = BlockTotals.pairsOf(6000) + BlockTotals.pairsOf(4000) - BlockTotals.pairsOf(1000);
    Run run = run(snapshot, 7, 600 << 10, UnaryOperator.identity());
    assertThat(run.pairs()).isEqualTo(pairs);
    assertThat(run.balance()).isLessThan(1.1);
    assertThat(run.stages).doesNotContain("keys-2", "count-tiles");
    assertThat(preview(snapshot, 7).findings().pairsAtMost()).isEqualTo(pairs);
  }

  @Test
  void crossedGiantsAreCountedByTasks() {
    Snapshot snapshot =
        store(30 * 30 * 8, row -> one("" + row % 30), row -> one("" + row / 30 % 30));
    long pairs = 60 * BlockTotals.pairsOf(240) - 900 * BlockTotals.pairsOf(8);
    Run run = run(snapshot, 9, 100 << 10, UnaryOperator.identity());
    assertThat(run.pairs()).isEqualTo(pairs);
    assertThat(run.stages).contains("count-tiles");
    assertThat(preview(snapshot, 9).findings().pairs()).isEqualTo(pairs);
  }

  @Test
  void aGiantThatTheSampleMissesIsSplitInASecondRound() {
    Snapshot snapshot =
        store(
            9000,
            row -> one(row < 4000 ? "seen" : row < 7000 ? "missed" : "k" + row / 4),
            _ -> List.of());
    Run run = run(snapshot, 10, 64 << 20, keys -> keys.subList(0, 1));
    long pairs = BlockTotals.pairsOf(4000) + BlockTotals.pairsOf(3000) + 500 * 6;
    assertThat(run.result.findings().pairs()).isEqualTo(pairs);
    // The small blocks were scored early in both rounds.
    assertThat(run.pairs()).isEqualTo(pairs + 500 * 6);
    assertThat(run.balance()).isLessThan(1.1);
    assertThat(run.stages).contains("tiles", "tiles-2").doesNotContain("keys-3");
  }

  /** The entries of this block are an eighth of its text. */
  @Test
  void aMissedBlockOfLargeRecordsIsNeverHeldWhole() {
    String text = "x".repeat(200_000);
    Snapshot snapshot = store(50, _ -> one("all"), _ -> List.of(), row -> one(text + row % 5));
    Run run = run(snapshot, 2, 8 << 20, _ -> List.of());
    assertThat(run.pairs()).isEqualTo(BlockTotals.pairsOf(50));
    assertThat(run.result.findings().largestBlocks().getFirst().subBlocks()).isGreaterThan(10);
  }

  /** It has 40 MB of text, where a group of blocks has at most 24 MiB. */
  @Test
  void aMissedBlockThatFitsInATaskCostsNoSecondRound() {
    String text = "x".repeat(200_000);
    Snapshot snapshot = store(200, _ -> one("all"), _ -> List.of(), row -> one(text + row % 5));
    Run run = run(snapshot, 1, 256 << 20, _ -> List.of());
    assertThat(run.pairs()).isEqualTo(BlockTotals.pairsOf(200));
    assertThat(run.stages).contains("keys").doesNotContain("keys-2");
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 64, 66, 90, 130, 400})
  void manyBlocksNearTheSplitSizeAreBalanced(int size) {
    int blocks = 24_000 / size;
    Snapshot snapshot = store(blocks * size, row -> one("" + row % blocks), _ -> List.of());
    Run run = run(snapshot, 16, 64 << 20, UnaryOperator.identity());
    assertThat(run.pairs()).isEqualTo(blocks * BlockTotals.pairsOf(size));
    assertThat(run.balance()).isLessThan(1.25);
  }

  @Test
  void longIdsMakeNoLargeSections() {
    List<TestSnapshots.Row> rows =
        IntStream.range(0, 12_000)
            .mapToObj(i -> new TestSnapshots.Row(i + "x".repeat(1000), "" + i / 2))
            .toList();
    Snapshot snapshot =
        new Snapshot(List.of(TestSnapshots.batch(files, scratch, null, false, rows, 1000)));
    MatchFlow flow = new MatchFlow("{dataset: d, blocking: [[v]]}", snapshot);
    Object result = new LocalFlows(1, files).run(flow).commit().result();

    assertThat(Manifest.read(files, ((MatchResult) result).manifest(), flow.job()).sources())
        .flatMap(part -> ResultFile.read(files, part).sections())
        .map(section -> section.ids().byteSize())
        .isNotEmpty()
        .allMatch(bytes -> bytes < 3 << 20);
  }

  @Test
  void aBucketFarLargerThanEstimatedLosesNoBlock() {
    String text = "The quick brown fox jumps over the lazy dog. ".repeat(40);
    Snapshot snapshot =
        store(
            2000,
            row -> IntStream.range(0, 15).mapToObj(key -> row / 2 + "-" + key).toList(),
            row -> one("b" + row / 4),
            row -> one(text + row % 3));
    Run run = run(snapshot, 1, 64 << 20, UnaryOperator.identity());
    assertThat(run.pairs()).isEqualTo(500 * 6L);
  }

  @Test
  void theMatrixCountsEachBigBlockInEachPart() {
    Snapshot snapshot =
        store(
            100_000,
            row -> one(row % 4 == 0 ? "spread" : "k" + row),
            row -> row < 9000 ? one("first") : List.of());
    PreviewFlow.Result preview = preview(snapshot, 4);
    List<PreviewFlow.Row> rows = PreviewFlow.Matrix.read(files, preview.matrix()).rows();
    assertThat(rows).map(row -> Arrays.stream(row.records()).sum()).containsExactly(25_000, 9000);
    assertThat(rows.getFirst().parts()).hasSizeGreaterThan(2);
    assertThat(rows.getLast().parts()).hasSize(1);
    assertThat(preview.findings().rules())
        .containsExactly(new AnalysisReport.Rule(1, 100_000), new AnalysisReport.Rule(2, 9000));
  }

  @Test
  void recordsWithAHundredThousandKeysTakeTheirOwnPath() {
    List<String> many = IntStream.range(0, 100_000).mapToObj(key -> "isbn" + key).toList();
    Snapshot snapshot =
        store(
            2003,
            row -> one("k" + row / 2),
            row -> row >= 2000 ? many : row % 2 == 0 ? one("isbn" + row) : List.of(),
            row -> row >= 2000 ? many : one("text"));
    Run run = run(snapshot, 3, 64 << 20, UnaryOperator.identity());
    assertThat(run.pairs()).isEqualTo(1000 + 3 + 3 * 1000);
    assertThat(run.stages).doesNotContain("keys-2");
  }

  @Test
  void manyCopiesOfAWideRecordMeetOnce() {
    List<String> many = IntStream.range(0, 1001).mapToObj(key -> "isbn" + key).toList();
    Run run = run(store(100, _ -> List.of(), _ -> many), 3, 64 << 20, UnaryOperator.identity());
    assertThat(run.pairs()).isEqualTo(BlockTotals.pairsOf(100));
    assertThat(run.result.findings().bytesToMove()).isLessThan(100 * 1001 * 60);
  }

  @Test
  void wideRecordsThatShareMostKeysDoNotCarryThemAll() {
    Random random = new Random(1);
    Snapshot snapshot =
        store(
            100,
            _ -> List.of(),
            _ ->
                IntStream.range(0, 2000)
                    .filter(_ -> random.nextInt(10) > 0)
                    .mapToObj(key -> "isbn" + key)
                    .toList());
    Run run = run(snapshot, 3, 64 << 20, UnaryOperator.identity());
    assertThat(run.pairs()).isEqualTo(BlockTotals.pairsOf(100));
    assertThat(run.result.findings().bytesToMove()).isLessThan(100 * 2000 * 100);
  }

  /** Keys whose texts were not kept must travel in the same form as in other records. */
  @Test
  void aRecordWithMoreKeysThanTextsMeetsEachPartnerOnce() {
    int count = 2 * Keys.MOST_TEXTS;
    List<String> many = IntStream.range(0, count).mapToObj(SkewTest::shortOrLongKey).toList();
    Snapshot snapshot =
        store(
            201,
            _ -> List.of(),
            row ->
                row == 200
                    ? many
                    : List.of(many.get(row * 601), many.get(count - 1 - row * 2), "own" + row));
    assertThat(run(snapshot, 3, 64 << 20, UnaryOperator.identity()).pairs()).isEqualTo(200);
  }

  private static String shortOrLongKey(int number) {
    return "k".repeat(1 + number % 3 * 40) + number;
  }

  private static boolean holds(Column ids, String id) {
    return IntStream.range(0, ids.rows()).mapToObj(ids::text).anyMatch(id::equals);
  }

  private static List<String> one(String value) {
    return List.of(value);
  }

  private Snapshot store(int rows, IntFunction<List<String>> a, IntFunction<List<String>> b) {
    return store(rows, a, b, row -> one("text" + row % 7));
  }

  private Snapshot store(
      int rows,
      IntFunction<List<String>> a,
      IntFunction<List<String>> b,
      IntFunction<List<String>> text) {
    try (BatchWriter writer = new BatchWriter(files, scratch, 1)) {
      for (int first = 0; first < rows; first += 4096) {
        int[] range = IntStream.range(first, Math.min(rows, first + 4096)).toArray();
        Function<IntFunction<List<String>>, Column> column =
            values -> Column.of(Arrays.stream(range).mapToObj(values).toList());
        writer.accept(
            new RecordChunk(
                column.apply(row -> one("r" + row)),
                Map.of("a", column.apply(a), "b", column.apply(b), "text", column.apply(text)),
                new BitSet()));
      }
      return new Snapshot(List.of(writer.finish(null, false)));
    }
  }

  private PreviewFlow.Result preview(Snapshot snapshot, int workers) {
    Flow flow = new PreviewFlow(JOB, JobFile.parse(JOB), snapshot);
    return (PreviewFlow.Result) new LocalFlows(workers, files).run(flow).commit().result();
  }

  private Run run(Snapshot snapshot, int workers, long memory, UnaryOperator<List<Key>> sampled) {
    List<String> stages = new ArrayList<>();
    Flow job = new MatchFlow(JOB, JobFile.parse(JOB), snapshot, sampled);
    LocalFlows.Finished finished =
        new LocalFlows(workers, memory, files).run(flow -> job.run(noting(stages, flow)));
    return new Run((MatchResult) finished.commit().result(), finished.comparisons(), stages);
  }

  private FlowContext noting(List<String> stages, FlowContext flow) {
    return (FlowContext)
        Proxy.newProxyInstance(
            FlowContext.class.getClassLoader(),
            new Class<?>[] {FlowContext.class},
            (_, method, arguments) -> {
              if (method.getName().startsWith("submit")) {
                stages.add((String) arguments[0]);
                for (Object task : (List<?>) arguments[2]) {
                  if (((Task<?>) task).work() instanceof GatherWork work) {
                    gathered.addAll(work.pieces());
                  }
                }
              }
              if (method.getName().equals("speeds")) {
                return speeds;
              }
              if (method.getName().equals("workers")) {
                List<FlowContext.Worker> all = new ArrayList<>(flow.workers());
                FlowContext.Worker first = all.getFirst();
                all.set(
                    0,
                    new FlowContext.Worker(
                        first.id(), first.name(), threadsOfFirst, first.memory()));
                return all;
              }
              if (method.getName().equals("counted")) {
                countedLater += Arrays.stream((long[]) arguments[1]).sum();
              }
              return method.invoke(flow, arguments);
            });
  }
}
