package org.evenmatch.score;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.junit.jupiter.api.Test;

/** Tags, signatures and memos may only save work. {@link FastScorerTest} has the usual blocks. */
class PairScorerTest {
  private static final int SEEDS = Integer.getInteger("evenmatch.seeds", 150);

  private static final List<Condition> CONDITIONS =
      List.of(
          new Condition.Exact(),
          new Condition.FirstWords(),
          new Condition.Levenshtein(0),
          new Condition.Levenshtein(1),
          new Condition.Levenshtein(2),
          new Condition.Levenshtein(5),
          new Condition.JaroWinkler(0.97),
          new Condition.JaroWinkler(0.8),
          new Condition.TokenOverlap(1),
          new Condition.TokenOverlap(0.5),
          new Condition.TokenJaccard(1),
          new Condition.TokenJaccard(0.4),
          new Condition.Within(BigDecimal.ONE));

  /** One scorer takes several sets of columns, with pairs in any order and a window of any size. */
  @Test
  void anyPairsInAnyMemory() {
    for (int seed = 0; seed < SEEDS / 3; seed++) {
      RandomBlocks blocks = new RandomBlocks(seed);
      ScoreModel model = blocks.model(1 + seed % 6);
      PairScorer scorer = new PairScorer(model, 1L << (8 + seed % 20));
      for (int rows : new int[] {3, 1500, 40}) {
        check(scorer, model, blocks.rows(model, rows, 33), 400, seed);
      }
    }
  }

  @Test
  void textsThatDifferOnlyWhereNoTagLooks() {
    String base = "abcdefghijklmnopqrstuvwxyz0123456789";
    List<List<String>> rows = new ArrayList<>();
    for (int length : new int[] {7, 8, 15, 16, 36}) {
      String text = base.substring(0, length);
      rows.add(List.of(text));
      for (int at = 0; at < length; at++) {
        rows.add(List.of(text.substring(0, at) + "_" + text.substring(at + 1)));
      }
    }
    // Tags have only the low bits of a length, and pad with zeros.
    Stream.of(
            "a",
            "a\0",
            "\0a",
            "a".repeat(7),
            "a".repeat(71),
            "a".repeat(135),
            "7",
            "1" + "0".repeat(64) + "7")
        .forEach(text -> rows.add(List.of(text)));
    checkEachCondition(rows);
  }

  /** Long lists have filters of hashes, in which a repeated word must count once. */
  @Test
  void repeatedWordsAgainstLongLists() {
    String many = String.join(" ", IntStream.range(0, 50).mapToObj(i -> "w" + i).toList());
    checkEachCondition(
        List.of(
            List.of(many),
            List.of(many, "x"),
            List.of("w1 w2" + " x".repeat(9)),
            List.of("w1" + " w1".repeat(60)),
            List.of("w1 x y z")));
  }

  @Test
  void listsThatCutTheSameBytesDifferently() {
    checkEachCondition(
        List.of(
            List.of("123456"),
            List.of("12", "3456"),
            List.of("1234", "56"),
            List.of("12", "34", "56"),
            List.of("123", "456"),
            List.of("123", "456"),
            List.of("456", "123"),
            List.of("123456")));
  }

  /** These code points share their first bytes, or their last. */
  @Test
  void editsInsideCodePoints() {
    Random random = new Random(1);
    List<String> letters = List.of("a", "é", "è", "ũ", "€", "₭", "😀", "😁", "𠀀");
    checkEachCondition(
        generate(90, () -> List.of(draw(random, letters, 1 + random.nextInt(4), ""))));
  }

  @Test
  void listsWithMoreWordsThanASignatureHasBits() {
    Random random = new Random(2);
    List<String> words =
        IntStream.range(0, 300).mapToObj(word -> "w".repeat(word % 20) + word).toList();
    checkEachCondition(
        generate(
            16,
            () ->
                generate(
                    1 + random.nextInt(24),
                    () -> draw(random, words, 1 + random.nextInt(6), " "))));
  }

  @Test
  void moreFieldsAndDigitBitsThanALongHas() {
    Random random = new Random(3);
    List<Comparison> comparisons = new ArrayList<>();
    for (int c = 0; c < 26; c++) {
      String own = "f" + c;
      comparisons.add(
          new Comparison(
              own,
              Stream.of("a", "b", "c")
                  .map(other -> new Comparison.Level(new Condition.Exact(), 1, own + other))
                  .toList(),
              0));
    }
    ScoreModel model = new ScoreModel(0, comparisons);
    List<List<String>> values = List.of(List.of(), List.of("x"), List.of("y"), List.of("z"));
    Column[] fields =
        model.fields().stream()
            .map(_ -> Column.of(generate(30, () -> values.get(random.nextInt(values.size())))))
            .toArray(Column[]::new);
    check(new PairScorer(model, 1 << 24), model, fields, 300, 3);
  }

  /** Scores all pairs under each condition alone, and under all at once on two equal fields. */
  private static void checkEachCondition(List<List<String>> rows) {
    int size = rows.size();
    int[] left = IntStream.range(0, size * size).map(pair -> pair / size).toArray();
    int[] right = IntStream.range(0, size * size).map(pair -> pair % size).toArray();
    List<ScoreModel> models = new ArrayList<>();
    List<Comparison> all = new ArrayList<>();
    for (Condition condition : CONDITIONS) {
      List<Comparison.Level> level = List.of(new Comparison.Level(condition, 1));
      models.add(new ScoreModel(0, List.of(new Comparison("f", level, 0))));
      all.addAll(List.of(new Comparison("f", level, 0), new Comparison("g", level, 0)));
    }
    models.add(new ScoreModel(0, all));
    for (ScoreModel model : models) {
      Column[] fields = model.fields().stream().map(_ -> Column.of(rows)).toArray(Column[]::new);
      check(new PairScorer(model, 1 << 24), model, fields, left, right);
    }
  }

  private static void check(
      PairScorer scorer, ScoreModel model, Column[] fields, int pairs, int seed) {
    Random random = new Random(seed);
    int rows = fields[0].rows();
    check(
        scorer,
        model,
        fields,
        random.ints(pairs, 0, rows).toArray(),
        random.ints(pairs, 0, rows).toArray());
  }

  private static void check(
      PairScorer scorer, ScoreModel model, Column[] fields, int[] left, int[] right) {
    long[] outcomes = new long[left.length];
    scorer.score(fields, left, right, left.length, outcomes);
    ReferenceScorer reference = new ReferenceScorer(model);
    for (int pair = 0; pair < left.length; pair++) {
      assertThat(outcomes[pair])
          .as("rows %d and %d, %s", left[pair], right[pair], model)
          .isEqualTo(reference.outcome(fields, left[pair], fields, right[pair]));
    }
  }

  private static <T> List<T> generate(int count, Supplier<T> supplier) {
    return Stream.generate(supplier).limit(count).toList();
  }

  private static String draw(Random random, List<String> parts, int count, String separator) {
    return random
        .ints(count, 0, parts.size())
        .mapToObj(parts::get)
        .collect(Collectors.joining(separator));
  }
}
