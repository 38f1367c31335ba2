package org.evenmatch.score;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongListsTest {
  /** Trying all pairs of the longest lists' values would take hours. */
  @ParameterizedTest
  @ValueSource(ints = {2, 15, 16, 17, 1001, 500_000})
  void equalityHoldsForOneSharedValue(int length) {
    Comparison.Level exact = new Comparison.Level(new Condition.Exact(), 1);
    ScoreModel model = new ScoreModel(0, List.of(new Comparison("f", List.of(exact), -1)));
    Column[] fields = {
      Column.of(
          List.of(
              numbers(0, length),
              numbers(length - 1, 2 * length).reversed(),
              numbers(2 * length, 3 * length)))
    };
    int[] left = {0, 1, 0, 2};
    int[] right = {1, 0, 2, 1};
    long[] outcomes = new long[left.length];

    Scorers.create(model).scorePairs(fields, left, right, left.length, outcomes);

    for (int pair = 0; pair < left.length; pair++) {
      assertThat(new Outcomes(model).score(outcomes[pair])).isEqualTo(pair < 2 ? 1 : -1);
      assertThat(new ReferenceScorer(model).outcome(fields, left[pair], fields, right[pair]))
          .isEqualTo(outcomes[pair]);
    }
  }

  private static List<String> numbers(int from, int to) {
    return IntStream.range(from, to).mapToObj(Integer::toString).toList();
  }
}
