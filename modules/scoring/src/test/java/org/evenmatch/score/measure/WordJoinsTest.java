package org.evenmatch.score.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The hashed joins against their definitions, on values that share heads and tails. */
class WordJoinsTest {
  private static final int SEEDS = 60;
  private static final List<String> SPACES = List.of(" ", " ", " ", " ", "  ", "\t", "\u2003");

  @Test
  void beginningsAreFoundWhereverTheyEnd() {
    check(
        new FirstWordsMeasure(0),
        (a, b) -> a.equals(b) || a.startsWith(b + " ") || b.startsWith(a + " "));
  }

  @Test
  void containedSetsOfWordsAreFound() {
    check(overlap(1), (a, b) -> words(a).containsAll(words(b)) || words(b).containsAll(words(a)));
  }

  @Test
  void sharedWordsAreCounted() {
    check(
        overlap(0.5),
        (a, b) ->
            2 * words(a).stream().filter(words(b)::contains).count()
                >= Math.min(words(a).size(), words(b).size()));
  }

  private static TokenMeasure overlap(double share) {
    return new TokenMeasure(
        new ThresholdLevels(new int[] {0}, new double[] {share - ThresholdLevels.SLACK}), true);
  }

  private static Set<String> words(String text) {
    return Arrays.stream(text.replace('\t', ' ').replace('\u2003', ' ').split(" "))
        .filter(word -> !word.isEmpty())
        .collect(Collectors.toSet());
  }

  private static <I> void check(Measure<I> measure, BiPredicate<String, String> holds) {
    int hits = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<String> left = values(random);
      boolean itself = seed % 3 == 0;
      List<String> right = itself ? left : values(random);
      BitSet expected = new BitSet();
      for (int pair = 0; pair < left.size() * right.size(); pair++) {
        expected.set(
            pair, holds.test(left.get(pair / right.size()), right.get(pair % right.size())));
      }
      BitSet found = new BitSet();
      I index = measure.index(dictionary(left));
      measure.join(
          index,
          itself ? index : measure.index(dictionary(right)),
          (one, other, level) -> found.set(one * right.size() + other, level == 0));
      assertThat(found).as("seed %d", seed).isEqualTo(expected);
      hits += itself ? 0 : found.cardinality();
    }
    assertThat(hits).isGreaterThan(SEEDS);
  }

  private static List<String> values(SplittableRandom random) {
    List<String> values = new ArrayList<>(List.of(word(random)));
    for (int more = random.nextInt(70); more > 0; more--) {
      String earlier = values.get(random.nextInt(values.size()));
      String space = SPACES.get(random.nextInt(SPACES.size()));
      switch (random.nextInt(6)) {
        case 0 -> values.add(word(random));
        case 1 -> values.add(random.nextBoolean() ? space + earlier : earlier + space);
        case 2 ->
            values.addAll(
                List.of(
                    word(random) + space + earlier, word(random), word(random) + space + earlier));
        default -> values.add(earlier + space + word(random));
      }
    }
    return values.stream().distinct().toList();
  }

  private static String word(SplittableRandom random) {
    return "a".repeat(random.nextInt(18)) + "bé\0".charAt(random.nextInt(3));
  }

  private static Dictionary dictionary(List<String> values) {
    Dictionary dictionary = new Dictionary(0);
    for (String value : values) {
      byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
      dictionary.add(bytes, 0, bytes.length);
    }
    return dictionary;
  }
}
