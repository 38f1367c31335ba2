package org.evenmatch.result;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.score.Outcomes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistogramTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({
    "1000, 1, false",
    "300000, 0, false",
    "300000, 1, true",
    "300000, 5000, true",
    "300000, 1e300, true"
  })
  void staysSmallAndDoesNotDependOnTheOrder(int pairs, double spread, boolean binned) {
    Outcomes outcomes = model(spread);
    long[] all = random.longs(pairs, 0, 3_486_784_401L).toArray();
    Histogram whole = new Histogram(outcomes);
    LongStream.of(all).forEach(outcome -> whole.add(outcome, 2));
    Histogram merged = new Histogram(outcomes);
    for (int end = pairs; end > 0; end /= 3) {
      Histogram part = new Histogram(outcomes);
      IntStream.range(end / 3, end).forEach(i -> part.add(all[i], 2));
      merged.addEncoded(part.encode());
    }

    assertThat(whole.pairs()).isEqualTo(2L * pairs).isEqualTo(merged.pairs());
    assertThat(whole.encode())
        .hasSizeLessThan(12 * Histogram.MOST_ENTRIES)
        .isEqualTo(merged.encode())
        .isEqualTo(new Histogram(outcomes).addEncoded(asEarlierReleases(all)).encode());
    double width = whole.binWidth();
    assertThat(width > 0).isEqualTo(binned);
    SortedMap<Double, Long> expected = new TreeMap<>();
    for (long outcome : all) {
      double score = outcomes.score(outcome);
      expected.merge((binned ? Math.floor(score / width) * width : score) + 0.0, 2L, Long::sum);
    }
    assertThat(whole.byScore().equals(expected)).as("the counts by score").isTrue();
  }

  @Test
  void aSumReadsItsFilesInFewBatchesOfBoundedSize() {
    Outcomes outcomes = model(1);
    MemoryFiles files = new MemoryFiles();
    List<Integer> batchBytes = new ArrayList<>();
    FileSource remote =
        new FileSource() {
          @Override
          public byte[] read(FileRef file, int offset, int length) {
            return readAll(List.of(new FileRange(file, offset, length))).getFirst();
          }

          @Override
          public List<byte[]> readAll(List<FileRange> ranges) {
            batchBytes.add(ranges.stream().mapToInt(FileRange::length).sum());
            return files.readAll(ranges);
          }
        };
    Histogram task = new Histogram(outcomes);
    random.longs(5000, 0, 3_486_784_401L).forEach(outcome -> task.add(outcome, 1));
    byte[] encoded = task.encode();
    FileRef file = files.sink("job").save(encoded, encoded.length);

    HistogramSum sum = new HistogramSum(remote, outcomes);
    Histogram expected = new Histogram(outcomes);
    for (int number = 0; number < 300; number++) {
      sum.add(number % 10 == 0 ? encoded : null, () -> file);
      expected.addEncoded(encoded);
    }

    assertThat(sum.total().encode()).isEqualTo(expected.encode()).isEqualTo(sum.total().encode());
    assertThat(batchBytes)
        .hasSize(2)
        .allMatch(bytes -> bytes < HistogramSum.BATCH_BYTES + encoded.length);
  }

  private static byte[] asEarlierReleases(long[] outcomes) {
    ByteWriter out = new ByteWriter();
    long previous = 0;
    for (long outcome : LongStream.of(outcomes).sorted().toArray()) {
      out.writeVar(outcome - previous);
      out.writeVar(2);
      previous = outcome;
    }
    return out.toArray();
  }

  /** Twenty comparisons, whose weights differ by up to the spread. */
  private Outcomes model(double spread) {
    return new Outcomes(
        new ScoreModel(
            0,
            IntStream.range(0, 20)
                .mapToObj(
                    field ->
                        new Comparison(
                            "f" + field,
                            List.of(
                                new Comparison.Level(
                                    new Condition.Exact(), 2 + spread * random.nextDouble())),
                            -1 - spread * random.nextDouble()))
                .toList()));
  }
}
