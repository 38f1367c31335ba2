package org.evenmatch.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.runtime.LocalFlows;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultSizeTest {
  private static final String JOB =
      """
      dataset: d
      blocking: [[key]]
      compare:
        - {field: a, levels: [{exact: true, weight: 1}, {within: 3, weight: 0.5}]}
        - {field: b, levels: [{exact: true, weight: 1}, {levenshtein: 2, weight: 0.5}]}
      """;

  private final MemoryFiles files = new MemoryFiles();
  @TempDir Path scratch;

  /** The first {@code alike} records have one value, as in sorted input. */
  @ParameterizedTest
  @CsvSource({
    "12000, 1, 1, 0",
    "12000, 1, 8, 0",
    "12000, 1, 1000, 0",
    "20000, 30, 1000, 0",
    "20000, 200, 3, 0",
    "150000, 30000, 1, 0",
    "150000, 30000, 1000, 0",
    "20000, 1, 1000, 5000",
    "20000, 1, 1000, 10000"
  })
  void aPreviewIsWithinAFactorOfTwoOfTheResult(int rows, int blocks, int values, int alike) {
    assertThat(estimateOverStored(rows, blocks, values, alike)).isBetween(0.5, 2.0);
  }

  private double estimateOverStored(int rows, int blocks, int values, int alike) {
    Random random = new Random(rows + values);
    Function<IntFunction<String>, Column> column =
        value ->
            Column.of(
                IntStream.range(0, 10_000).mapToObj(row -> List.of(value.apply(row))).toList());
    Snapshot snapshot;
    try (BatchWriter writer = new BatchWriter(files, scratch, 1)) {
      for (int written = 0; written < rows; written += 10_000) {
        int first = written;
        writer.accept(
            new RecordChunk(
                column.apply(row -> "id" + (first + row)),
                Map.of(
                    "key", column.apply(_ -> "k" + random.nextInt(blocks)),
                    "a", column.apply(row -> "" + random.nextInt(first + row < alike ? 1 : values)),
                    "b",
                        column.apply(
                            row -> "" + 7 * random.nextInt(first + row < alike ? 1 : values))),
                new BitSet()));
      }
      snapshot = new Snapshot(List.of(writer.finish(null, false)));
    }
    LocalFlows flows = new LocalFlows(3, files);
    Object preview =
        flows.run(new PreviewFlow(JOB, JobFile.parse(JOB), snapshot)).commit().result();
    long stored = ((MatchResult) flows.run(new MatchFlow(JOB, snapshot)).commit().result()).bytes();
    return (double) ((PreviewFlow.Result) preview).findings().bytesToStore() / stored;
  }
}
