package org.evenmatch.faults;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** The right result of the harness's job on a snapshot, by brute force. */
final class HarnessOracle {
  static final double THRESHOLD = 1.5;

  private static final String JOB =
      """
      fields:
        title_n:   {from: title,  normalize: [fold]}
        author_n:  {from: author, normalize: [fold]}
        title_key: {from: title,  normalize: [fold, {prefix: 9}]}
      blocking: [[title_key, author_n], [subject], [isbn], [mark]]
      prior: -7.3
      threshold: 1.5
      compare:
        - field: title_n
          levels:
            - {exact: true, weight: 9.1}
            - {jaro_winkler: 0.95, weight: 6.7}
            - {token_jaccard: 0.5, weight: 3.3}
            - {jaro_winkler: 0.8, weight: 0.9}
          else: -4.9
        - field: author_n
          levels: [{exact: true, weight: 5.3}, {levenshtein: 2, weight: 3.1}]
          else: -2.7
        - field: year
          levels: [{within: 0, weight: 2.1}, {within: 1.5, weight: 0.4}]
          else: -3.7
      """;

  private record Level(BiPredicate<String, String> holds, double weight) {}

  /** One comparison of the job. It remembers its answers for each two values. */
  private static final class Comparison {
    private static final int MAX_VALUES = 2048;

    private final double otherwise;
    private final List<Level> levels;
    private final List<String> values = new ArrayList<>();
    private final Map<String, Integer> numbers = new HashMap<>();
    private final byte[][] known = new byte[MAX_VALUES][MAX_VALUES];

    Comparison(double otherwise, Level... levels) {
      this.otherwise = otherwise;
      this.levels = List.of(levels);
    }

    int[] number(List<String> texts) {
      for (String text : texts) {
        if (numbers.putIfAbsent(text, values.size()) == null) {
          values.add(text);
        }
      }
      return texts.stream().mapToInt(numbers::get).toArray();
    }

    double weight(int[] left, int[] right) {
      if (left.length == 0 || right.length == 0) {
        return 0;
      }
      int first = levels.size();
      for (int a : left) {
        for (int b : right) {
          first = Math.min(first, level(a, b));
        }
      }
      return first < levels.size() ? levels.get(first).weight() : otherwise;
    }

    private int level(int a, int b) {
      if (known[a][b] == 0) {
        int level = 0;
        while (level < levels.size()
            && !levels.get(level).holds().test(values.get(a), values.get(b))) {
          level++;
        }
        known[a][b] = (byte) (level + 1);
      }
      return known[a][b] - 1;
    }
  }

  /** Pairs as positions in {@code ids}, which are in UTF-8 byte order. */
  record Result(List<String> ids, int[] left, int[] right, double[] scores) {
    /** All pairs if {@code records} is empty, else those of any of them. */
    Digest.Builder pairs(double minScore, List<String> records) {
      var digest = new Digest.Builder();
      for (int i = 0; i < scores.length; i++) {
        String a = ids.get(left[i]);
        String b = ids.get(right[i]);
        if (scores[i] >= minScore
            && (records.isEmpty() || records.contains(a) || records.contains(b))) {
          digest.pair(a, b, scores[i]);
        }
      }
      return digest;
    }

    Digest entities(double minScore) {
      int[] parent = IntStream.range(0, ids.size()).toArray();
      for (int i = 0; i < scores.length; i++) {
        if (scores[i] >= minScore) {
          int a = root(parent, left[i]);
          int b = root(parent, right[i]);
          parent[Math.max(a, b)] = Math.min(a, b);
        }
      }
      var digest = new Digest.Builder();
      for (int i = 0; i < parent.length; i++) {
        digest.entity(ids.get(i), ids.get(root(parent, i)));
      }
      return digest.build();
    }

    Map<Double, Long> histogram() {
      return Arrays.stream(scores)
          .boxed()
          .collect(Collectors.groupingBy(s -> s, Collectors.counting()));
    }

    private static int root(int[] parent, int start) {
      int at = start;
      while (parent[at] != at) {
        parent[at] = parent[parent[at]];
        at = parent[at];
      }
      return at;
    }
  }

  private final Map<String, String> folded = new HashMap<>();
  private final Comparison title =
      new Comparison(
          -4.9,
          new Level(String::equals, 9.1),
          new Level((a, b) -> Similarity.jaroWinkler(a, b) >= 0.95 - 1e-9, 6.7),
          new Level((a, b) -> Similarity.tokenJaccard(a, b) >= 0.5 - 1e-9, 3.3),
          new Level((a, b) -> Similarity.jaroWinkler(a, b) >= 0.8 - 1e-9, 0.9));
  private final Comparison author =
      new Comparison(
          -2.7,
          new Level(String::equals, 5.3),
          new Level((a, b) -> Similarity.levenshtein(a, b) <= 2, 3.1));
  private final Comparison year =
      new Comparison(
          -3.7,
          new Level((a, b) -> Similarity.within(a, b, "0"), 2.1),
          new Level((a, b) -> Similarity.within(a, b, "1.5"), 0.4));

  static String jobFile(String dataset) {
    return "dataset: " + dataset + "\n" + JOB;
  }

  /** Applies the batches in order. One oracle serves the snapshots of one {@link Catalog}. */
  Result match(List<Catalog.Batch> batches) {
    Map<String, Row> live = new HashMap<>();
    for (Catalog.Batch batch : batches) {
      batch.rows().forEach(row -> live.put(row.id(), row));
      batch.deleted().forEach(live::remove);
    }
    List<Row> rows = new ArrayList<>(live.values());
    rows.sort(
        Comparator.comparing(
            row -> row.id().getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned));
    int[][] titles =
        rows.stream().map(row -> title.number(folded(row, "title", t -> t))).toArray(int[][]::new);
    int[][] authors =
        rows.stream()
            .map(row -> author.number(folded(row, "author", t -> t)))
            .toArray(int[][]::new);
    int[][] years = rows.stream().map(row -> year.number(row.values("year"))).toArray(int[][]::new);

    var left = IntStream.builder();
    var right = IntStream.builder();
    var scores = DoubleStream.builder();
    Map<List<String>, List<Integer>> blocks = new HashMap<>();
    for (int b = 0; b < rows.size(); b++) {
      var partners = new BitSet();
      for (List<String> key : keys(rows.get(b))) {
        List<Integer> block = blocks.computeIfAbsent(key, _ -> new ArrayList<>());
        block.forEach(partners::set);
        block.add(b);
      }
      partners.clear(b);
      for (int a = partners.nextSetBit(0); a >= 0; a = partners.nextSetBit(a + 1)) {
        left.add(a);
        right.add(b);
        scores.add(
            -7.3
                + title.weight(titles[a], titles[b])
                + author.weight(authors[a], authors[b])
                + year.weight(years[a], years[b]));
      }
    }
    return new Result(
        rows.stream().map(Row::id).toList(),
        left.build().toArray(),
        right.build().toArray(),
        scores.build().toArray());
  }

  private List<List<String>> keys(Row row) {
    List<List<String>> keys = new ArrayList<>();
    for (String start : folded(row, "title", text -> Similarity.prefix(text, 9))) {
      folded(row, "author", text -> text).forEach(name -> keys.add(List.of("title", start, name)));
    }
    for (String field : List.of("subject", "isbn", "mark")) {
      row.values(field).forEach(value -> keys.add(List.of(field, value)));
    }
    return keys;
  }

  private List<String> folded(Row row, String field, UnaryOperator<String> then) {
    return Row.present(
        row.values(field).stream()
            .map(text -> folded.computeIfAbsent(text, Similarity::fold))
            .map(then));
  }
}
