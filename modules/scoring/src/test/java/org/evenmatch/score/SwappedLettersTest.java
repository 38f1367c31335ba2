package org.evenmatch.score;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.Implications;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.junit.jupiter.api.Test;

/** Every kernel of {@code damerau_levenshtein} against the reference, on texts full of swaps. */
class SwappedLettersTest {
  private static final int SEEDS = Integer.getInteger("evenmatch.seeds", 150);
  private static final List<String> ALPHABETS = List.of("ab", "abcdefghijklmnop", "aéè€😀𠀀");

  /** Around the words of 31 and 64 bits. */
  private static final int[] LENGTHS = {3, 8, 33, 66, 130, 12, 20};

  @Test
  void aSwapIsOneEditAndIsNotEditedAgain() {
    assertThat(ReferenceScorer.editDistance("martha", "marhta", true)).isEqualTo(1);
    assertThat(ReferenceScorer.editDistance("😀𠀀", "𠀀😀", true)).isEqualTo(1);
    assertThat(ReferenceScorer.editDistance("ca", "abc", true)).isEqualTo(3);
  }

  @Test
  void everyDistanceUpToALimit() {
    for (int seed = 0; seed < SEEDS / 3; seed++) {
      int limit = new int[] {1, 2, 3, 5, 7, 12, 31, 40}[seed % 8];
      Comparison levels = comparison("text", true, IntStream.rangeClosed(0, limit).toArray());
      Column texts = texts(seed, seed % 10 == 0 ? 80 : 24, LENGTHS[seed % LENGTHS.length], limit);
      FastScorerTest.check(new ScoreModel(0, List.of(levels)), new Column[] {texts}, seed);
    }
  }

  /** Letters that are dropped before a swap, and added after it, put it on the edge of the band. */
  @Test
  void aSwapAtEveryPlaceOnTheEdgeOfTheBand() {
    String text = new String(IntStream.range(0x430, 0x430 + 72).toArray(), 0, 72);
    for (int shift = 0; shift < 3; shift++) {
      String moved = text.substring(shift) + "z".repeat(shift);
      Stream<String> swapped =
          IntStream.range(0, 71)
              .mapToObj(
                  at ->
                      moved.substring(0, at)
                          + moved.charAt(at + 1)
                          + moved.charAt(at)
                          + moved.substring(at + 2));
      List<List<String>> rows = Stream.concat(Stream.of(text), swapped).map(List::of).toList();
      ScoreModel model = new ScoreModel(0, List.of(comparison("text", true, 2 * shift + 1)));
      FastScorerTest.check(model, new Column[] {Column.of(rows)}, shift);
      FastScorerTest.check(model, new Column[] {Column.of(rows.reversed())}, shift);
    }
  }

  @Test
  void bothKindsOnOneFieldAndItsCopyInSeveralGroupsOfLanes() {
    for (int seed = 0; seed < SEEDS / 75; seed++) {
      List<Comparison> comparisons =
          List.of(
              comparison("text", false, 1, 5),
              comparison("copy", true, 2, 4),
              comparison("text", true, 1, 4));
      Column texts = texts(seed, seed == 1 ? 600 : 100, 8, 6);
      FastScorerTest.check(new ScoreModel(0, comparisons), new Column[] {texts, texts}, seed);
    }
  }

  @Test
  void aLevelIsHiddenOnlyIfItsSwapsFitToo() {
    JobSpec job =
        JobFile.parse(
            """
                {dataset: d, blocking: [[a]], compare: [{field: a, levels: [
                  {levenshtein: 1, weight: 1}, {damerau_levenshtein: 1, weight: 1}, {levenshtein: 2, weight: 1}]}]}
                """);
    Comparison comparison = job.model().comparisons().getFirst();
    List<Comparison.Level> levels = comparison.levels();

    assertThat(Implications.hides(job, comparison, levels.get(0), levels.get(1))).isFalse();
    assertThat(Implications.hides(job, comparison, levels.get(1), levels.get(2))).isFalse();
    assertThat(Implications.hides(job, comparison, levels.get(1), levels.get(0))).isTrue();
    assertThat(Implications.hides(job, comparison, levels.get(2), levels.get(1))).isTrue();
  }

  private static Comparison comparison(String field, boolean swaps, int... limits) {
    return new Comparison(
        field,
        IntStream.of(limits)
            .mapToObj(
                limit ->
                    new Comparison.Level(
                        swaps
                            ? new Condition.DamerauLevenshtein(limit)
                            : new Condition.Levenshtein(limit),
                        50 - limit))
            .toList(),
        -1);
  }

  /** Copies of one text with up to so many edits each, of which half are swaps. */
  private static Column texts(int seed, int rows, int length, int edits) {
    SplittableRandom random = new SplittableRandom(seed);
    int[] alphabet = ALPHABETS.get(seed % ALPHABETS.size()).codePoints().toArray();
    int[] original = random.ints(length, 0, alphabet.length).map(i -> alphabet[i]).toArray();
    return Column.of(
        Stream.generate(
                () -> {
                  IntArrayList letters = new IntArrayList(original);
                  for (int left = random.nextInt(edits + 1);
                      left > 0 && letters.size() > 1;
                      left--) {
                    int at = random.nextInt(letters.size() - 1);
                    switch (random.nextInt(4)) {
                      case 0 -> letters.removeInt(at);
                      case 1 -> letters.add(at, alphabet[random.nextInt(alphabet.length)]);
                      default -> Collections.swap(letters, at, at + 1);
                    }
                  }
                  return List.of(new String(letters.elements(), 0, letters.size()));
                })
            .limit(rows)
            .toList());
  }
}
