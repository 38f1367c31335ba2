package org.evenmatch.score;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.bench.ScoreWorkload;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.junit.jupiter.api.Test;

/** The fast paths must give the reference's outcome for every pair. */
class FastScorerTest {
  private static final int SEEDS = Integer.getInteger("evenmatch.seeds", 150);
  private static final double KEPT = 9.25;

  /** Runs the checks that depend on the size of vectors, for {@link VectorSizesIT}. */
  @SuppressWarnings("JUnitMethodInvoked")
  public static void main(String[] arguments) {
    Scorers.warmUp();
    FastScorerTest test = new FastScorerTest();
    test.smallBlocksOfEveryKind();
    test.blocksThatFillSeveralLaneGroups();
    test.aDozenFields();
    test.blocksThatFillSeveralVectorsOfBits();
    test.textsTooLargeForTheLanes();
    new SwappedLettersTest().aSwapAtEveryPlaceOnTheEdgeOfTheBand();
  }

  @Test
  void theBenchmarksBlocks() {
    for (ScoreWorkload workload : ScoreWorkload.values()) {
      ScoreWorkload.Block block = workload.block(40);
      check(block.model(), block.fields(), 0);
    }
  }

  @Test
  void smallBlocksOfEveryKind() {
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomBlocks blocks = new RandomBlocks(seed);
      ScoreModel model = blocks.model(1 + seed % 3);
      check(model, blocks.rows(model, 2 + seed % 23, 300), seed);
    }
  }

  @Test
  void blocksThatFillSeveralLaneGroups() {
    for (int seed = 0; seed < SEEDS / 5; seed++) {
      RandomBlocks blocks = new RandomBlocks(-seed);
      ScoreModel model = blocks.model(1);
      check(model, blocks.rows(model, 63 + seed % 30 * 3, 70), seed);
    }
  }

  /** A few values are too long for the kernels, have too many words, or bring too many letters. */
  @Test
  void blocksThatFillSeveralVectorsOfBits() {
    for (int seed = 0; seed < SEEDS / 30; seed++) {
      ScoreModel model =
          oneField(
              new Condition.Levenshtein(seed % 2),
              new Condition.Levenshtein(List.of(3, 12, 31).get(seed % 3)),
              new Condition.TokenOverlap(seed % 2 == 0 ? 1 : 0.5));
      Random random = new Random(seed);
      String words =
          IntStream.range(0, 125 + seed).mapToObj(w -> "w" + w).collect(Collectors.joining(" "));
      String wide = new String(random.ints(140, 0x4E00, 0x9FFF).toArray(), 0, 140);
      String longest = "a".repeat(400);
      Column odd =
          Column.of(
              Stream.of(words, words + " x", wide, wide + "a", longest, longest + "b")
                  .map(List::of)
                  .toList());
      Column all = Column.concatenate(List.of(new RandomBlocks(seed).rows(model, 560, 14)[0], odd));
      int[] order = IntArrays.shuffle(IntStream.range(0, all.rows()).toArray(), random);
      check(model, select(new Column[] {all}, order, 0, order.length), seed);
    }
  }

  /** The second field is a filtered copy of the first, but with some seeds for one row. */
  @Test
  void editDistancesOfAFieldAndItsCopy() {
    for (int seed = 0; seed < SEEDS / 6; seed++) {
      ScoreModel text = oneField(new Condition.Levenshtein(1), new Condition.Levenshtein(6));
      List<Comparison.Level> levels =
          List.of(
              new Comparison.Level(new Condition.Levenshtein(2), 2),
              new Comparison.Level(new Condition.Levenshtein(4 + seed % 3), 1));
      ScoreModel model =
          new ScoreModel(
              0, List.of(text.comparisons().getFirst(), new Comparison("copy", levels, -1)));
      Column random = new RandomBlocks(seed).rows(text, 110, 30)[0];
      List<List<String>> rows = new ArrayList<>();
      IntStream.range(0, random.rows()).forEach(row -> rows.add(random.texts(row)));
      if (seed % 2 == 1) {
        rows.replaceAll(FastScorerTest::withEndings);
      }
      rows.addFirst(List.of("a".repeat(401)));
      rows.add(List.of("a".repeat(398), "a".repeat(403)));
      Random filter = new Random(seed);
      List<List<String>> copy = new ArrayList<>();
      rows.forEach(row -> copy.add(row.stream().filter(_ -> filter.nextInt(4) > 0).toList()));
      if (seed % 4 == 3) {
        copy.set(5, rows.get(70));
      }
      check(model, new Column[] {Column.of(rows), Column.of(copy)}, seed);
    }
  }

  @Test
  void onlyWeightsThatAddUpExactlyAreCountedByScore() {
    Column[] fields = {Column.of(List.of(List.of("a"), List.of("a")))};
    for (double weight : new double[] {3, -0.125, 30_000, 0.1, 40_000, 1e300}) {
      Comparison.Level level = new Comparison.Level(new Condition.Exact(), weight);
      ScoreModel model = new ScoreModel(-7, List.of(new Comparison("text", List.of(level), 0)));
      Scorer scorer = new FastScorer(model, 1 << 20, 0);
      Scorer.Rows rows = scorer.prepare(fields);
      List<CodePage> pages = new ArrayList<>();
      scorer.scoreTile(rows, rows, null, (_, _, _, _, page) -> pages.add(page));
      assertThat(new Outcomes(model).maxScore(pages.getFirst())).isEqualTo(-7 + weight);
      assertThat(pages.getFirst().isFactored()).isTrue();
      assertThat(pages.getFirst().countsByScore()).isEqualTo(weight != 0.1 && weight <= 30_000);
    }
  }

  @Test
  void longListsOfLikeValues() {
    for (int seed = 0; seed < SEEDS / 10; seed++) {
      Condition contained = new Condition.TokenOverlap(1);
      ScoreModel model =
          seed % 5 == 4 ? oneField(new Condition.Exact(), contained) : oneField(contained);
      check(model, new Column[] {RandomLists.column(seed, 27)}, seed, 1 << (16 + seed % 3 * 4));
    }
  }

  @Test
  void stemsInSeveralGroupsOfLanes() {
    for (int seed = 0; seed < SEEDS / 50; seed++) {
      Random random = new Random(seed);
      ScoreModel model =
          oneField(new Condition.Levenshtein(seed % 2), new Condition.Levenshtein(2 + seed % 5));
      List<List<String>> rows =
          Stream.generate(() -> random.ints(random.nextInt(4, 14), 'a', 'd').toArray())
              .limit(600)
              .map(letters -> withEndings(List.of(new String(letters, 0, letters.length))))
              .toList();
      check(model, new Column[] {Column.of(rows)}, seed);
    }
  }

  @Test
  void aPageWithTooManyOutcomesIsWeighedInBands() {
    RandomBlocks blocks = new RandomBlocks(2);
    ScoreModel model = blocks.model(6);
    ScoreModel inexact = new ScoreModel(0.1, model.comparisons());
    Scorer scorer = new FastScorer(model, 1 << 28, 0);
    Scorer.Rows rows = scorer.prepare(blocks.rows(model, 90, 8));
    List<CodePage> pages = new ArrayList<>();
    scorer.scoreTile(
        rows,
        rows,
        exclusions((r, c) -> (r + c) % 7 == 0, 90),
        (_, _, _, _, page) -> pages.add(page));
    List<long[]> bands = new ArrayList<>();

    new PageWeigher(inexact, KEPT, 1 << 16)
        .weigh(
            pages.getFirst(),
            new MaskedPlaces(new BitSet(), new BitSet(), 90),
            (_, band, _) -> bands.add(read(new Outcomes(inexact), band, 90)));

    assertThat(pages.getFirst().countsByScore()).isTrue();
    assertThat(bands).hasSizeGreaterThan(3);
    assertThat(bands.stream().flatMapToLong(LongStream::of).toArray())
        .isEqualTo(read(new Outcomes(model), pages.getFirst(), 90));
  }

  @Test
  void aDozenFields() {
    RandomBlocks blocks = new RandomBlocks(1);
    ScoreModel model = blocks.model(14);
    check(model, blocks.rows(model, 70, 12), 1);
  }

  @Test
  void blocksOfSeveralStrips() {
    for (int seed = 0; seed < SEEDS / 15; seed++) {
      RandomBlocks blocks = new RandomBlocks(seed);
      ScoreModel model = blocks.model(1 + seed % 4);
      check(model, blocks.rows(model, 200 + seed * 20 % 200, 5), seed, 1 << (10 + seed % 8));
    }
  }

  /** Ordered rows of few values make bands, and so reference rows that many rows share. */
  @Test
  void orderedBlocksOfRepeatedRows() {
    for (int seed = 0; seed < SEEDS / 5; seed++) {
      RandomBlocks blocks = new RandomBlocks(seed);
      ScoreModel model = blocks.model(1 + seed % 5);
      Column[] fields = blocks.rows(model, 40, 8);
      Random random = new Random(seed);
      int size = seed == 0 ? 1700 : 300;
      Arrays.setAll(
          fields,
          f -> fields[f].select(random.ints(size, 0, 1 + random.nextInt(40)).toArray(), 0, size));
      check(
          model,
          select(fields, Scorers.create(model).order(fields), 0, size),
          seed,
          seed % 3 < 2 ? 1 << 28 : 1 << 18);
    }
  }

  @Test
  void textsTooLargeForTheLanes() {
    Random random = new Random(3);
    String wide = new String(random.ints(1500, 0x4E00, 0x9FFF).toArray(), 0, 1500);
    String longest = "ab".repeat(4097);
    List<String> texts =
        List.of("ab", "b", wide, "x" + wide, wide.substring(9), wide.substring(800), longest);
    Column[] fields = {Column.of(texts.stream().map(List::of).toList())};
    check(oneField(new Condition.JaroWinkler(0.999), new Condition.JaroWinkler(0.6)), fields, 3);
    check(oneField(new Condition.Levenshtein(1), new Condition.Levenshtein(8192)), fields, 3);
  }

  @Test
  void aModelWithoutComparisons() {
    check(new ScoreModel(1, List.of()), new Column[] {Column.missing(40)}, 4);
  }

  @Test
  void orderIsARepeatablePermutation() {
    RandomBlocks blocks = new RandomBlocks(5);
    ScoreModel model = blocks.model(6);
    Column[] fields = blocks.rows(model, 700, 12);
    int[] order = Scorers.create(model).order(fields);
    assertThat(order).isEqualTo(Scorers.create(model).order(fields));
    assertThat(IntStream.of(order).sorted().toArray()).isEqualTo(IntStream.range(0, 700).toArray());
  }

  @Test
  void aBlockOfDistinctTitlesIsCutByTheirLength() {
    ScoreWorkload.Block block = ScoreWorkload.CATALOG.block(2000);
    Scorer scorer = Scorers.create(block.model());
    Column titles = block.fields()[0];
    int[] order = scorer.sort(block.fields(), scorer.sortFields(block.fields(), 100_000));
    assertThat(
            IntStream.of(order)
                .filter(row -> titles.count(row) > 0)
                .map(row -> titles.rowStarts()[row])
                .map(value -> titles.start(value + 1) - titles.start(value))
                .toArray())
        .isSorted();
  }

  @Test
  void distinctValuesAreEstimatedToCostMoreThanRepeatedOnes() {
    ScoreWorkload.Block distinct = ScoreWorkload.CATALOG.block(2000);
    Scorer scorer = Scorers.create(distinct.model());
    assertThat(scorer.cost(distinct.fields()))
        .isGreaterThan(3 * scorer.cost(ScoreWorkload.REPETITIVE_CATALOG.block(2000).fields()));
  }

  /** Follows most values with one that continues it. */
  private static List<String> withEndings(List<String> stems) {
    return stems.stream()
        .flatMap(stem -> Stream.of(stem, stem + "aé baab".substring(0, stem.hashCode() & 7)))
        .distinct()
        .toList();
  }

  private static ScoreModel oneField(Condition... conditions) {
    List<Comparison.Level> levels =
        Stream.of(conditions).map(condition -> new Comparison.Level(condition, 1)).toList();
    return new ScoreModel(0, List.of(new Comparison("text", levels, 0)));
  }

  /** Scores the rows as pairs, as one tile, and as a tile between two parts with exclusions. */
  static void check(ScoreModel model, Column[] fields, int seed) {
    check(model, fields, seed, 1 << 28);
  }

  private static void check(ScoreModel model, Column[] fields, int seed, long memory) {
    int size = fields[0].rows();
    ReferenceScorer reference = new ReferenceScorer(model);
    Scorer scorer = new FastScorer(model, memory);
    int[] all = IntStream.range(0, size).toArray();
    long[][] expected = new long[size][size];
    for (int row = 0; row < size; row++) {
      for (int other = 0; other < row; other++) {
        expected[row][other] = reference.outcome(fields, row, fields, other);
        expected[other][row] = expected[row][other];
      }
    }
    for (int row = 0; row < size; row++) {
      int[] left = new int[size];
      Arrays.fill(left, row);
      long[] outcomes = new long[size];
      scorer.scorePairs(fields, left, all, size, outcomes);
      outcomes[row] = 0;
      assertThat(outcomes).as("seed %d, row %d, %s", seed, row, model).isEqualTo(expected[row]);
    }
    for (long fewOutcomes : new long[] {0, Long.MAX_VALUE}) {
      checkTiles(model, () -> new FastScorer(model, memory, fewOutcomes), fields, expected, seed);
    }
    if (size <= 300) {
      ScoreModel inexact = new ScoreModel(model.prior() + 0.1, model.comparisons());
      checkTiles(inexact, () -> new FastScorer(inexact, memory, 0), fields, expected, seed);
    }
  }

  private static void checkTiles(
      ScoreModel model, Supplier<Scorer> scorers, Column[] fields, long[][] expected, int seed) {
    int size = fields[0].rows();
    int[] all = IntStream.range(0, size).toArray();
    Scorer scorer = scorers.get();
    scorer.keepFrom(KEPT);
    BiPredicate<Integer, Integer> excluded =
        (r, c) -> seed % 2 == 0 && (r / (1 + seed % 8) * 31 + c) / 3 % 5 < 1 + seed % 3 * 3 / 2;
    Scorer.Rows rows = scorer.prepare(fields);
    assertTile(tile(model, scorer, rows, rows, null), expected, 0, (r, c) -> c <= r, seed);
    assertTile(
        tile(model, scorer, rows, rows, exclusions(excluded, size)),
        expected,
        0,
        excluded.or((r, c) -> c <= r),
        seed);

    int cut = size / 3;
    Scorer.Rows left = scorer.prepare(select(fields, all, 0, cut));
    Scorer.Rows right = scorers.get().prepare(select(fields, all, cut, size));
    assertTile(
        tile(model, scorer, left, right, seed % 2 == 0 ? exclusions(excluded, right.size()) : null),
        expected,
        cut,
        excluded,
        seed);
  }

  private static Scorer.Exclusions exclusions(BiPredicate<Integer, Integer> excluded, int columns) {
    return (r, bits) ->
        IntStream.range(0, columns)
            .filter(c -> excluded.test(r, c))
            .forEach(c -> bits[c >> 6] |= 1L << c);
  }

  private static void assertTile(
      long[][] tile,
      long[][] expected,
      int firstColumn,
      BiPredicate<Integer, Integer> skipped,
      int seed) {
    for (int r = 0; r < tile.length; r++) {
      long[] wanted = new long[tile[r].length];
      for (int c = 0; c < wanted.length; c++) {
        wanted[c] = skipped.test(r, c) ? Scorer.SKIPPED : expected[r][firstColumn + c];
      }
      assertThat(tile[r]).as("seed %d, tile row %d", seed, r).isEqualTo(wanted);
    }
  }

  private static Column[] select(Column[] fields, int[] order, int from, int to) {
    return Stream.of(fields).map(field -> field.select(order, from, to)).toArray(Column[]::new);
  }

  private static long[][] tile(
      ScoreModel model,
      Scorer scorer,
      Scorer.Rows left,
      Scorer.Rows right,
      Scorer.Exclusions exclusions) {
    long[][] tile = new long[left.size()][right.size()];
    Stream.of(tile).forEach(row -> Arrays.fill(row, Scorer.SKIPPED));
    scorer.scoreTile(
        left,
        right,
        exclusions,
        (firstRow, rows, firstColumn, columns, page) -> {
          long[] places = read(new Outcomes(model), page, columns);
          assertThat(places).hasSize(rows * columns);
          for (int row = 0; row < rows; row++) {
            System.arraycopy(places, row * columns, tile[firstRow + row], firstColumn, columns);
          }
        });
    return tile;
  }

  /** A page's outcomes as stored. Its scores, its bitmaps and its kept places must agree. */
  private static long[] read(Outcomes outcomes, CodePage fresh, int columns) {
    ByteWriter out = new ByteWriter();
    fresh.writeTo(out);
    CodePage page = CodePage.readFrom(new ByteReader(out.toArray()));
    assertThat(page.outcomes()).isEqualTo(fresh.outcomes());
    long[] listed = CodePageTest.places(page);
    long[] places = listed.clone();
    boolean[] wanted = new boolean[page.outcomes().length];
    for (int i = 0; i < wanted.length; i++) {
      wanted[i] = page.hasPairs(i);
    }
    CodePage.Levels levels = page.levels();
    page.scan(wanted, (place, index) -> places[place] = levels.outcome(place, index));
    assertThat(scores(outcomes, listed)).isEqualTo(scores(outcomes, places));

    LongPredicate isKept = each -> each != Scorer.SKIPPED && outcomes.score(each) >= KEPT;
    int[] kept = IntStream.range(0, listed.length).filter(at -> isKept.test(listed[at])).toArray();
    for (int i = 0; i < wanted.length; i++) {
      wanted[i] = isKept.test(page.outcomes()[i]);
    }
    for (CodePage either : List.of(fresh, page)) {
      IntArrayList found = new IntArrayList();
      either.scan(wanted, (at, index) -> found.add(listed[at] == page.outcomes()[index] ? at : -1));
      assertThat(found.toIntArray()).isEqualTo(kept);
    }

    LongToIntFunction plane = each -> Math.floorMod(Long.hashCode(each) / 7, 3) - 1;
    long[] planes = new long[listed.length];
    RowBits.scan(
        page,
        columns,
        2,
        LongStream.of(page.outcomes()).mapToInt(plane).toArray(),
        (row, bits) -> {
          for (int c = 0; c < columns; c++) {
            long second = bits[RowBits.words(columns) + (c >> 6)] >>> c & 1;
            planes[row * columns + c] = (bits[c >> 6] >>> c & 1) + 2 * second - 1;
          }
        });
    assertThat(planes).isEqualTo(LongStream.of(listed).map(plane::applyAsInt).toArray());
    return places;
  }

  private static double[] scores(Outcomes outcomes, long[] places) {
    return LongStream.of(places)
        .mapToDouble(
            outcome -> outcome == Scorer.SKIPPED ? Double.MIN_VALUE : outcomes.score(outcome))
        .toArray();
  }
}
