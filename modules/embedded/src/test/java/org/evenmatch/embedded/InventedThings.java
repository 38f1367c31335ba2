package org.evenmatch.embedded;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Records that mislead training without labels. Ids are those of {@link InventedPeople}. */
final class InventedThings {
  static final String BOOKS =
      """
      dataset: books
      fields: {start: {from: title, normalize: [{prefix: 8}]}}
      blocking: [[start], [author], [series], [year, pages]]
      compare:
        - field: title
          levels: [{exact: true, weight: 0}, {token_jaccard: 0.6, weight: 0}, {token_overlap: 0.3, weight: 0}]
        - {field: author, levels: &name [{exact: true, weight: 0}, {jaro_winkler: 0.92, weight: 0}]}
        - {field: series, levels: *name}
        - {field: publisher, levels: *name}
        - {field: year, levels: &same [{exact: true, weight: 0}]}
        - {field: pages, levels: *same}
      """;

  static final String SHOPS =
      """
      dataset: shops
      blocking: [[name], [street], [phone]]
      compare:
        - {field: name, levels: &same [{exact: true, weight: 0}]}
        - {field: street, levels: *same}
        - {field: phone, levels: *same}
        - {field: city, levels: *same}
      """;

  static final String PRODUCTS =
      """
      dataset: products
      blocking: [[line], [brand]]
      entities: {one_per_source: true}
      compare:
        - {field: line, levels: &same [{exact: true, weight: 0}]}
        - {field: brand, levels: *same}
        - {field: text, levels: *same}
        - {field: colour, levels: *same}
        - {field: size, levels: *same}
        - {field: price, levels: *same}
      """;

  private final Random random;
  private final List<Map<String, String>> records = new ArrayList<>();

  InventedThings(long seed) {
    random = new Random(seed);
  }

  /** Strangers are related by an author's pet word and usual publisher, and by their series. */
  List<Map<String, String>> books(int count) {
    for (int book = 0; book < count; book++) {
      int author = skewed(count / 2);
      int series = chance(0.1) ? author % (count / 3) : skewed(count / 3);
      String title =
          chance(0.03)
              ? word("stock", skewed(30))
              : IntStream.range(0, random.nextInt(1, 4))
                      .mapToObj(_ -> word("title", skewed(20_000)))
                      .collect(Collectors.joining(" "))
                  + (chance(0.25) ? " " + word("pet", author) : "")
                  + (chance(0.25) ? " " + word("topic", series) : "");
      int publisher = chance(0.25) ? author % 1000 : chance(0.3) ? series % 1000 : skewed(1000);
      Map<String, String> fields =
          Map.of(
              "title",
              title,
              "author",
              word("author", author),
              "series",
              word("series", series),
              "publisher",
              word("publisher", publisher),
              "year",
              "" + random.nextInt(1980, 2021),
              "pages",
              "" + random.nextInt(90, 500));
      for (int copy = Math.max(0, random.nextInt(7) - 3); copy >= 0; copy--) {
        add(book, copy, fields)
            .replaceAll(
                (name, value) ->
                    name.equals("id")
                        ? value
                        : chance(0.3) ? "" : chance(0.02) ? value + "x" : value);
      }
    }
    return records;
  }

  /** Few have a copy, and most copies name the borough in place of the city. */
  List<Map<String, String>> shops(int count) {
    for (int shop = 0; shop < count; shop++) {
      Map<String, String> fields =
          Map.of(
              "name", word("name", random.nextInt(5 * count)),
              "street", word("street", random.nextInt(2 * count)),
              "phone", word("phone", shop),
              "city", word("city", random.nextInt(5)));
      add(shop, 0, fields);
      if (shop % 7 == 0) {
        add(shop, 1, fields).compute("city", (_, city) -> chance(0.6) ? city + " east" : city);
      }
    }
    return records;
  }

  /** A line's variants share most fields. Copy 0 lists them all, and copy 1 some, carelessly. */
  List<Map<String, String>> products(int lines) {
    for (int product = 0; product < 8 * lines; product++) {
      int line = product / 8;
      Map<String, String> fields =
          Map.of(
              "line", word("line", line),
              "brand", word("brand", line / 3),
              "text", word("text", line),
              "colour", word("colour", chance(0.9) ? line % 40 : product % 40),
              "size", word("size", chance(0.9) ? line % 50 : product % 50),
              "price", word("price", chance(0.5) ? line : -product));
      add(product, 0, fields);
      if (chance(0.25)) {
        add(product, 1, fields)
            .replaceAll(
                (name, value) ->
                    name.equals("id") || name.equals("line") || chance(0.75) ? value : value + "x");
      }
    }
    return records;
  }

  private Map<String, String> add(int thing, int copy, Map<String, String> fields) {
    Map<String, String> record = new TreeMap<>(fields);
    record.put("id", thing + "-" + copy);
    records.add(record);
    return record;
  }

  private boolean chance(double share) {
    return random.nextDouble() < share;
  }

  private int skewed(int values) {
    return (int) (values * random.nextDouble() * random.nextDouble());
  }

  private static String word(String kind, int number) {
    return Long.toString(
        new SplittableRandom(31L * number + kind.hashCode() * 1_000_003L).nextLong() >>> 20, 36);
  }
}
