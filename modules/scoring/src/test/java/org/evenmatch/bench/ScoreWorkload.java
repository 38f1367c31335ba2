package org.evenmatch.bench;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.Condition.Exact;
import org.evenmatch.job.Condition.JaroWinkler;
import org.evenmatch.job.Condition.Levenshtein;
import org.evenmatch.job.Condition.TokenJaccard;
import org.evenmatch.job.Condition.Within;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;

/** Seeded kinds of block for the scoring benchmarks. */
public enum ScoreWorkload {
  /** Titles of 23 to 89 letters after a common stem. */
  TITLES,
  /** Titles of 16 to 89 letters with nothing in common. */
  UNLIKE_TITLES,
  /** Titles of 65 to 300 letters after a common stem. */
  LONG_TITLES,
  CYRILLIC,
  CJK,
  /** Titles of 65 to 300 ideographs. */
  LONG_CJK,
  /** Copies of one title, edited so much that their similarities lie around a threshold. */
  NEAR_THRESHOLD,
  /** Names, within two edits. */
  NAMES,
  /** Titles, within 10 or 30 edits. */
  LARGE_EDITS,
  /** Titles of 65 to 300 letters, within 100 edits. */
  LONG_EDITS,
  /** Four kinds of level on one title. */
  MIXED_LEVELS,
  TOKENS,
  /** One to four names, and one to four numbers. */
  LISTS,
  /** Numbers of 30 digits. */
  BIG_DECIMALS,
  /** Title, author, publisher, year and pages. */
  CATALOG,
  /** The same, with 300 titles and publishers. */
  REPETITIVE_CATALOG,
  /** The same as the catalog, with seven more fields. */
  DOZEN_FIELDS;

  /** A compared field and the source of its rows. */
  record Field(List<Condition> levels, Supplier<List<String>> rows) {}

  /** A model with rows for it. */
  public record Block(ScoreModel model, Column[] fields) {}

  private static final List<Condition> TITLE =
      List.of(new Exact(), new JaroWinkler(0.95), new JaroWinkler(0.88));
  private static final List<Condition> NAME = List.of(new Exact(), new Levenshtein(2));
  private static final List<Condition> PUBLISHER = List.of(new Exact(), new JaroWinkler(0.9));
  private static final String STEM = "collected works ";

  public Block block(int rows) {
    List<Comparison> comparisons = new ArrayList<>();
    List<Column> columns = new ArrayList<>();
    for (Field field : fields(new BenchmarkWords(name().hashCode()))) {
      List<Comparison.Level> levels =
          field.levels.stream().map(level -> new Comparison.Level(level, 1)).toList();
      comparisons.add(new Comparison("field" + columns.size(), levels, -1));
      columns.add(Column.of(Stream.generate(field.rows).limit(rows).toList()));
    }
    return new Block(new ScoreModel(0, comparisons), columns.toArray(Column[]::new));
  }

  private List<Field> fields(BenchmarkWords words) {
    Supplier<String> title = () -> STEM + words.text(7, 73);
    Supplier<String> longTitle = () -> STEM + words.text(49, 284);
    Supplier<String> name = () -> words.text(8, 24);
    String original = words.text(60, 60);
    return switch (this) {
      case TITLES -> one(TITLE, title);
      case UNLIKE_TITLES -> one(TITLE, () -> words.text(16, 89));
      case LONG_TITLES -> one(TITLE, longTitle);
      case CYRILLIC -> one(TITLE, () -> BenchmarkWords.cyrillic(title.get()));
      case CJK -> one(TITLE, () -> "中国古典文学" + words.ideographs(4, 40));
      case LONG_CJK -> one(TITLE, () -> "中国古典文学" + words.ideographs(59, 294));
      case NEAR_THRESHOLD -> one(TITLE, () -> words.edited(original, 5));
      case NAMES -> one(NAME, name);
      case LARGE_EDITS -> one(List.of(new Levenshtein(10), new Levenshtein(30)), title);
      case LONG_EDITS -> one(List.of(new Levenshtein(100)), longTitle);
      case MIXED_LEVELS ->
          one(
              List.of(new Exact(), new Levenshtein(3), new TokenJaccard(0.7), new JaroWinkler(0.9)),
              title);
      case TOKENS -> one(List.of(new TokenJaccard(0.8), new TokenJaccard(0.4)), title);
      case LISTS ->
          List.of(
              new Field(List.of(new Levenshtein(1), new JaroWinkler(0.9)), () -> words.list(name)),
              new Field(List.of(new Exact()), () -> words.list(() -> words.number(100_000))));
      case BIG_DECIMALS ->
          one(
              within("0.001", "0.5"),
              () -> "12345678901234567890" + words.number(100) + "." + words.number(1 << 30));
      case CATALOG -> catalog(words, title, name);
      case REPETITIVE_CATALOG -> catalog(words, words.few(300, title), words.few(300, name));
      case DOZEN_FIELDS ->
          Stream.concat(catalog(words, title, name).stream(), extras(words, name)).toList();
    };
  }

  private static List<Field> catalog(
      BenchmarkWords words, Supplier<String> title, Supplier<String> publisher) {
    Supplier<String> author = words.few(3, () -> words.text(10, 16));
    return List.of(
        new Field(TITLE, words.gaps(0, title)),
        new Field(NAME, words.gaps(0, () -> words.edited(author.get(), words.oneIn(10) ? 1 : 0))),
        new Field(PUBLISHER, words.gaps(8, publisher)),
        new Field(within("0", "1"), words.gaps(5, () -> words.number(175))),
        new Field(within("2"), words.gaps(10, () -> words.number(860))));
  }

  private static Stream<Field> extras(BenchmarkWords words, Supplier<String> name) {
    List<Condition> exact = List.of(new Exact());
    return Stream.of(
        new Field(exact, words.gaps(2, words.few(3, name))),
        new Field(exact, words.gaps(10, words.few(8, name))),
        new Field(NAME, words.gaps(20, words.few(40, name))),
        new Field(PUBLISHER, words.gaps(50, name)),
        new Field(List.of(new TokenJaccard(0.5)), words.gaps(30, () -> words.text(20, 60))),
        new Field(within("0", "2"), words.gaps(20, () -> words.number(15))),
        new Field(exact, () -> words.list(() -> words.number(100_000))));
  }

  private static List<Field> one(List<Condition> levels, Supplier<String> values) {
    return List.of(new Field(levels, () -> List.of(values.get())));
  }

  private static List<Condition> within(String... distances) {
    return Stream.of(distances).<Condition>map(d -> new Within(new BigDecimal(d))).toList();
  }

  /** Prints the first field of a workload, one value a line, for other programs to score. */
  public static void main(String[] arguments) {
    Column column = valueOf(arguments[0]).block(Integer.parseInt(arguments[1])).fields()[0];
    IntStream.range(0, column.values()).mapToObj(column::text).forEach(System.out::println);
  }
}
