package org.evenmatch.faults;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The untidy batches of one data set, as a pure function of a seed: skewed blocks, two giants that
 * overlap, lists, gaps, accents, awkward ids, and ids that repeat within and across batches. In one
 * data set of three, each record has dozens of keys.
 */
final class Catalog {
  /** A load of {@code rows}, or a deletion of {@code deleted}. */
  record Batch(List<Row> rows, List<String> deleted) {}

  static final List<String> FIELDS = List.of("title", "author", "subject", "isbn", "year", "mark");

  private static final List<String> WORDS =
      List.of(
          ("history Geschichte études river of the and Straße война мир 東京 物語 annual report"
                  + " survey Brontë letters ﬁeld notes 𠮷野 works new atlas")
              .split(" "));
  private static final List<String> ID_STYLES =
      List.of("r%d", "r%d", "r%d", "R %d", "é%d", "a,\"%d\"", "\uff21%d", "𠮷%d", "00%d");
  private static final List<String> GAPS = List.of("", " ", "\u00a0\u3000");

  /** The later batches of a data set with this in its name are small enough to build on. */
  static final String NIGHTLY = "-nightly-";

  private final boolean nightly;
  private final long seed;
  private final int records;
  private final int giant;
  private final boolean manyKeys;
  private final List<String> titles = new ArrayList<>();
  private final List<String> authors = new ArrayList<>();

  /**
   * The first batch has up to {@code size} records, and its largest blocks up to a 30th of them.
   */
  Catalog(long runSeed, String dataset, int size) {
    seed = new SplittableRandom(runSeed).nextLong() ^ dataset.hashCode();
    var random = new SplittableRandom(seed);
    nightly = dataset.contains(NIGHTLY);
    manyKeys = Math.floorMod(seed, 3) == 0;
    records = random.nextInt(size / 4, size + 1) / (manyKeys ? 2 : 1);
    giant = random.nextInt(size / 60, size / 30 + 1);
    for (int i = 0; i < 1500; i++) {
      titles.add(
          i % 3 == 0 ? phrase(random, 2 + random.nextInt(9)) : vary(titles.getLast(), random));
      authors.add(i % 4 == 0 ? phrase(random, 2) + " " + i : vary(authors.getLast(), random));
    }
  }

  /** An id that the first batch is likely to hold. */
  String someId(SplittableRandom random) {
    return id(random.nextInt(random.nextBoolean() ? giant : records));
  }

  Batch batch(int number) {
    var random = new SplittableRandom(seed + 1 + number);
    int count =
        number == 0
            ? records
            : 1 + random.nextInt(records / (random.nextBoolean() && !nightly ? 4 : 100));
    if (number > 0 && random.nextInt(4) == 0) {
      List<String> ids = new ArrayList<>(Tags.ids(number));
      random.ints(count / 2, 0, records * 5 / 4).forEach(n -> ids.add(id(n)));
      return new Batch(List.of(), ids);
    }
    // Tags at both ends show a batch that was cut.
    List<Row> tags = Tags.rows(number);
    List<Row> rows = new ArrayList<>(tags.subList(0, 1));
    for (int i = 0; i < count; i++) {
      boolean fresh = number == 0 && random.nextInt(50) > 0;
      rows.add(row(fresh ? i : random.nextInt(records * 5 / 4), random));
    }
    rows.addAll(tags.subList(1, tags.size()));
    return new Batch(rows, List.of());
  }

  Row row(int n, SplittableRandom random) {
    Map<String, List<String>> fields = new LinkedHashMap<>();
    boolean inGiant = n < giant && random.nextInt(10) > 0;
    int title = random.nextInt(inGiant ? 600 : titles.size());
    int author = random.nextInt(2) == 0 ? title : random.nextInt(authors.size());
    fields.put("title", list(random, 20, () -> titles.get(title)));
    fields.put(
        "author",
        list(random, 10, () -> authors.get(random.nextInt(5) > 0 ? author : random.nextInt(40))));
    fields.put("subject", list(random, 10, () -> inGiant ? "law" : "s" + skewed(random)));
    boolean inSecondGiant = n >= giant / 5 && n < giant * 11 / 10;
    fields.put(
        "isbn",
        list(
            random,
            4,
            () ->
                inSecondGiant && random.nextInt(8) > 0
                    ? "0000"
                    : "0" + (n / 4 + random.nextInt(2))));
    if (manyKeys) {
      fields.put("isbn", Stream.concat(fields.get("isbn").stream(), moreKeys(n, random)).toList());
    }
    fields.put(
        "year",
        list(
            random,
            8,
            () ->
                random.nextInt(30) == 0
                    ? "n.d."
                    : (1990 + random.nextInt(8)) + (random.nextInt(9) == 0 ? ".50" : "")));
    return new Row(id(n), fields);
  }

  /** Neighbours share many small blocks, and some also share a few of about 64 records. */
  private Stream<String> moreKeys(int n, SplittableRandom random) {
    return IntStream.range(0, 40)
        .filter(_ -> random.nextInt(10) > 0)
        .mapToObj(k -> k + "-" + (n + 7 * k) / (k < 3 && n < 2 * giant ? 72 : 2 + k % 3));
  }

  /** A few blocks of about a tenth of the giant, and a long tail of small ones. */
  private int skewed(SplittableRandom random) {
    return random.nextInt(12) == 0
        ? (int) Math.pow(400, random.nextDouble())
        : random.nextInt(records / 3);
  }

  /** Mostly one value; missing once in {@code gapEvery} times; sometimes a list with a gap. */
  private static List<String> list(SplittableRandom random, int gapEvery, Supplier<String> value) {
    if (random.nextInt(gapEvery) == 0) {
      return random.nextBoolean() ? List.of() : List.of(pick(GAPS, random));
    }
    return random.nextInt(7) > 0
        ? List.of(value.get())
        : List.of(value.get(), pick(GAPS, random), value.get(), value.get());
  }

  static String id(int n) {
    return String.format(Locale.ROOT, ID_STYLES.get(n % ID_STYLES.size()), n);
  }

  private static String phrase(SplittableRandom random, int words) {
    return Stream.generate(() -> pick(WORDS, random)).limit(words).collect(Collectors.joining(" "));
  }

  private static String vary(String text, SplittableRandom random) {
    int at = text.offsetByCodePoints(0, random.nextInt(text.codePointCount(0, text.length())));
    return switch (random.nextInt(4)) {
      case 0 -> text.toUpperCase(Locale.ROOT);
      case 1 -> text + ", \"" + pick(WORDS, random) + "\"";
      case 2 -> text.substring(0, at) + (char) ('a' + random.nextInt(26)) + text.substring(at);
      default -> text.substring(0, at) + text.substring(text.offsetByCodePoints(at, 1)) + "e\u0301";
    };
  }

  static <T> T pick(List<T> choices, SplittableRandom random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
