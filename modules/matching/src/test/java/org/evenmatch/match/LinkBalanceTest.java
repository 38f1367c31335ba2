package org.evenmatch.match;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.runtime.LocalFlows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job across sources is even in the pairs that it keeps, however few of a block's they are. */
class LinkBalanceTest {
  private static final String JOB = "{dataset: d, blocking: [[key]], link: across_sources}";

  private final MemoryFiles files = new MemoryFiles();
  @TempDir Path scratch;

  @ParameterizedTest
  @CsvSource({
    // The first source's records, the other sources, the records of each, blocks, workers
    "30000, 1, 3, 1, 12",
    "30000, 30, 2, 1, 100",
    "30000, 1, 15, 15, 12",
    "20000, 2, 400, 7, 23",
    "3000, 1, 3000, 1, 7"
  })
  void workersGetEqualShares(int first, int others, int each, int blocks, int workers) {
    List<Batch> batches = new ArrayList<>();
    Map<List<String>, Long> ofEarlierSources = new HashMap<>();
    long pairs = 0;
    for (int number = 0; number <= others; number++) {
      String source = "s" + number;
      int rows = number == 0 ? first : each;
      List<List<String>> keys =
          IntStream.range(0, rows).mapToObj(row -> List.of("k" + row % blocks)).toList();
      batches.add(batch(source, "r", keys));
      pairs += keys.stream().mapToLong(key -> ofEarlierSources.getOrDefault(key, 0L)).sum();
      keys.forEach(key -> ofEarlierSources.merge(key, 1L, Long::sum));
    }

    checkShares(
        new LocalFlows(workers, files).run(new MatchFlow(JOB, new Snapshot(batches))),
        workers,
        pairs);
  }

  @Test
  void soDoThoseOfALaterJobInWhichOnlyTheLargeSourceGrows() {
    List<List<String>> keys = Collections.nCopies(20_000, List.of("k"));
    Batch large = batch("large", "r", keys);
    Batch small = batch("small", "r", keys.subList(0, 50));
    Snapshot before = new Snapshot(List.of(large, small));
    Snapshot after =
        new Snapshot(List.of(large, small, batch("large", "new", keys.subList(0, 1000))));
    LocalFlows flows = new LocalFlows(5, files);
    MatchResult first = (MatchResult) flows.run(new MatchFlow(JOB, before)).commit().result();
    IncrementalFlow.Parent parent = new IncrementalFlow.Parent("job-1", JOB, first, before);

    checkShares(flows.run(new IncrementalFlow(new MatchFlow(JOB, after), parent)), 5, 50_000);
  }

  @Test
  void anotherLinkIsRefused() {
    assertThatThrownBy(() -> JobFile.parse("{dataset: d, blocking: [[key]], link: true}"))
        .hasMessageContaining("'link' can only be across_sources");
  }

  private static void checkShares(LocalFlows.Finished job, int workers, long pairs) {
    Map<String, Long> shares = job.comparisons();
    assertThat(shares.values().stream().mapToLong(Long::longValue).sum()).isEqualTo(pairs);
    assertThat((double) Collections.max(shares.values()) * workers / pairs).isLessThan(1.25);
  }

  private Batch batch(String source, String prefix, List<List<String>> keys) {
    List<List<String>> ids =
        IntStream.range(0, keys.size())
            .mapToObj(row -> List.of(source + ":" + prefix + row))
            .toList();
    try (BatchWriter writer = new BatchWriter(files, scratch, 1)) {
      writer.accept(new RecordChunk(Column.of(ids), Map.of("key", Column.of(keys)), new BitSet()));
      return writer.finish(source, false);
    }
  }
}
