package org.evenmatch.score;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;

/**
 * Scores made-up records so that the JIT compiles the kernels, which are hundreds of times slower
 * until it has. The records take every branch, so that real ones do not undo the compilation.
 */
final class ScorerWarmUp {
  private static final int ROWS = 180;
  private static final int ROUNDS = 12;
  private static final int LARGE_ROWS = 1200;
  private static final List<String> STEMS = List.of("", "collected works ", "on ");
  private static final Scorer.PageSink IGNORED = (_, _, _, _, _) -> {};

  private final SplittableRandom random = new SplittableRandom(0);

  void run() {
    scoreSmallBlocks();
    IntStream.range(0, STEMS.size()).forEach(this::scoreLargeTiles);
    scoreOrderedTiles();
    scoreFactoredTiles();
  }

  private void scoreSmallBlocks() {
    Condition exact = new Condition.Exact();
    Scorer scorer =
        Scorers.create(
            new ScoreModel(
                0,
                List.of(
                    compare(
                        "title",
                        exact,
                        new Condition.JaroWinkler(0.95),
                        new Condition.JaroWinkler(0.88)),
                    compare(
                        "name",
                        exact,
                        new Condition.Levenshtein(2),
                        new Condition.JaroWinkler(0.9)),
                    compare("title", new Condition.Levenshtein(3), new Condition.TokenJaccard(0.6)),
                    compare("year", exact, new Condition.Within(BigDecimal.ONE)))));
    int[] left = random.ints(4 * ROWS, 0, ROWS).toArray();
    int[] right = IntStream.range(0, left.length).map(i -> (left[i] + i % 4) % ROWS).toArray();
    long[] outcomes = new long[left.length];
    Scorer.Rows earlier = scorer.prepare(block(0, ROWS));
    for (int round = 0; round < ROUNDS; round++) {
      Column[] fields = block(round, ROWS);
      scorer.scorePairs(fields, left, right, left.length, outcomes);
      CodePage.of(outcomes, outcomes.length);
      Scorer.Rows rows = scorer.prepare(fields);
      scorer.scoreTile(rows, rows, (row, columns) -> columns[0] |= row, IGNORED);
      scorer.scoreTile(earlier, rows, null, IGNORED);
      earlier = rows;
    }
  }

  /** Only many distinct values reach the sliced kernels. Each round has its own kind of them. */
  void scoreLargeTiles(int round) {
    double least = round % 2 == 0 ? 0.85 : 0.92;
    Comparison title =
        compare("title", new Condition.JaroWinkler(0.95), new Condition.JaroWinkler(least));
    Scorer scorer = Scorers.create(new ScoreModel(0, List.of(title)));
    String stem = STEMS.get(round % STEMS.size());
    int rows = LARGE_ROWS + round % 5 * LARGE_ROWS / 4;
    Supplier<Scorer.Rows> side =
        () ->
            scorer.prepare(new Column[] {column(rows, () -> stem + words(random.nextInt(1, 50)))});
    Scorer.Rows right = side.get();
    scorer.scoreTile(right, right, null, IGNORED);
    scorer.scoreTile(side.get(), right, null, IGNORED);
  }

  /** Only ordered rows with few outcomes make pages with exceptions. */
  private void scoreOrderedTiles() {
    Condition exact = new Condition.Exact();
    Condition near = new Condition.Within(BigDecimal.ONE);
    Scorer scorer =
        Scorers.create(
            new ScoreModel(
                0,
                List.of(
                    compare("name", exact, near),
                    compare("year", exact, near),
                    compare("pages", near))));
    Scorer.Rows earlier = scorer.prepare(numbers(0));
    for (int round = 0; round < ROUNDS; round++) {
      Column[] fields = numbers(round);
      int[] order = scorer.order(fields);
      Arrays.setAll(fields, field -> fields[field].select(order, 0, order.length));
      Scorer.Rows rows = scorer.prepare(fields);
      scorer.scoreTile(rows, rows, null, IGNORED);
      scorer.scoreTile(earlier, rows, null, IGNORED);
      earlier = rows;
    }
  }

  /** Only a model with many outcomes makes factored pages. */
  private void scoreFactoredTiles() {
    Condition exact = new Condition.Exact();
    Condition near = new Condition.Levenshtein(1);
    Condition overlap = new Condition.TokenOverlap(0.6);
    List<Comparison> comparisons =
        List.of(
            compare("title", exact, near, new Condition.Levenshtein(12), overlap),
            compare("name", new Condition.FirstWords(), near, new Condition.TokenOverlap(1)),
            compare("year", exact, new Condition.Within(BigDecimal.ONE)));
    Scorer scorer = new FastScorer(new ScoreModel(0, comparisons), Scorers.SMALL_MEMORY, 0);
    scorer.keepFrom(3);
    Scorer.PageSink read =
        (_, _, _, _, page) -> {
          boolean[] highest = new boolean[page.outcomes().length];
          highest[highest.length - 1] = true;
          new FactoredPage(page).scan(highest, (_, _, _) -> {});
        };
    Scorer.Rows earlier = scorer.prepare(block(0, ROWS));
    for (int round = 0; round < ROUNDS; round++) {
      Scorer.Rows rows = scorer.prepare(block(round, ROWS + round % 3 * 2 * ROWS));
      scorer.scoreTile(rows, rows, (row, columns) -> columns[0] |= row, read);
      scorer.scoreTile(earlier, rows, null, IGNORED);
      earlier = rows;
    }
  }

  private Column[] numbers(int round) {
    return IntStream.of(1 + round % 4, 20 + 15 * round, 900)
        .mapToObj(bound -> column(LARGE_ROWS, () -> Integer.toString(random.nextInt(bound))))
        .toArray(Column[]::new);
  }

  private static Comparison compare(String field, Condition... conditions) {
    return new Comparison(
        field, Stream.of(conditions).map(c -> new Comparison.Level(c, 1)).toList(), 0);
  }

  private Column[] block(int round, int rows) {
    String stem = round % 4 < 2 ? "collected works " : "";
    return new Column[] {
      column(rows, () -> stem + words(random.nextInt(2, 75))),
      column(rows, () -> words(random.nextInt(2, 24))),
      column(rows, () -> Integer.toString(random.nextInt(1900, 2000)))
    };
  }

  /** Runs of near copies, with some gaps and lists. */
  private Column column(int rows, Supplier<String> values) {
    ColumnBuilder column = new ColumnBuilder();
    String value = values.get();
    for (int row = 0; row < rows; row++) {
      value = random.nextInt(3) == 0 ? values.get() : value;
      int at = random.nextInt(value.length());
      switch (random.nextInt(12)) {
        case 0 -> {}
        case 1 -> List.of(value, value + "0").forEach(column::add);
        case 2 -> column.add(value.substring(0, at) + "é" + value.substring(at + 1));
        case 3, 4, 5 -> column.add(value.substring(0, at) + "1" + value.substring(at));
        default -> column.add(value);
      }
      column.endRow();
    }
    return column.build();
  }

  private String words(int length) {
    String letters = "aeioulnrstbcdhm   ";
    StringBuilder text = new StringBuilder(length).append(letters.charAt(random.nextInt(10)));
    while (text.length() < length) {
      text.append(letters.charAt(random.nextInt(letters.length())));
    }
    return text.toString();
  }
}
