package org.evenmatch.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.result.PairScans;
import org.evenmatch.runtime.LocalFlows;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A later job is even among the workers that it uses, however few records have changed. */
class LaterBalanceTest {
  private static final String JOB = "{dataset: d, blocking: [[a], [b]]}";
  private static final int RECORDS = 2_000;

  private final MemoryFiles files = new MemoryFiles();
  @TempDir Path scratch;

  @ParameterizedTest
  @CsvSource({
    "5, 1", "12, 1", "30, 1", "60, 2", "100, 4", "5, 2", "5, 5", "20, 3", "40, 12", "100, 30",
    "30, 45"
  })
  void workersGetEqualSharesOfAFullJobsNewPairs(int workers, int changes) {
    Random random = new Random(workers + changes);
    LocalFlows flows = new LocalFlows(workers, files);
    List<Batch> batches = new ArrayList<>(List.of(batch(IntStream.range(0, RECORDS), random)));
    Snapshot snapshot = new Snapshot(List.copyOf(batches));
    MatchResult result = (MatchResult) flows.run(new MatchFlow(JOB, snapshot)).commit().result();
    for (int night = 0; night < 4; night++) {
      IncrementalFlow.Parent parent = new IncrementalFlow.Parent("job", JOB, result, snapshot);
      batches.add(batch(random.ints(changes, 0, 2 * RECORDS).distinct(), random));
      snapshot = new Snapshot(List.copyOf(batches));
      LocalFlows.Finished job =
          flows.run(new IncrementalFlow(new MatchFlow(JOB, snapshot), parent));
      result = (MatchResult) job.commit().result();
      assertThat(result.origin().parent()).as("%s", result.origin()).isEqualTo("job");
      LongSummaryStatistics used =
          job.comparisons().values().stream()
              .mapToLong(n -> n)
              .filter(n -> n > 0)
              .summaryStatistics();
      assertThat(used.getCount()).isGreaterThanOrEqualTo(Math.ceilDiv(used.getSum(), 200_000));
      double mean = used.getAverage();
      if (mean > 0) {
        assertThat(Collections.max(job.comparisons().values()) / mean)
            .as("%s", job.comparisons().values())
            .isLessThanOrEqualTo(1.25);
      }
    }
    assertThat(pairs(result))
        .isEqualTo(pairs((MatchResult) flows.run(new MatchFlow(JOB, snapshot)).commit().result()));
  }

  private List<String> pairs(MatchResult result) {
    StoredResult stored = StoredResult.open(files, JOB, result);
    List<String> pairs = new ArrayList<>();
    PairScans.read(
        PairScans.ofAll(stored.manifest().sources(), Double.NEGATIVE_INFINITY),
        1,
        scan -> scan.run(files, stored::outcomes),
        stored.outcomes(),
        batch -> RandomCatalog.describe(batch, pairs));
    Collections.sort(pairs);
    return pairs;
  }

  private Batch batch(IntStream numbers, Random random) {
    List<List<String>> ids = numbers.mapToObj(number -> List.of("r" + number)).toList();
    Map<String, Column> fields =
        Map.of("a", zipf(ids.size(), random), "b", zipf(ids.size(), random));
    try (BatchWriter writer = new BatchWriter(files, scratch, 1)) {
      writer.accept(new RecordChunk(Column.of(ids), fields, new BitSet()));
      return writer.finish(null, false);
    }
  }

  private static Column zipf(int rows, Random random) {
    return Column.of(
        random.doubles(rows).mapToObj(x -> List.of("k" + (int) Math.pow(400, x))).toList());
  }
}
