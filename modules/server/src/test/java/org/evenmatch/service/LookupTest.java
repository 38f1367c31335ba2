package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.dataset.index.CraftedIds.colliding;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.evenmatch.base.Packed;
import org.evenmatch.base.ValueCache;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.entity.EntityFlow;
import org.evenmatch.entity.explain.EntityExplainer;
import org.evenmatch.entity.explain.EntityExplanation.Match;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.match.MatchFlow;
import org.evenmatch.match.MatchResult;
import org.evenmatch.match.PreviewFlow;
import org.evenmatch.match.RandomCatalog;
import org.evenmatch.match.StoredResult;
import org.evenmatch.record.Column;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.OlderManifests;
import org.evenmatch.result.PairBatch;
import org.evenmatch.result.PairScans;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.score.Outcomes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LookupTest {
  private final MemoryFiles files = new MemoryFiles();
  private final FileWork.Runner runner = FileWork.Runner.here(files);
  private final List<Batch> batches = new ArrayList<>();
  private final LeaderOfBatches leader = new LeaderOfBatches(batches);
  private final JobSnapshot records = new JobSnapshot(leader, "job");

  @TempDir private Path scratch;

  static IntStream seeds() {
    return IntStream.range(0, 16);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void thePairsOfSomeRecordsEqualBruteForce(int seed) {
    RandomCatalog catalog = new RandomCatalog(seed, seed % 2 == 0 ? 300 : 1200);
    Snapshot snapshot = catalog.store(files, scratch);
    batches.addAll(snapshot.batches());
    Manifest manifest = run(catalog.job(), snapshot, 1 + seed % 5);
    List<String> all = catalog.bruteForce();
    List<String> ids = new ArrayList<>(catalog.ids());
    for (int count : new int[] {1, 5, 60}) {
      Collections.shuffle(ids, new Random(seed + count));
      List<String> some = ids.subList(0, Math.min(count, ids.size()));
      double minScore = seed % 3 == 0 ? 1 : Double.NEGATIVE_INFINITY;

      assertThat(pairs(catalog.job(), manifest, some, minScore))
          .isEqualTo(
              all.stream()
                  .filter(pair -> Arrays.stream(pair.split(" ", 3), 0, 2).anyMatch(some::contains))
                  .filter(pair -> Double.parseDouble(pair.split(" ", 3)[2]) >= minScore)
                  .toList());
    }
  }

  @Test
  void aLookupGoesOnWhereAFullAnswerEnded() {
    String job = "{dataset: d, blocking: [[v]], compare: []}";
    List<Row> rows =
        IntStream.range(0, 30_000).mapToObj(i -> new Row("r" + i, "k" + i / 40)).toList();
    batches.add(TestSnapshots.batch(files, scratch, null, false, rows, 10_000));
    Manifest manifest = run(job, new Snapshot(batches), 1);
    List<String> ids =
        IntStream.range(0, 30_000).filter(i -> i % 40 > 1).mapToObj(i -> "r" + i).toList();

    List<String> pairs = pairs(job, manifest, ids, Double.NEGATIVE_INFINITY);
    assertThat(pairs.stream().distinct().count()).isEqualTo(750 * 779).isEqualTo(pairs.size());
    assertThat(pairs(job, manifest, List.of("r7"), Double.NEGATIVE_INFINITY)).hasSize(39);
  }

  @Test
  void anOlderResultIsReadAsItWasStoredAlthoughItsNormalizersHaveChanged() {
    add(null, false, new Row("a", "19810309"), new Row("b", "19810309"), new Row("c", "1981"));
    String job =
        "{dataset: d, fields: {k: {from: v, normalize: [%s]}}, blocking: [[k]], compare: [{field: k, levels: [{exact: true, weight: 2}]}]}";
    Manifest made = run(job.formatted("fold"), new Snapshot(batches), 3);
    String yaml = job.formatted("year");
    JobSpec spec = JobFile.parse(yaml);
    Manifest stored = OlderManifests.of(1, made, yaml);
    CommittedJob old =
        new CommittedJob(
            "job",
            new StoredResult(yaml, spec, new Outcomes(spec.model()), null, stored, null, 0),
            records);
    RecordWindow keyed = new RecordWindow(old, runner, List.of("a", "b", "c"));

    assertThat(
            StoredPairs.outcome(old, runner, keyed.get(0), keyed.get(1)).stream()
                .mapToDouble(old.outcomes()::score))
        .containsExactly(2.0);
    assertThat(StoredPairs.outcome(old, runner, keyed.get(0), keyed.get(2))).isEmpty();
    assertThat(explain(old, keyed.get(0), keyed.get(2)).sharedKeys()).isEmpty();
  }

  @Test
  void anOlderResultIsNotExplainedByValuesThatContradictIt() {
    add(null, false, new Row("a", "1981-03-09"), new Row("b", "1981"));
    String job =
        "{dataset: d, fields: {k: {from: v, normalize: [%s]}, start: {from: v, normalize: [{prefix: 2}]}}, blocking: [[start]], compare: [{field: k, levels: [{exact: true, weight: 2}]}]}";
    Manifest made = run(job.formatted("fold"), new Snapshot(batches), 1);
    CommittedJob old =
        committed(job.formatted("year"), OlderManifests.of(1, made, job.formatted("year")));
    RecordWindow keyed = new RecordWindow(old, runner, List.of("a", "b"));

    assertThat(explain(old, keyed.get(0), keyed.get(1)).fields())
        .containsExactly(
            new Explanation.Field("k", List.of("1981-03-09"), List.of("1981"), true, "else", 0));
  }

  @Test
  void theEntitiesOfAnOlderResultFollowItsStoredScores() {
    add(
        null,
        false,
        new Row("a", "19 Copies"),
        new Row("b", "19 copies"),
        new Row("c", "19 COPIES"));
    String job =
        "{dataset: d, fields: {k: {from: v, normalize: [%s]}, start: {from: v, normalize: [{prefix: 2}]}}, blocking: [[start]], entities: {apart_below: 0}, compare: [{field: k, levels: [{exact: true, weight: 2}], else: -2}]}";
    Snapshot snapshot = new Snapshot(batches);
    Manifest made = run(job.formatted("fold"), snapshot, 1);
    Manifest stored = OlderManifests.of(2, made, job.formatted("{min_length: 1}"));

    Object directory =
        new LocalFlows(1, files)
            .run(new EntityFlow(snapshot, stored, job.formatted("{min_length: 1}"), 1))
            .commit()
            .result();

    assertThat(
            EntitySet.read(files, (FileRef) directory)
                .entityOf(files, "b", 3)
                .orElseThrow()
                .members())
        .containsExactly("a", "b", "c");
  }

  @Test
  void theLowScoreThatExplainsAnOlderResultIsItsStoredOne() {
    add(
        null,
        false,
        new Row("a", "1981"),
        new Row("b", "1982"),
        new Row("c", "1981-03-09"),
        new Row("d", "1983"));
    String job =
        "{dataset: d, fields: {k: {from: v, normalize: [year]}}, blocking: [[k]], compare: [{field: k, levels: [{exact: true, weight: 2}], else: -2}]}";
    CommittedJob old =
        committed(
            job, Manifest.read(files, OlderManifests.saveEmpty(2, files), JobFile.parse(job)));
    BiConsumer<List<String>, EntityExplainer.PairVisitor> stored =
        (_, pairs) -> {
          pairs.accept("a", "b", 2);
          pairs.accept("a", "c", -2);
        };

    assertThat(
            new LowScoreSearch(old, runner, List.of("a"), List.of("b", "c", "d"), stored)
                .firstBelow(0))
        .contains(new Match("a", "c", -2));
    assertThat(
            new LowScoreSearch(old, runner, List.of("b", "d"), List.of("a"), stored).firstBelow(0))
        .contains(new Match("d", "a", -2));
  }

  @Test
  void aPlanListsABlockWhoseKeyTodaysNormalizersDoNotMake() {
    add(null, false, new Row("a", "born 1981"), new Row("b", "born 1981"));
    Snapshot snapshot = new Snapshot(batches);
    String then = "{dataset: d, blocking: [[v]]}";
    String today = "{dataset: d, fields: {k: {from: v, normalize: [year]}}, blocking: [[k]]}";
    PreviewFlow flow = new PreviewFlow(then, JobFile.parse(then), snapshot);
    var found = (PreviewFlow.Result) new LocalFlows(1, files).run(flow).commit().result();

    assertThat(
            Preview.of(found.findings(), null, JobFile.parse(today), runner, snapshot)
                .largestBlocks())
        .map(block -> List.of(block.records(), block.key()))
        .containsExactly(List.of(2, new KeyValues(0, List.of(), List.of())));
  }

  @Test
  void anIdInManyPairsIsDecodedOnce() {
    Column ids = Column.of(List.of(List.of("a"), List.of("b"), List.of("c")));
    List<String> lefts = new ArrayList<>();
    Results.visit(
        new PairBatch(ids, new int[] {0, 0}, new int[] {1, 2}, new double[2]),
        (left, _, _) -> lefts.add(left));

    assertThat(lefts).containsExactly("a", "a");
    assertThat(lefts.getLast()).isSameAs(lefts.getFirst());
  }

  @Test
  void withoutComparisonsEveryPairScoresThePrior() {
    add(null, false, new Row("a", "1"), new Row("b", "2"));
    String job = "{dataset: d, blocking: [[v]], prior: -1}";
    LowScoreSearch search =
        new LowScoreSearch(
            committed(job, run(job, new Snapshot(batches), 1)),
            runner,
            List.of("a"),
            List.of("b"),
            null);

    assertThat(search.firstBelow(0)).contains(new Match("a", "b", -1));
    assertThat(search.firstBelow(-1)).isEmpty();
  }

  @Test
  void aPreviewSpellsLongKeysInPart() {
    String job = "{dataset: d, blocking: [[v]]}";
    List<Row> rows =
        IntStream.range(0, 8)
            .mapToObj(i -> new Row("r" + i, i / 2 + "\uD83D\uDE00".repeat(i < 2 ? 1 : 900_000)))
            .toList();
    batches.add(TestSnapshots.batch(files, scratch, null, false, rows, 1));
    Snapshot snapshot = new Snapshot(batches);
    JobSpec spec = JobFile.parse(job);
    Object found =
        new LocalFlows(1, files).run(new PreviewFlow(job, spec, snapshot)).commit().result();

    assertThat(
            Preview.of(((PreviewFlow.Result) found).findings(), null, spec, runner, snapshot)
                .largestBlocks())
        .map(block -> block.key().values().getFirst())
        .map(key -> key.codePointCount(0, key.length()) + " " + key.endsWith("\uD83D\uDE00…"))
        .containsExactlyInAnyOrder("2 false", "262145 true", "262145 true", "262145 true");
  }

  @Test
  void idsWithOneHashAreTwoRecords() {
    add(null, false, new Row(colliding(0, 0), "a"), new Row(colliding(0, 1), "b"));
    assertThat(TestSnapshots.read(files, new Snapshot(batches), 1)).hasSize(2);
  }

  @Test
  void keysWithOneHashAreTwoBlocks() {
    // A key's bytes start with its rule and its length.
    add(null, false, new Row("a", colliding(3, 0)), new Row("b", colliding(3, 1)));
    assertThat(run("{dataset: d, blocking: [[v]]}", new Snapshot(batches), 1).parts()).isEmpty();
  }

  @Test
  void anOlderResultKeepsTheHashOfItsKeys() {
    add(null, false, new Row("a", colliding(3, 0)), new Row("b", colliding(3, 1)));
    String job = "{dataset: d, blocking: [[v]]}";

    MatchResult result =
        new MatchResult(OlderManifests.saveEmpty(4, files), 0, 0, null, null, null, null);
    CommittedJob old = new CommittedJob("job", StoredResult.open(files, job, result), records);
    RecordWindow keyed = new RecordWindow(old, runner, List.of("a", "b"));

    assertThat(old.reproducible()).isTrue();
    assertThat(keyed.get(0).sharesKey(keyed.get(1))).isTrue();
  }

  @Test
  void longRecordsAreFetchedAFewAtATime() {
    String job =
        "{dataset: d, blocking: [[id]], compare: [{field: v, levels: [{exact: true, weight: 1}]}]}";
    List<Row> rows =
        IntStream.range(0, 40).mapToObj(i -> new Row("r" + i, i + "x".repeat(1 << 20))).toList();
    batches.add(TestSnapshots.batch(files, scratch, null, false, rows, 3));
    List<String> ids = new ArrayList<>(rows.stream().map(Row::id).toList());
    ids.add("none");
    AtomicLong fetched = new AtomicLong();
    FileWork.Runner counting = counting(fetched);
    RecordWindow window = new RecordWindow(committed(job, null), counting, ids);

    for (int position : new int[] {0, 1, 2, 3, 4, 5, 6, 7, 8, 39, 20, 0}) {
      assertThat(window.get(position).prepared().field("v").text(0)).startsWith(position + "x");
      assertThat(fetched.getAndSet(0)).isLessThan(25 << 20);
    }
    assertThat(window.get(40)).isNull();

    fetched.set(0);
    new RecordWindow(committed("{dataset: d, blocking: [[id]]}", null), counting, ids).get(0);
    assertThat(fetched.get()).as("without the field that the job ignores").isLessThan(1 << 20);
  }

  @Test
  void theFirstLowScoreAmongLongRecordsIsFoundInFewPasses() {
    String job =
        "{dataset: d, blocking: [[id]], fields: {k: {from: v, normalize: [{prefix: 1}]}}, compare: [{field: v, levels: [{exact: true, weight: -1}], else: 1}, {field: k, levels: [{exact: true, weight: 1}]}]}";
    // Equal texts score lowest. The first such pair is not the first that a block meets.
    Map<Integer, Integer> copies = Map.of(70, 58, 110, 57, 115, 57);
    List<Row> rows =
        IntStream.range(0, 120)
            .mapToObj(i -> new Row("r" + i, "x".repeat(1 << 17) + copies.getOrDefault(i, i)))
            .toList();
    batches.add(TestSnapshots.batch(files, scratch, null, false, rows, 3));
    List<String> ids = rows.stream().map(Row::id).toList();
    AtomicLong fetched = new AtomicLong();
    LowScoreSearch search =
        new LowScoreSearch(
            committed(job, run(job, new Snapshot(batches), 1)),
            counting(fetched),
            ids.subList(0, 60),
            ids.subList(60, 120),
            null);

    assertThat(search.firstBelow(1)).contains(new Match("r57", "r110", 0));
    assertThat(fetched.get()).as("a pass for each left record takes 450 MiB").isLessThan(150 << 20);
    assertThat(search.firstBelow(0)).isEmpty();
  }

  @Test
  void longTextsAreScoredAsByTheReferenceWhichAnInterruptEnds() {
    String job =
        "{dataset: d, blocking: [[id]], compare: [{field: v, levels: [{levenshtein: 1, weight: 2}, {jaro_winkler: 0.9, weight: 1}]}]}";
    String text = "abc".repeat(1500);
    add(null, false, new Row("a", text), new Row("b", text + "d"), new Row("c", text + "def"));
    RecordWindow window = new RecordWindow(committed(job, null), runner, List.of("a", "b", "c"));
    KeyedRecord a = window.get(0);

    assertThat(a.outcome(window.get(1))).isEqualTo(a.referenceOutcome(window.get(1))).isZero();
    assertThat(a.outcome(window.get(2))).isEqualTo(a.referenceOutcome(window.get(2))).isOne();
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(() -> a.referenceOutcome(a)).hasMessage("interrupted");
    } finally {
      Thread.interrupted();
    }
  }

  @Test
  void aFewIdsNeedOnlyTheirOwnBatches() {
    for (int source = 0; source < 100; source++) {
      add("s" + source, false, new Row("s" + source + ":1", "old"));
    }
    add(null, false, new Row("t:1", "old"));
    add("s1", false, new Row("s1:1", "new"));
    add("s2", false, new Row("s2:1", null));
    add("t", true, new Row("t:2", "new"));

    assertThat(values("s0:1", "s1:1", "s2:1", "t:1", "t:2", "u:1"))
        .isEqualTo(Map.of("s0:1", "old", "s1:1", "new", "t:2", "new"));
    assertThat(leader.batchesSent).containsExactlyInAnyOrder(1, 2, 2, 2, 1, 0);
  }

  @Test
  void batchesThatAllOverlapAreNotFetchedForEveryLookup() {
    for (int batch = 0; batch <= JobSnapshot.FEW_BATCHES; batch++) {
      List<Row> rows =
          new ArrayList<>(List.of(new Row("a" + batch, "first"), new Row("z" + batch, "last")));
      // So that their hashes overlap too.
      IntStream.range(0, 100).forEach(at -> rows.add(new Row("m" + at, "between")));
      add(null, false, rows.toArray(Row[]::new));
    }

    for (int batch = 0; batch < 5; batch++) {
      assertThat(values("z" + batch)).isEqualTo(Map.of("z" + batch, "last"));
    }
    assertThat(leader.batchesSent).hasSize(2);

    add(null, false, new Row("z0", "as if moved"));
    leader.compactions++;
    assertThat(values("z0")).isEqualTo(Map.of("z0", "as if moved"));
  }

  @Test
  void smallBatchesWhoseHashesExcludeAnIdAreNotSent() {
    for (int batch = 0; batch < 100; batch++) {
      add("s", false, new Row("s:a" + batch, "first"), new Row("s:z" + batch, "last"));
    }

    assertThat(values("s:z0")).isEqualTo(Map.of("s:z0", "last"));
    assertThat(leader.batchesSent).singleElement().matches(count -> count < 70);
  }

  private FileWork.Runner counting(AtomicLong fetched) {
    return new FileWork.Runner() {
      @Override
      public <A extends Packed> A run(FileWork<A> work) {
        ResultCalls.Reply reply =
            ResultCalls.Reply.to(
                Wire.decode(Wire.encode(work), FileWork.class), files, ValueCache.NONE);
        fetched.addAndGet(reply.answer().length);
        return reply.open(work);
      }
    };
  }

  private void add(String source, boolean replaces, Row... rows) {
    batches.add(TestSnapshots.batch(files, scratch, source, replaces, List.of(rows), 10));
  }

  private Map<String, String> values(String... ids) {
    Map<String, String> values = new TreeMap<>();
    records.visit(
        runner,
        List.of(ids),
        Set.of("v"),
        row -> values.put(row.ids().text(0), row.field("v").text(0)) == null);
    assertThat(values.keySet())
        .isEqualTo(RecordLookup.find(runner, new Snapshot(batches), List.of(ids)).keySet());
    return values;
  }

  private Manifest run(String job, Snapshot snapshot, int workers) {
    Object result =
        new LocalFlows(workers, files).run(new MatchFlow(job, snapshot)).commit().result();
    return Manifest.read(files, ((MatchResult) result).manifest(), JobFile.parse(job));
  }

  private List<String> pairs(String job, Manifest manifest, List<String> ids, double minScore) {
    JobSpec spec = JobFile.parse(job);
    Outcomes outcomes = new Outcomes(spec.model());
    List<String> pairs = new ArrayList<>();
    StoredPairs.read(
        committed(job, manifest),
        runner,
        ids,
        minScore,
        (scans, found) ->
            PairScans.read(
                scans,
                2,
                scan -> {
                  ScanWork work = new ScanWork(job, scan);
                  return ResultCalls.Reply.to(work, files, ValueCache.NONE).open(work);
                },
                outcomes,
                found),
        batch -> RandomCatalog.describe(batch, pairs));
    Collections.sort(pairs);
    return pairs;
  }

  private Explanation explain(CommittedJob job, KeyedRecord left, KeyedRecord right) {
    return Explanation.of(job, left, right, StoredPairs.outcome(job, runner, left, right));
  }

  private CommittedJob committed(String job, Manifest manifest) {
    JobSpec spec = JobFile.parse(job);
    return new CommittedJob(
        "job",
        new StoredResult(job, spec, new Outcomes(spec.model()), null, manifest, null, 0),
        records);
  }
}
