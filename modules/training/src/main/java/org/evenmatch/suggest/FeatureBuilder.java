package org.evenmatch.suggest;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.record.Column;
import org.evenmatch.suggest.Feature.Kind;
import org.evenmatch.suggest.Feature.Step;
import org.evenmatch.suggest.Feature.Test;

/** Tells one column's kind by its values, and gives it the levels and keys of that kind. */
final class FeatureBuilder {
  /** Of a longer value, only so many characters are compared. */
  static final int LONGEST = 300;

  private static final String EXACT = "exact: true";
  private static final String FILLERS = "{missing: [unknown, \"null\", none, n a, na, nan]}";

  private static final Pattern EMAIL = Pattern.compile("\\S+@\\S+");
  private static final Pattern YEAR = Pattern.compile("\\D{0,3}(1[5-9]|20)\\d\\d(\\.0+)?\\D{0,3}");
  private static final Pattern COUNT = Pattern.compile("\\d{1,3}(\\.0+)?");
  private static final Pattern AMOUNT =
      Pattern.compile("\\p{Sc}? ?-?\\d+([., \\u00a0\\u202f']\\d{3})*([.,]\\d+)? ?\\p{Sc}?");
  private static final Pattern FRACTION = Pattern.compile(".*[.,]\\d*[1-9].*|.*\\p{Sc}.*");
  private static final Pattern DIGITS = Pattern.compile("\\d+");

  /** With a comma, only the whole units count. A number with groups of digits is missing. */
  private static final String NUMBER =
      "{extract: '^[^\\d-]{0,4}(-?\\d+(?:\\.\\d+)?)(?:,\\d\\d?)?[^\\d.,]*$'}";

  private static final Pattern GROUPED = Pattern.compile(".*\\d([,\\p{Z}']\\d{3}|\\.\\d{3}[.,]).*");

  /** The whole units of a number with groups of digits. */
  private static final String UNITS =
      "{extract: '^\\D{0,4}([0-9]+(?:[.,\\pZ''][0-9]{3})*)(?:[.,]\\d\\d?)?\\D*$'}";

  /** Of two formats that fit equally many values, the first is taken. */
  private static final List<String> DATE_FORMATS =
      List.of(
          "yyyy-M-d",
          "yyyy/M/d",
          "yyyyMMdd",
          "d/M/yyyy",
          "M/d/yyyy",
          "d.M.yyyy",
          "d-M-yyyy",
          "M-d-yyyy",
          "d MMM yyyy",
          "d MMMM yyyy",
          "d-MMM-yyyy",
          "MMM d, yyyy",
          "MMMM d, yyyy",
          "yyyy-MM-dd HH:mm:ss",
          "yyyy-MM-dd'T'HH:mm:ss");

  /** Overlap forgives added words, and Jaccard's index tells the better of two such pairs. */
  private static final List<String> BY_MANY_WORDS =
      List.of(
          "token_jaccard: 0.8",
          "token_jaccard: 0.65",
          "token_overlap: 1",
          "token_jaccard: 0.5",
          "token_overlap: 0.8",
          "token_jaccard: 0.4",
          "token_overlap: 0.65",
          "token_jaccard: 0.3",
          "token_overlap: 0.5",
          "token_overlap: 0.3");

  private static final List<String> BY_FEW_WORDS =
      List.of("token_overlap: 1", "token_overlap: 0.5");

  private static final int LONG_TEXT_WORDS = 25;

  /** A job file lists at most so many common words of one field. */
  private static final int MOST_COMMON = 600;

  private final SampleTable table;
  private final DraftField raw;
  private final DraftField plain;
  private final DraftField tight;
  private final ValueProfile profile;
  private final List<DraftField> keys = new ArrayList<>();
  private final List<Test> comparisons = new ArrayList<>();

  /** {@code raw} is the column as it was loaded, with only its {@link KnownValues}. */
  FeatureBuilder(SampleTable table, DraftField raw) {
    this.table = table;
    this.raw = raw;
    plain = plain(raw);
    tight = plain.then("tight", "squeeze");
    profile = new ValueProfile(table.values(plain));
  }

  static DraftField plain(DraftField raw) {
    return raw.then("plain", "{prefix: " + LONGEST + "}", "letters", "fold", FILLERS);
  }

  List<String> columns() {
    return raw.columns();
  }

  ValueProfile profile() {
    return profile;
  }

  boolean isLongText() {
    return profile.words() >= LONG_TEXT_WORDS;
  }

  Feature build() {
    List<String> formats = profile.digitShare() > 0.3 ? dateFormats() : List.of();
    Kind kind = formats.isEmpty() ? kind() : Kind.DATE;
    switch (kind) {
      case NAME -> name();
      case TEXT -> text();
      case CODE -> code();
      case DATE -> date(formats);
      case CATEGORY -> compare(whole(tight), Stream.of(new Step(tight, EXACT)));
      case YEAR -> near(whole(raw.then("year", "year")), Stream.of("0", "1"));
      case COUNT -> near(whole(raw.then("number", NUMBER)), Stream.of("0", "1"));
      case AMOUNT -> amount();
    }
    double filled = (double) profile.filled / table.rows();
    double bits = -StrictMath.log(profile.chance() + 1.0 / table.rows()) / StrictMath.log(2);
    return new Feature(
        kind, plain, List.copyOf(keys), List.copyOf(comparisons), filled * bits, null);
  }

  private Kind kind() {
    // The fillers are dropped as they are spelled, so that they do not spoil a column of numbers.
    ValueProfile typed =
        new ValueProfile(
            table.values(
                raw.then("typed", "lower", "{missing: [\"null\", none, n/a, na, nan, \"-\"]}")));
    double words = profile.words();
    if (typed.share(EMAIL) > 0.7) {
      return Kind.CODE;
    }
    if (typed.share(YEAR) > 0.9) {
      return Kind.YEAR;
    }
    if (typed.share(COUNT) > 0.9) {
      return Kind.COUNT;
    }
    if (typed.share(AMOUNT) > 0.9 && typed.share(FRACTION) > 0.2) {
      return Kind.AMOUNT;
    }
    if (profile.chance() > 0.03 && words < 2 && profile.rarerThan(3) < 0.1) {
      return Kind.CATEGORY;
    }
    if (profile.digitShare() > 0.4 && words <= 4.5) {
      return Kind.CODE;
    }
    return words < 1.6 ? Kind.NAME : Kind.TEXT;
  }

  private void name() {
    compare(
        whole(tight),
        Stream.concat(
            equal(tight),
            steps(tight, "damerau_levenshtein: 1", "jaro_winkler: 0.88", "jaro_winkler: 0.75")));
    prefixes(2, 4);
  }

  private void code() {
    ValueProfile codes = new ValueProfile(table.values(whole(tight)));
    Stream<Step> same = equal(tight);
    if (codes.share(DIGITS) > 0.9 && codes.length() > 9 && lengthsVary(codes)) {
      // Telephone numbers come with and without their country's code.
      DraftField end = tight.then("end", "{extract: '\\d{9}$'}");
      keys.add(end);
      same = Stream.concat(same, steps(end, EXACT));
    }
    compare(tight, Stream.concat(same, typingErrors(codes.length())));
    prefixes(3, 5);
  }

  private static boolean lengthsVary(ValueProfile codes) {
    int usual = (int) Math.round(codes.length());
    return codes.share(Pattern.compile(".{" + usual + "}")) < 0.95;
  }

  private void date(List<String> formats) {
    DraftField day = formats.size() == 1 ? tight : raw.then("day", dateStep(formats));
    compare(
        tight,
        Stream.of(
                equal(whole(day)),
                day.equals(tight) ? Stream.<Step>empty() : steps(tight, EXACT),
                typingErrors(8))
            .flatMap(levels -> levels));
    keys.add(raw.then("year", "year"));
  }

  private Stream<Step> typingErrors(double length) {
    return IntStream.of(1, 2)
        .filter(edits -> length > 3 * edits + 0.5)
        .mapToObj(edits -> new Step(tight, "damerau_levenshtein: " + edits));
  }

  /** The formats that the column's dates have, most frequent first. None if it holds no dates. */
  private List<String> dateFormats() {
    Column some =
        Column.of(
            new ValueProfile(table.values(raw)).some.stream().limit(500).map(List::of).toList());
    List<String> chosen = new ArrayList<>();
    int read = 0;
    while (true) {
      List<Integer> reads =
          DATE_FORMATS.stream()
              .map(format -> Stream.concat(chosen.stream(), Stream.of(format)).toList())
              .map(formats -> SampleTable.apply(List.of(dateStep(formats)), List.of(some)).values())
              .toList();
      int most = reads.stream().max(Comparator.naturalOrder()).orElseThrow();
      if (most - read <= some.rows() / 50) {
        return read > 0.7 * some.rows() ? chosen : List.of();
      }
      chosen.add(DATE_FORMATS.get(reads.indexOf(most)));
      read = most;
    }
  }

  private static String dateStep(List<String> formats) {
    return "{date: %s}".formatted(YamlText.list(formats));
  }

  /** Zero stands for an unknown amount. Near is what few random pairs are. */
  private void amount() {
    String zero = "{missing: ['0', '0.0', '0.00']}";
    DraftField number =
        whole(
            new ValueProfile(table.values(raw)).share(GROUPED) > 0.02
                ? raw.then("number", UNITS, "fold", "squeeze", zero)
                : raw.then("number", NUMBER, zero));
    List<Double> numbers =
        new ValueProfile(table.values(number)).some.stream().map(Double::parseDouble).toList();
    double[] gaps =
        IntStream.range(1, numbers.size())
            .mapToDouble(n -> Math.abs(numbers.get(n) - numbers.get(n - 1)))
            .filter(gap -> gap > 0 && Double.isFinite(gap))
            .sorted()
            .toArray();
    Stream<String> distances =
        Stream.of(0.03, 0.15, 0.4)
            .filter(_ -> gaps.length > 0)
            .map(share -> new BigDecimal(gaps[(int) (share * gaps.length)], new MathContext(2)))
            .map(gap -> gap.stripTrailingZeros().toPlainString());
    near(number, Stream.concat(Stream.of("0"), distances).distinct());
  }

  private void near(DraftField number, Stream<String> distances) {
    compare(number, distances.map(distance -> new Step(number, "within: " + distance)));
  }

  private void text() {
    whole(tight);
    prefixes(4, 10);
    DraftField keywords = plain.then("keywords", "keywords");
    keys.add(keywords.then("sorted", "sort_words"));
    Stream<Step> byWords =
        (profile.words() > 4 ? BY_MANY_WORDS : BY_FEW_WORDS)
            .stream().map(condition -> new Step(keywords, condition));
    compare(
        keywords,
        Stream.of(equal(tight), steps(tight, "damerau_levenshtein: 2"), byWords)
            .flatMap(levels -> levels));
    if (!isLongText()) {
      uncommon(keywords.then("words", "words"), "word");
      uncommon(keywords.then("pairs", "word_pairs", "squeeze"), "pair");
      modelNumbers();
    }
  }

  /** Offers a list as a key: whole, and without the values that would make the largest blocks. */
  private void uncommon(DraftField list, String suffix) {
    keys.add(list);
    ValueProfile values = new ValueProfile(table.values(list));
    for (int limit : new int[] {80, 20, 5}) {
      List<String> common =
          values.counts.keySet().stream()
              .filter(value -> values.counts.getInt(value) > limit)
              .sorted()
              .toList();
      if (!common.isEmpty() && common.size() <= MOST_COMMON) {
        String dropped =
            common.stream()
                .map(value -> YamlText.scalar(value) + ": ''")
                .collect(Collectors.joining(", "));
        keys.add(list.then("rare_" + suffix + limit, "{replace: {" + dropped + "}}"));
      }
    }
  }

  /** A long word with a digit, such as a model's number, tells more than the other words. */
  private void modelNumbers() {
    DraftField codes =
        raw.then(
            "codes",
            "{prefix: " + LONGEST + "}",
            "words",
            "{extract: '.*\\d.*'}",
            "fold",
            "squeeze",
            "{min_length: 5}");
    if (new ValueProfile(table.values(codes)).filled > 0.3 * profile.filled) {
      keys.add(codes);
      compare(
          codes,
          steps(
              codes,
              EXACT + ", rarer_than: " + Math.max(5, leastLimit()),
              EXACT,
              "jaro_winkler: 0.92"));
    }
  }

  /** Equality, in bands by how common the value is, if that differs much between records. */
  private Stream<Step> equal(DraftField field) {
    ValueProfile values = new ValueProfile(table.values(field));
    List<String> bands = new ArrayList<>();
    double before = 0;
    for (long limit = 30; limit <= 300_000 && bands.size() < 3; limit *= 10) {
      double share = values.rarerThan((double) limit * table.rows() / table.records);
      if (limit >= leastLimit() && share > before + 0.1 && share < 0.95) {
        bands.add(EXACT + ", rarer_than: " + limit);
        before = share;
      }
    }
    bands.add(EXACT);
    return steps(field, bands.toArray(String[]::new));
  }

  /** The sample cannot tell how many values are rarer than this. */
  private long leastLimit() {
    return Math.min(1_000_000, 3 * table.records / table.rows());
  }

  private void prefixes(int... lengths) {
    for (int length : lengths) {
      if (length < profile.length() - 1) {
        keys.add(tight.start(length));
      }
    }
  }

  private DraftField whole(DraftField field) {
    keys.addFirst(field);
    return field;
  }

  private static Stream<Step> steps(DraftField field, String... conditions) {
    return Stream.of(conditions).map(condition -> new Step(field, condition));
  }

  private void compare(DraftField field, Stream<Step> levels) {
    comparisons.add(new Test(field, levels.toList()));
  }
}
