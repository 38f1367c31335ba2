package org.evenmatch.score;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.score.kernel.TextPair;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A cancelled task's thread is interrupted, and no way of scoring may overlook that. */
class CancellationTest {
  static Stream<Condition> conditions() {
    return Stream.of(
        new Condition.Levenshtein(1_000_000),
        new Condition.JaroWinkler(0.1),
        new Condition.TokenJaccard(0.1),
        new Condition.Levenshtein(2),
        new Condition.TokenOverlap(0.5),
        new Condition.FirstWords(),
        new Condition.Within(BigDecimal.ONE));
  }

  @ParameterizedTest
  @MethodSource("conditions")
  void pairsAndTilesStop(Condition condition) {
    Comparison comparison = new Comparison("f", List.of(new Comparison.Level(condition, 1)), 0);
    ScoreModel model = new ScoreModel(0, List.of(comparison));
    assertStops(Scorers.create(model));
    assertStops(new FastScorer(model, Scorers.SMALL_MEMORY, 0));
  }

  private static void assertStops(Scorer scorer) {
    for (int length : new int[] {10, 10_000}) {
      Column[] fields = {
        Column.of(List.of(List.of(digits(1, length)), List.of(digits(2, length))))
      };
      Scorer.Rows rows = scorer.prepare(fields);
      assertStops(() -> scorer.scorePairs(fields, new int[] {0}, new int[] {1}, 1, new long[1]));
      assertStops(() -> scorer.scoreTile(rows, rows, null, (_, _, _, _, _) -> {}));
    }
  }

  /** One pair of the longest values takes minutes. */
  @Test
  void theKernelsStopWithinAPair() {
    byte[] a = digits(1, 1000).getBytes(StandardCharsets.UTF_8);
    byte[] b = digits(2, 1000).getBytes(StandardCharsets.UTF_8);
    TextPair pair = new TextPair();
    pair.load(a, 0, a.length, b, 0, b.length);
    assertStops(() -> pair.jaroWinkler(0));
    assertStops(() -> pair.editDistance(1000, false));
  }

  private static void assertStops(Runnable scoring) {
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(scoring::run).isInstanceOf(Failure.class).hasMessage("interrupted");
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
  }

  private static String digits(int seed, int length) {
    StringBuilder text = new StringBuilder();
    new Random(seed).ints(length, '1', '9' + 1).forEach(text::appendCodePoint);
    return text.toString();
  }
}
