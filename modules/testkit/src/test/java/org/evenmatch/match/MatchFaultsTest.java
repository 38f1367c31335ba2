package org.evenmatch.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.JobTables;
import org.evenmatch.analysis.VersionRows;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.execution.StageFaults;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.PairScan;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.score.Outcomes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A job that takes every detour gives the same pairs wherever its nodes fail. */
class MatchFaultsTest {
  private static final String YAML =
      "{dataset: d, blocking: [[key]], compare: [{field: tag, levels: [{exact: true, weight: 1}]}]}";
  private static final String WITH_NOTES =
      YAML.replace("compare: [", "compare: [{field: note, levels: [{exact: true, weight: 0}]}, ");
  private static final JobSpec JOB = JobFile.parse(YAML);
  private static final int RECORDS = 900;

  private final MemoryFiles files = new MemoryFiles();
  @TempDir private Path scratch;

  @ParameterizedTest
  @EnumSource
  void inEveryStage(StageFaults.Fault fault) {
    inEveryStage(fault, YAML);
  }

  /** The long notes make the keys go first, and add nothing to a score. */
  @ParameterizedTest
  @EnumSource
  void inEveryStageOfLargeRecords(StageFaults.Fault fault) {
    assertThat(inEveryStage(fault, WITH_NOTES)).contains("light-early-2");
  }

  private Set<String> inEveryStage(StageFaults.Fault fault, String yaml) {
    JobSpec job = JobFile.parse(yaml);
    List<List<String>> keys = keys();
    List<String> expected = bruteForce(keys);
    // The sample misses the largest block.
    MatchFlow flow = new MatchFlow(yaml, job, store(keys), big -> big.subList(1, big.size()));

    Set<String> stages =
        new StageFaults(
                scratch,
                files,
                64 << 20,
                flow,
                result -> assertThat(pairs(job, result).equals(expected)).as("all pairs").isTrue())
            .inEveryStage(fault);

    assertThat(stages)
        .contains("sample", "keys", "gather", "count-tiles", "tiles", "count", "light")
        .contains("late-entries", "late-count", "keys-2", "gather-2", "tiles-2", "late-count-2");
    return stages;
  }

  /** Beside the giant, blocks of up to 95 are scored early, and the others by the plan. */
  @Test
  void whileSmallBlocksAreScoredEarly() {
    List<List<String>> keys = new ArrayList<>(Collections.nCopies(3000, List.of("giant")));
    for (int size : new int[] {2, 3, 9, 30, 64, 65, 95, 96, 112, 130, 150}) {
      keys.addAll(Collections.nCopies(size, List.of("of" + size)));
    }
    long expected =
        keys.stream()
            .distinct()
            .mapToLong(k -> BlockTotals.pairsOf(Collections.frequency(keys, k)))
            .sum();
    MatchFlow flow = new MatchFlow(YAML, JOB, store(keys), big -> big.subList(0, 1));
    LocalFlows.Finished calm = new LocalFlows(5, 64 << 20, files).run(flow);
    Manifest manifest =
        Manifest.read(files, ((MatchResult) calm.commit().result()).manifest(), JOB);
    assertThat(manifest.parts().stream().mapToLong(Manifest.Part::pairs).sum()).isEqualTo(expected);
    assertThat(calm.comparisons().values().stream().mapToLong(Long::longValue).sum())
        .isEqualTo(expected);

    Consumer<byte[]> check =
        result ->
            assertThat(Manifest.read(files, Wire.decode(result, MatchResult.class).manifest(), JOB))
                .extracting(Manifest::outcomes)
                .isNotNull()
                .isEqualTo(manifest.outcomes());
    assertThat(
            new StageFaults(scratch, files, 64 << 20, flow, check)
                .inEveryStage(StageFaults.Fault.THE_LEADER_AND_A_WORKER_DIE))
        .contains("light-early", "light");
  }

  /** So many records have two parts and coded rows. */
  @Test
  void whileTablesAreSavedEarly() {
    int records = 17_000;
    List<List<String>> keys =
        IntStream.range(0, records).mapToObj(row -> List.of("k" + row / 2)).toList();
    Consumer<byte[]> check =
        result -> {
          MatchResult.Analysis analysis = Wire.decode(result, MatchResult.class).analysis();
          JobTables tables = StoredAnalysis.read(files, analysis.file()).orElseThrow().tables();
          assertThat(tables.keys().storedRows()).isEqualTo(2L * records);
          assertThat(
                  tables.rowsOf(files, LongStream.range(0, records).toArray()).stream()
                      .map(row -> VersionRows.idOf(row.value()).toString())
                      .sorted()
                      .toList())
              .isEqualTo(IntStream.range(0, records).mapToObj(row -> id(row)).sorted().toList());
        };

    assertThat(
            new StageFaults(scratch, files, 64 << 20, new MatchFlow(YAML, JOB, store(keys)), check)
                .inEveryStage(StageFaults.Fault.THE_LEADER_AND_A_WORKER_DIE))
        .contains("row-dictionary", "rows", "tables");
  }

  /** A giant block, six big ones that overlap in all ways, small ones, and some wide records. */
  private static List<List<String>> keys() {
    Random random = new Random(1);
    List<List<String>> keys = new ArrayList<>();
    for (int row = 0; row < RECORDS; row++) {
      List<String> own = new ArrayList<>(List.of("small" + random.nextInt(RECORDS / 3)));
      if (row % 3 > 0) {
        own.add("giant");
      }
      IntStream.range(0, 6).filter(_ -> random.nextInt(6) == 0).forEach(k -> own.add("big" + k));
      if (row % 50 == 0) {
        random.ints(400, 0, 2000).distinct().forEach(k -> own.add("wide" + k));
      }
      keys.add(own);
    }
    return keys;
  }

  private static List<String> bruteForce(List<List<String>> keys) {
    List<String> pairs = new ArrayList<>();
    for (int left = 0; left < RECORDS; left++) {
      Set<String> own = Set.copyOf(keys.get(left));
      for (int right = left + 1; right < RECORDS; right++) {
        if (!Collections.disjoint(own, keys.get(right))) {
          pairs.add(id(left) + " " + id(right) + (tag(left).equals(tag(right)) ? " 1.0" : " 0.0"));
        }
      }
    }
    return pairs;
  }

  private static String id(int row) {
    return Integer.toString(1000 + row);
  }

  private static String tag(int row) {
    return "t" + row % 7;
  }

  private Snapshot store(List<List<String>> keys) {
    try (BatchWriter writer = new BatchWriter(files, scratch, 1)) {
      for (int first = 0; first < keys.size(); first += 100) {
        List<Integer> rows =
            IntStream.range(first, Math.min(keys.size(), first + 100)).boxed().toList();
        writer.accept(
            new RecordChunk(
                Column.of(rows.stream().map(row -> List.of(id(row))).toList()),
                Map.of(
                    "key", Column.of(rows.stream().map(keys::get).toList()),
                    "note",
                        Column.of(
                            rows.stream().map(row -> RandomCatalog.note(new Random(row))).toList()),
                    "tag", Column.of(rows.stream().map(row -> List.of(tag(row))).toList())),
                new BitSet()));
      }
      return new Snapshot(List.of(writer.finish(null, false)));
    }
  }

  private List<String> pairs(JobSpec job, byte[] result) {
    Outcomes outcomes = new Outcomes(job.model());
    List<String> pairs = new ArrayList<>();
    for (MaskedFile part :
        Manifest.read(files, Wire.decode(result, MatchResult.class).manifest(), job).sources()) {
      for (PairScan scan = new PairScan(part, 0, null, 0, 0); scan != null; ) {
        PairScan.Answer answer = scan.run(files, () -> outcomes);
        answer.sections().forEach(found -> RandomCatalog.describe(found.decode(outcomes), pairs));
        scan = answer.next();
      }
    }
    Collections.sort(pairs);
    return pairs;
  }
}
