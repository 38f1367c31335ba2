package org.evenmatch.train;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KnownMatchesTest {
  private static final ScoreModel MODEL =
      JobFile.parse(
              "{dataset: d, blocking: [[street]], compare: [{field: name, levels: [{within: 1, weight: 1}]}]}")
          .model();

  /** Households of two people, each of whom has two records. */
  private static final int AT_HOME = 2000;

  /** Chance matches connect all records of the office, whose block has most of the pairs. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void relativesAreNoMatchesWhateverChainsConnectInOneGiantBlock(int inOffice) {
    int count = AT_HOME + inOffice;
    Column names =
        Column.of(
            IntStream.range(0, count)
                .mapToObj(row -> List.of(Integer.toString(row < AT_HOME ? row / 2 * 2 : row)))
                .toList());
    long[][] keys =
        IntStream.range(0, count)
            .mapToObj(row -> new long[] {Math.min(row, AT_HOME) / 4})
            .toArray(long[][]::new);
    TrainingSample sample =
        new TrainingSample(
            names, new int[count], new Column[] {names}, keys, new int[count][1], new int[0], 0);
    ComparedPairs pairs =
        new ComparedPairs(sample, MODEL, new SampledBlocks(sample, 1, _ -> true)::forEachPair);

    assertThat(new KnownMatches(pairs, atLevel(pairs, 0), count).admit(atLevel(pairs, 1), 2, true))
        .isFalse();
  }

  private static double[] atLevel(ComparedPairs pairs, int level) {
    return pairs.patterns.stream()
        .mapToDouble(pattern -> pattern.levels()[0] == level ? 1 : 0)
        .toArray();
  }
}
