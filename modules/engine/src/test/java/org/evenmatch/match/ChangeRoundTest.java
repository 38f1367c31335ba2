package org.evenmatch.match;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.EntryFormat;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.KeyLayout;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.diff.SnapshotDiff;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.Manifests;
import org.evenmatch.result.Mask;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.PairScan;
import org.evenmatch.result.RecordIndex;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.RandomLists;
import org.evenmatch.score.ReferenceScorer;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Nights of changes, each scored by a change round that builds on the night before. */
class ChangeRoundTest {
  private static final int SEEDS = Integer.getInteger("rounds.seeds", 24);
  private static final int NIGHTS = 5;
  private static final List<String> FIELDS = List.of("work", "tags", "title", "note", "parts");

  private final MemoryFiles files = new MemoryFiles();
  @TempDir Path scratch;

  static IntStream seeds() {
    return IntStream.range(0, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachNightEqualsBruteForce(int seed) {
    Shape shape = Shape.values()[seed % Shape.values().length];
    Random random = new Random(new SplittableRandom(seed).nextLong());
    Nights nights = new Nights(shape, random, new int[] {12, 100, 300}[random.nextInt(3)]);
    LocalFlows flows =
        new LocalFlows(
            new int[] {1, 2, 5, 9}[random.nextInt(4)],
            random.nextInt(4) == 0 ? 3000 : 64 << 20,
            files);
    int missed = random.nextInt(4);
    nights.first(
        flows, keys -> keys.stream().filter(key -> Math.floorMod(key.low(), 2) < missed).toList());
    for (int night = 0; night < NIGHTS; night++) {
      Map<String, Version> before = nights.live;
      switch (random.nextInt(7)) {
        case 0 -> nights.undo();
        case 1 -> nights.dump();
        case 2 -> nights.growBlock(nights.size / 2);
        default -> nights.change(1 + random.nextInt(random.nextBoolean() ? 4 : nights.size / 4));
      }
      MatchPass pass = nights.next(flows);
      Reference came = nights.pairsOfOwnVersions(nights.live, before);
      assertThat(nights.read(pass.manifest().sources()).equals(came.pairs))
          .as("the layer")
          .isTrue();
      Reference went = nights.pairsOfOwnVersions(before, nights.live);
      assertThat(pass.gone().byScore()).isEqualTo(went.scores.byScore());
      assertThat(nights.comparisons.getSum()).isEqualTo(came.pairs.size() + went.pairs.size());
      nights.checkIndex();
    }
    AnalysisReport found = nights.last.findings();
    nights.first(flows, keys -> keys);
    assertThat(found)
        .usingRecursiveComparison()
        .comparingOnlyFields("records", "pairs", "fields", "rules", "keyless")
        .isEqualTo(nights.last.findings());
  }

  /** Few is one version in 200, and a change makes up to two. */
  @ParameterizedTest
  @CsvSource({"LARGE, 2", "WIDE_AND_LARGE, 2", "LARGE, 3", "WIDE_AND_LARGE, 3", "LARGE, 60"})
  void thePartnersOfFewChangesTravelWhole(Shape shape, int changes) {
    Nights nights = new Nights(shape, new Random(changes), changes == 3 ? 1800 : 1500);
    LocalFlows flows = new LocalFlows(3, files);
    nights.first(flows, keys -> keys);

    for (int night = 0; night < 3; night++) {
      Map<String, Version> before = nights.live;
      nights.change(changes);
      MatchPass pass = nights.next(flows);

      assertThat(nights.read(pass.manifest().sources()))
          .isEqualTo(nights.pairsOfOwnVersions(nights.live, before).pairs);
      assertThat(pass.gone().byScore())
          .isEqualTo(nights.pairsOfOwnVersions(before, nights.live).scores.byScore());
      assertThat(nights.layout.keysFirst()).isEqualTo(changes > 3);
    }
  }

  @Test
  void aBlockThatGrowsIntoAGiantIsSplitEvenly() {
    Nights nights = new Nights(Shape.PLAIN, new Random(1), 300);
    LocalFlows flows = new LocalFlows(8, files);
    nights.first(flows, keys -> keys);
    int bigKeys = nights.last.analysis().big().size();
    nights.growBlock(1500);
    assertThat(nights.next(flows).analysis().big().size()).isGreaterThan(bigKeys);
    assertThat(nights.balance()).isLessThan(1.25);
  }

  @ParameterizedTest
  @CsvSource({"5, 6", "5, 200", "40, 30", "40, 200", "100, 100", "300, 100"})
  void workersGetEqualShares(int workers, int changes) {
    Nights nights = new Nights(Shape.PLAIN, new Random(workers + changes), 6000);
    LocalFlows flows = new LocalFlows(workers, files);
    nights.first(flows, keys -> keys);
    nights.change(changes);
    nights.next(flows);
    assertThat(nights.balance()).isLessThan(1.25);
  }

  @Test
  void theUnchangedMembersOfAGiantDoNotTravel() {
    Nights nights = new Nights(Shape.PLAIN, new Random(2), 10);
    nights.growBlock(3000);
    LocalFlows flows = new LocalFlows(2, files);
    nights.first(flows, keys -> keys.subList(0, 1));
    List<FileRef> segments =
        nights.snapshot().batches().getLast().segments().stream().map(Segment::file).toList();
    nights.growBlock(5);
    segments.forEach(segment -> files.lose(segment.name()));
    assertThat(nights.next(flows).findings().pairs()).isGreaterThanOrEqualTo(3005L * 3004 / 2);
  }

  @Test
  void findsRowsThatWereDeadWhenTheirSegmentGotItsHashes() {
    Nights nights = new Nights(Shape.PLAIN, new Random(4), 100);
    LocalFlows flows = new LocalFlows(2, files);
    nights.change(60);
    nights.first(flows, _ -> List.of());
    nights.undo();
    nights.next(flows);
    Map<String, Version> before = nights.live;
    nights.change(20);
    assertThat(nights.read(nights.next(flows).manifest().sources()))
        .isEqualTo(nights.pairsOfOwnVersions(nights.live, before).pairs);
  }

  @Test
  void aLayerNamesOnlyItsOwnRankLists() {
    Nights nights = new Nights(Shape.PLAIN, new Random(2), 10);
    nights.growBlock(1000);
    LocalFlows flows = new LocalFlows(2, files);
    nights.first(flows, keys -> keys.subList(0, 1));

    for (int night = 0; night < NIGHTS; night++) {
      nights.growBlock(3);
      nights.load(Map.of("g" + night, Optional.empty()));
      nights.next(flows);
      nights.checkIndex();
    }

    assertThat(nights.stacked.layers())
        .hasSize(1 + NIGHTS)
        .flatMap(Manifest.Index::splits)
        .flatMap(Manifest.Split::runs)
        .map(Manifest.Run::ranks)
        .doesNotHaveDuplicates();
  }

  @Test
  void namesANewBatchWithoutKeys() {
    Nights nights = new Nights(Shape.PLAIN, new Random(3), 50);
    LocalFlows flows = new LocalFlows(2, files);
    nights.first(flows, keys -> keys);
    nights.load(Map.of("new", Optional.of(new Version(Map.of()))));
    assertThat(nights.next(flows).findings().keyless().names()).containsExactly("batch 2 of 2");
  }

  /** What the records are like. */
  enum Shape {
    PLAIN(4, false, 0),
    WIDE(400, false, 0),
    LARGE(9, true, 0),
    WIDE_AND_LARGE(300, true, 0),
    SOME_DOZEN_KEYS(60, false, 0),
    FACTORED(4, false, 9),
    PACKED(4, false, 9);

    final int mostTags;
    final boolean longNotes;
    final int moreComparisons;

    Shape(int mostTags, boolean longNotes, int moreComparisons) {
      this.mostTags = mostTags;
      this.longNotes = longNotes;
      this.moreComparisons = moreComparisons;
    }
  }

  private record Version(Map<String, List<String>> fields) {
    List<String> get(String field) {
      // The numbered fields are derived copies.
      return fields.getOrDefault(field.startsWith("title") ? "title" : field, List.of());
    }

    Stream<String> keys() {
      return Stream.concat(get("work").stream(), get("tags").stream());
    }
  }

  private record Reference(List<String> pairs, Histogram scores) {}

  /** A data set, its live records, and the latest job on it. */
  private final class Nights {
    private final Shape shape;
    private final Random random;
    private final int size;
    private final String yaml;
    private final JobSpec job;
    private final List<Batch> batches = new ArrayList<>();
    private final List<Map<String, Version>> earlier = new ArrayList<>();
    private Map<String, Version> live = Map.of();
    private Snapshot seen;
    private MatchPass last;
    private Manifest stacked;
    private KeyLayout layout;
    private LongSummaryStatistics comparisons;
    private int added;

    Nights(Shape shape, Random random, int size) {
      this.shape = shape;
      this.random = random;
      this.size = size;
      yaml =
          """
          dataset: d
          blocking: [[work], [tags]]
          compare:
            - {field: work, levels: [{exact: true, weight: 3}]}
            - {field: tags, levels: [{exact: true, weight: 2.5}], else: -1}
            - {field: note, levels: [{exact: true, weight: 1}]}
            - {field: title, levels: [{exact: true, weight: 9}, {jaro_winkler: 0.8, weight: 4}]}
          """
              + IntStream.range(0, shape.moreComparisons)
                  .mapToObj(
                      "  - {field: title%d, levels: [{levenshtein: 1, weight: 0.5}]}\n"::formatted)
                  .collect(Collectors.joining())
              + (shape == Shape.PACKED
                  ? "  - {field: parts, levels: [{token_overlap: 1, weight: 0.3}]}\n"
                  : "")
              + IntStream.range(0, shape.moreComparisons)
                  .mapToObj("title%d: {from: title}"::formatted)
                  .collect(Collectors.joining(", ", "fields: {", "}"));
      job = JobFile.parse(yaml);
      change(2 * size);
    }

    /** Adds, replaces or deletes so many records. */
    void change(int count) {
      Map<String, Optional<Version>> rows = new TreeMap<>();
      for (int row = 0; row < count; row++) {
        rows.put(
            "r" + random.nextInt(size),
            random.nextInt(6) == 0 ? Optional.empty() : Optional.of(version("w" + skewed(size))));
      }
      load(rows);
    }

    /** Adds records with one key, and with a second that only some of them have. */
    void growBlock(int count) {
      Map<String, Optional<Version>> rows = new TreeMap<>();
      for (int row = 0; row < count; row++) {
        Version version = version("giant");
        version.fields.put("work", List.of("giant"));
        version.fields.put("tags", List.of("inner" + row % 40));
        rows.put("g" + added++, Optional.of(version));
      }
      load(rows);
    }

    /** Stores all records again, and changes one. */
    void dump() {
      Map<String, Optional<Version>> rows = new TreeMap<>();
      live.forEach((id, version) -> rows.put(id, Optional.of(version)));
      rows.put("r0", Optional.of(version("w0")));
      load(rows);
    }

    void undo() {
      if (batches.size() > 1) {
        batches.removeLast();
        live = earlier.removeLast();
      }
    }

    void load(Map<String, Optional<Version>> rows) {
      earlier.add(live);
      live = new TreeMap<>(live);
      List<String> ids = List.copyOf(rows.keySet());
      BitSet deletions = new BitSet();
      for (int row = 0; row < ids.size(); row++) {
        deletions.set(
            row, live.compute(ids.get(row), (id, _) -> rows.get(id).orElse(null)) == null);
      }
      List<Version> versions =
          rows.values().stream().map(row -> row.orElse(new Version(Map.of()))).toList();
      try (BatchWriter writer = new BatchWriter(files, scratch, 1)) {
        writer.accept(chunk(ids, versions, deletions));
        batches.add(writer.finish(null, false));
      }
    }

    private static RecordChunk chunk(List<String> ids, List<Version> versions, BitSet deletions) {
      Map<String, Column> columns = new LinkedHashMap<>();
      FIELDS.forEach(field -> columns.put(field, column(versions, field)));
      return new RecordChunk(Column.of(ids.stream().map(List::of).toList()), columns, deletions);
    }

    Snapshot snapshot() {
      return new Snapshot(List.copyOf(batches));
    }

    void first(LocalFlows flows, UnaryOperator<List<Key>> sampled) {
      run(flows, flow -> MatchPass.full(flow, yaml, job, snapshot(), sampled));
      stacked = last.manifest();
    }

    MatchPass next(LocalFlows flows) {
      StoredAnalysis parent = StoredAnalysis.read(files, last.analysis().save(files)).orElseThrow();
      run(
          flows,
          flow -> {
            SnapshotDiff diff = SnapshotDiff.of(flow, "diff", seen, snapshot(), job.loadedFields());
            MatchPass pass =
                ChangeRound.of(yaml, job, parent, last.findings(), snapshot(), diff).run(flow);
            layout =
                flow.decide("change-layout", KeyLayout.class, () -> fail("the round decided it"));
            return pass;
          });
      stacked = Manifests.stack(stacked, Mask.NONE, last.manifest(), last.gone());
      return last;
    }

    /** The index must name each of the new layer's files for every record with a pair in it. */
    void checkIndex() {
      List<String> ids = List.copyOf(live.keySet());
      RecordIndex index = new RecordIndex(stacked);
      Preparer preparer = new Preparer(job.keysOnly());
      for (String id : ids) {
        RecordChunk row = chunk(List.of(id), List.of(live.get(id)), new BitSet());
        index.add(EntryFormat.idHash(row.ids(), 0), preparer.prepare(row));
      }
      Map<Integer, BitSet> found = index.find(FileWork.Runner.here(files));
      int parts = stacked.parts().size();
      for (int part = parts - last.manifest().parts().size(); part < parts; part++) {
        BitSet missed = new BitSet();
        read(List.of(stacked.source(part))).stream()
            .flatMap(pair -> Stream.of(pair.split(" ", -1)).limit(2))
            .forEach(id -> missed.set(Collections.binarySearch(ids, id)));
        missed.andNot(found.getOrDefault(part, new BitSet()));
        assertThat(missed.stream()).as("records that the index misses").isEmpty();
      }
    }

    double balance() {
      return comparisons.getMax() / comparisons.getAverage();
    }

    private void run(LocalFlows flows, Function<FlowContext, MatchPass> pass) {
      LocalFlows.Finished finished =
          flows.run(
              flow -> {
                last = pass.apply(flow);
                return new Flow.Commit("", List.of());
              });
      comparisons = finished.comparisons().values().stream().mapToLong(n -> n).summaryStatistics();
      seen = snapshot();
    }

    List<String> read(List<MaskedFile> parts) {
      Outcomes outcomes = new Outcomes(job.model());
      List<String> pairs = new ArrayList<>();
      for (MaskedFile part : parts) {
        PairScan scan = new PairScan(part, Double.NEGATIVE_INFINITY, null, 0, 0);
        while (scan != null) {
          PairScan.Answer answer = scan.run(files, () -> outcomes);
          answer.sections().forEach(found -> RandomCatalog.describe(found.decode(outcomes), pairs));
          scan = answer.next();
        }
      }
      Collections.sort(pairs);
      return pairs;
    }

    /** The pairs among some records that have a version which the other records lack. */
    Reference pairsOfOwnVersions(Map<String, Version> records, Map<String, Version> others) {
      List<String> ids = List.copyOf(records.keySet());
      List<Version> versions = List.copyOf(records.values());
      Column[] columns =
          job.model().fields().stream()
              .map(field -> column(versions, field))
              .toArray(Column[]::new);
      ReferenceScorer scorer = new ReferenceScorer(job.model());
      Outcomes outcomes = new Outcomes(job.model());
      Reference found = new Reference(new ArrayList<>(), new Histogram(outcomes));
      BitSet done = new BitSet();
      for (int own = 0; own < ids.size(); own++) {
        if (versions.get(own).equals(others.get(ids.get(own)))) {
          continue;
        }
        done.set(own);
        Set<String> keys = versions.get(own).keys().collect(Collectors.toSet());
        for (int other = 0; other < ids.size(); other++) {
          if (!done.get(other) && versions.get(other).keys().anyMatch(keys::contains)) {
            long outcome = scorer.outcome(columns, own, columns, other);
            found.scores.add(outcome, 1);
            found.pairs.add(
                ids.get(Math.min(own, other))
                    + " "
                    + ids.get(Math.max(own, other))
                    + " "
                    + outcomes.score(outcome));
          }
        }
      }
      Collections.sort(found.pairs);
      return found;
    }

    private static Column column(List<Version> versions, String field) {
      return Column.of(versions.stream().map(version -> version.get(field)).toList());
    }

    /** Half of its tags occur only within its work's block. */
    private Version version(String work) {
      int tags =
          random.nextInt(random.nextInt(3) == 0 ? shape.mostTags : Math.min(9, shape.mostTags));
      Map<String, List<String>> fields = new HashMap<>();
      fields.put("work", random.nextInt(8) == 0 ? List.of() : List.of(work));
      fields.put(
          "tags",
          Stream.generate(
                  () ->
                      random.nextBoolean()
                          ? work + "-" + skewed(shape.mostTags)
                          : "t" + skewed(size * tags))
              .limit(tags * 3L)
              .distinct()
              .limit(tags)
              .toList());
      fields.put(
          "title",
          random.nextInt(9) == 0 ? List.of() : List.of(Integer.toString(random.nextInt(700), 3)));
      fields.put("note", shape.longNotes ? RandomCatalog.note(random) : List.of());
      fields.put(
          "parts", shape == Shape.PACKED ? RandomLists.readings(random.nextInt(90)) : List.of());
      return new Version(fields);
    }

    private int skewed(int range) {
      return (int) (Math.pow(random.nextDouble(), 5) * range);
    }
  }
}
