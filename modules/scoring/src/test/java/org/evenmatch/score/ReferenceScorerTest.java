package org.evenmatch.score;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.commons.text.similarity.DamerauLevenshteinDistance;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.junit.jupiter.api.Test;

class ReferenceScorerTest {
  private static Comparison comparison(Condition condition) {
    return new Comparison("field", List.of(new Comparison.Level(condition, 4)), -1);
  }

  private static double score(Condition condition, List<String> left, List<String> right) {
    ScoreModel model = new ScoreModel(10, List.of(comparison(condition)));
    Column[] fields = {Column.of(List.of(left, right))};
    return new Outcomes(model).score(new ReferenceScorer(model).outcome(fields, 0, fields, 1));
  }

  private static boolean holds(Condition condition, String left, String right) {
    return score(condition, List.of(left), List.of(right)) == 14;
  }

  @Test
  void aLevelMayTestAnotherFieldButItsOwnDecidesWhatIsMissing() {
    Comparison.Level other = new Comparison.Level(new Condition.Exact(), 4, "other");
    ScoreModel model = new ScoreModel(0, List.of(new Comparison("own", List.of(other), -1)));
    List<String> x = List.of("x");
    Column[] fields = {
      Column.of(List.of(x, List.of("y"), x, List.of())), Column.of(List.of(x, x, List.of(), x))
    };
    ReferenceScorer scorer = new ReferenceScorer(model);
    assertThat(List.of(1, 2, 3))
        .map(row -> new Outcomes(model).score(scorer.outcome(fields, 0, fields, row)))
        .containsExactly(4.0, -1.0, 0.0);
  }

  @Test
  void jaroWinklerGivesThePublishedValues() {
    assertThat(ReferenceScorer.jaroWinkler("MARTHA", "MARHTA")).isCloseTo(0.9611, within(1e-4));
    assertThat(ReferenceScorer.jaroWinkler("DWAYNE", "DUANE")).isCloseTo(0.84, within(1e-4));
    assertThat(ReferenceScorer.jaroWinkler("DIXON", "DICKSONX")).isCloseTo(0.8133, within(1e-4));
    assertThat(ReferenceScorer.jaroWinkler("a", "a")).isEqualTo(1);
    assertThat(ReferenceScorer.jaroWinkler("ab", "ba")).isZero();
    assertThat(ReferenceScorer.jaroWinkler("abcd", "abxy")).isCloseTo(2 / 3.0, within(1e-12));
  }

  @Test
  void sidesMayBeSwappedAndEditDistanceAgreesWithALibrary() {
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      String a = new String(random.ints(12, 'a', 'e').toArray(), 0, random.nextInt(1, 13));
      String b = new String(random.ints(12, 'a', 'e').toArray(), 0, random.nextInt(1, 13));
      assertThat(ReferenceScorer.jaroWinkler(a, b)).isEqualTo(ReferenceScorer.jaroWinkler(b, a));
      assertThat(ReferenceScorer.editDistance(a, b, true))
          .isEqualTo(new DamerauLevenshteinDistance().apply(a, b));
      assertThat(ReferenceScorer.editDistance(a, b, false))
          .isEqualTo(LevenshteinDistance.getDefaultInstance().apply(a, b));
    }
  }

  @Test
  void levelsHoldExactlyAtTheirLimits() {
    Condition tenth = new Condition.Within(new BigDecimal("0.1"));
    assertThat(holds(tenth, "1.1", "1.0")).isTrue();
    assertThat(holds(tenth, "1.1000000000000000001", "1.0")).isFalse();
    assertThat(holds(tenth, "1e0", "1e0")).isFalse();
    assertThat(holds(tenth, " 1.1", "\u00a01\t")).isTrue();
    assertThat(holds(tenth, "1 0", "1 0")).isFalse();
    assertThat(holds(new Condition.Levenshtein(1), "a😀", "ab")).isTrue();
    assertThat(holds(new Condition.JaroWinkler(0.84), "DWAYNE", "DUANE")).isTrue();
    assertThat(holds(new Condition.TokenJaccard(0.5), " a\u00a0b b", "c b\ta d")).isTrue();
    assertThat(holds(new Condition.TokenJaccard(0.51), "a b", "c b a d")).isFalse();
    assertThat(holds(new Condition.TokenOverlap(1), "a b a", "c b a d")).isTrue();
    assertThat(holds(new Condition.TokenOverlap(0.51), "a e", "c b a d")).isFalse();
    assertThat(holds(new Condition.FirstWords(), "the art of war", "the art")).isTrue();
    assertThat(holds(new Condition.FirstWords(), "the art", "the artist")).isFalse();
  }

  @Test
  void missingAddsNothingAndAnyElementOfAListCounts() {
    Condition exact = new Condition.Exact();
    assertThat(score(exact, List.of(), List.of("a"))).isEqualTo(10);
    assertThat(score(exact, List.of("a", "b"), List.of("c", "b"))).isEqualTo(14);
    assertThat(score(exact, List.of("a", "b"), List.of("c"))).isEqualTo(9);
  }

  @Test
  void outcomesNameTheirLevels() {
    Outcomes outcomes =
        new Outcomes(new ScoreModel(0, Collections.nCopies(3, comparison(new Condition.Exact()))));
    assertThat(IntStream.range(0, 3).map(c -> outcomes.level(3 + 2 * 9, c)))
        .containsExactly(0, Outcomes.ELSE, Outcomes.MISSING);
  }

  @Test
  void aModelWithTooManyOutcomesIsRefused() {
    ScoreModel model =
        new ScoreModel(0, Collections.nCopies(40, comparison(new Condition.Exact())));
    assertThatThrownBy(() -> new Outcomes(model)).hasMessageContaining("too many entries");
  }
}
