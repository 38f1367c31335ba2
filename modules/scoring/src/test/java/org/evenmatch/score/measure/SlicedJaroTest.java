package org.evenmatch.score.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.score.ReferenceScorer;
import org.evenmatch.score.sliced.Letters;
import org.evenmatch.score.sliced.SlicedJaro;
import org.junit.jupiter.api.Test;

/** Joins that are large enough to be sliced must give the reference's level for every pair. */
public class SlicedJaroTest {
  private static final int SEEDS = Integer.getInteger("evenmatch.seeds", 150) / 5;
  private static final double[] THRESHOLDS = {0, 0.5, 2 / 3.0, 0.7, 0.75, 0.8, 0.88, 0.9, 0.95, 1};
  private static final String[] ALPHABETS = {
    "abc", "abcdefghijklmnopqrstuvwxyzeeta", "абвгдежзик", "aé€😀𠀀日本"
  };

  /** For {@link org.evenmatch.score.VectorSizesIT}. */
  @SuppressWarnings("JUnitMethodInvoked")
  public static void runAll() {
    SlicedJaroTest test = new SlicedJaroTest();
    test.editedCopiesOfEveryKind();
    test.severalGroupsOfLanes();
    test.textsAroundTheLongestLaneAndTheLongestRow();
    test.alphabetsTooLargeForTheTables();
  }

  @Test
  void editedCopiesOfEveryKind() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed);
      int[] alphabet = ALPHABETS[seed % ALPHABETS.length].codePoints().toArray();
      String stem = text(random, alphabet, new int[] {0, 0, 1, 3, 4, 30}[random.nextInt(6)]);
      int length = new int[] {6, 9, 15, 24, 50}[seed % 5];
      Supplier<String> copies = copies(random, alphabet, length, 1 + seed % 7 * seed % 40);
      String ownStem = text(random, alphabet, random.nextInt(2));
      check(
          distinct(() -> stem + copies.get(), SlicedJaro.MIN_SIZE + 40),
          distinct(() -> stem + ownStem + copies.get(), SlicedJaro.MIN_SIZE + 60),
          random
              .ints(1 + seed % 3, 0, THRESHOLDS.length)
              .mapToDouble(i -> THRESHOLDS[i])
              .toArray());
    }
  }

  @Test
  void severalGroupsOfLanes() {
    Supplier<String> copies = copies(new Random(1), ALPHABETS[1].codePoints().toArray(), 14, 6);
    int size = 7 * SlicedJaro.MIN_SIZE;
    check(distinct(copies, size), distinct(copies, size), 0.95, 0.88, 0.7);
  }

  @Test
  void textsAroundTheLongestLaneAndTheLongestRow() {
    Random random = new Random(2);
    int[] alphabet = ALPHABETS[0].codePoints().toArray();
    int size = SlicedJaro.MIN_SIZE + 10;
    List<String> lanes =
        IntStream.range(0, size).mapToObj(i -> text(random, alphabet, 253 - i / 2)).toList();
    List<String> texts =
        IntStream.range(0, size)
            .mapToObj(i -> text(random, alphabet, i < 8 ? 1020 + i : 249 + i))
            .toList();
    check(lanes, texts, 0.85, 0.8, 0.62);
  }

  @Test
  void alphabetsTooLargeForTheTables() {
    for (int letters : new int[] {1500, 20_000}) {
      Random random = new Random(letters);
      int[] alphabet = IntStream.range(0x4E00, 0x4E00 + letters).toArray();
      String shared = text(random, alphabet, 30);
      Supplier<String> texts =
          () -> text(random, alphabet, random.nextInt(40, 140)) + shared.repeat(random.nextInt(3));
      int size = SlicedJaro.MIN_SIZE + 30;
      List<String> left = distinct(texts, size);
      check(left, distinct(texts, size), 0.5, 0.4);
      check(left, left.stream().map(text -> text.substring(1)).toList(), 0.9);
    }
  }

  @Test
  void aCancelledJoinStopsAndLeavesItsMemoryUsable() {
    Supplier<String> copies = copies(new Random(3), ALPHABETS[1].codePoints().toArray(), 12, 3);
    List<String> texts = distinct(copies, 2 * SlicedJaro.MIN_SIZE);
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(() -> check(texts, texts, 0.8)).hasMessage("interrupted");
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
    check(texts, texts, 0.8);
  }

  private static void check(List<String> left, List<String> right, double... thresholds) {
    Comparison comparison =
        new Comparison(
            "text",
            Arrays.stream(thresholds)
                .mapToObj(least -> new Comparison.Level(new Condition.JaroWinkler(least), 1))
                .toList(),
            0);
    JaroMeasure measure = (JaroMeasure) new Measures(8 << 20).of(comparison, "text")[0];
    ReferenceScorer reference = new ReferenceScorer(new ScoreModel(0, List.of(comparison)));
    TextMeasure.Index leftIndex = index(measure, left);
    Column[] rows = {Column.of(left.stream().map(List::of).toList())};
    for (List<String> other : List.of(left, right)) {
      Levels levels = new Levels(left.size(), other.size(), thresholds.length);
      measure.join(leftIndex, other.equals(left) ? leftIndex : index(measure, other), levels);
      Column[] columns = {Column.of(other.stream().map(List::of).toList())};
      for (int row = 0; row < left.size(); row++) {
        int[] expected = new int[other.size()];
        for (int column = 0; column < expected.length; column++) {
          expected[column] = (int) reference.outcome(rows, row, columns, column);
        }
        assertThat(levels.cells[row])
            .as("%s at %s", left.get(row), Arrays.toString(thresholds))
            .isEqualTo(expected);
      }
    }
  }

  /** An index with letters, however few the texts. */
  private static TextMeasure.Index index(JaroMeasure measure, List<String> texts) {
    Dictionary values = new Dictionary(texts.size());
    for (String text : texts) {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      values.add(bytes, 0, bytes.length);
    }
    TextMeasure.Index index = measure.index(values);
    return new TextMeasure.Index(
        values, index.texts(), new Letters(index.texts(), index.texts().stem()));
  }

  private static List<String> distinct(Supplier<String> texts, int count) {
    return Stream.generate(texts).filter(text -> !text.isEmpty()).distinct().limit(count).toList();
  }

  /** Copies of a few texts, each with up to three pieces replaced. */
  private static Supplier<String> copies(Random random, int[] alphabet, int length, int originals) {
    List<String> texts =
        Stream.generate(() -> text(random, alphabet, length)).limit(originals).toList();
    return () -> {
      String text = texts.get(random.nextInt(originals));
      for (int edits = random.nextInt(4); edits > 0; edits--) {
        int size = text.codePointCount(0, text.length());
        int from = random.nextInt(size + 1);
        int to = Math.min(size, from + random.nextInt(2 + length / 4));
        text =
            text.substring(0, text.offsetByCodePoints(0, from))
                + text(random, alphabet, random.nextInt(2 + length / 4))
                + text.substring(text.offsetByCodePoints(0, to));
      }
      return text;
    };
  }

  private static String text(Random random, int[] alphabet, int length) {
    int[] codePoints = random.ints(length, 0, alphabet.length).map(i -> alphabet[i]).toArray();
    return new String(codePoints, 0, length);
  }

  private static final class Levels implements HitSink {
    final int[][] cells;

    Levels(int rows, int columns, int otherwise) {
      cells = new int[rows][columns];
      Stream.of(cells).forEach(row -> Arrays.fill(row, otherwise));
    }

    @Override
    public void add(int left, int right, int level) {
      cells[left][right] = Math.min(cells[left][right], level);
    }
  }
}
