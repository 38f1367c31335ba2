package org.evenmatch.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Preparer;
import org.evenmatch.train.Training;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Levels with {@code rarer_than}, night after night, against a plain model. */
class FrequencyTest {
  private static final String JOB =
      """
      dataset: d
      fields: {name: {from: name, normalize: [lower]}}
      blocking: [[a], [b]]
      threshold: 4
      entities: {apart_below: 0}
      compare:
        - field: name
          levels:
            - {exact: true, rarer_than: 8, weight: 8}
            - {exact: true, rarer_than: 20, weight: 4}
            - {exact: true, weight: -1}
        - {field: a, levels: [{field: n, within: 1, rarer_than: 12, weight: 1}]}
      """;

  /** Names and numbers have the same texts, and must be counted apart. */
  private record Row(int a, int b, List<String> names, int n) {
    Set<String> lower() {
      return names.stream().map(name -> name.toLowerCase(Locale.ROOT)).collect(Collectors.toSet());
    }

    Map<String, Object> fields(String id) {
      return Map.of("id", id, "a", a, "b", b, "name", names, "n", n);
    }

    boolean sharesKey(Row other) {
      return a == other.a || b == other.b;
    }
  }

  private record Pair(String left, String right, double score) {}

  private final TreeMap<String, Row> live = new TreeMap<>();
  private final Map<Object, Integer> counts = new HashMap<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("frequency.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyNightEqualsTheModel(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    int blocks = seed % 2 == 0 ? 2 : 30;
    try (Engine engine = Engine.open()) {
      add(engine, 900, blocks, random);
      int rebanded = 0;
      Set<Object> before = Set.of();
      for (int night = 0; night < 6; night++) {
        JobResult result = engine.run(JOB);
        check(result);
        engine.catalogue().publish(result);
        checkMatch(engine, row(blocks, random));
        assertThat(String.valueOf(result.report().fullBecause())).doesNotContain("failed");
        Set<Object> common =
            counts.keySet().stream()
                .filter(value -> counts.get(value) >= (value instanceof String ? 8 : 12))
                .collect(Collectors.toSet());
        rebanded += result.report().parent() != null && !common.equals(before) ? 1 : 0;
        before = common;
        add(engine, 4, blocks, random);
      }
      assertThat(rebanded).isPositive();
    }
  }

  @Test
  void trainingWeighsRareNamesAboveCommonOnes() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<Map<String, Object>> records = new ArrayList<>();
    for (int person = 0; person < 1500; person++) {
      int name = (int) Math.pow(3000, random.nextDouble());
      for (int copy = 0; copy <= person % 2; copy++) {
        records.add(
            Map.of(
                "id",
                records.size(),
                "name",
                name,
                "town",
                person / 10,
                "born",
                person % 700,
                "phone",
                random.nextInt(4) == 0 ? -records.size() : person));
      }
    }
    try (Engine engine = Engine.open()) {
      engine.add("s", records);
      Training training =
          engine.train(
              """
              dataset: d
              blocking: [[town]]
              compare:
                - {field: name, levels: [{exact: true, rarer_than: 10, weight: 0}, {exact: true, weight: 0}]}
                - {field: born, levels: [{exact: true, weight: 0}]}
                - {field: phone, levels: [{exact: true, weight: 0}]}
              """);

      List<Comparison.Level> levels =
          JobFile.parse(training.jobFile()).model().comparisons().getFirst().levels();
      assertThat(levels.getFirst().weight()).isGreaterThan(levels.getLast().weight() + 2);
    }
  }

  @Test
  void tooManyCommonValuesAreRefusedWithAdvice() throws IOException {
    try (Engine engine = Engine.open()) {
      engine.add(
          "s",
          IntStream.range(0, 2002)
              .mapToObj(
                  id ->
                      Map.of(
                          "id",
                          id,
                          "a",
                          id,
                          "b",
                          id,
                          "n",
                          IntStream.range(id / 2 * 1000, id / 2 * 1000 + 1000).toArray(),
                          "name",
                          id))
              .toList());

      assertThatThrownBy(() -> engine.run(JOB.replace("rarer_than: 12", "rarer_than: 2")))
          .hasMessageContainingAll("1,001,000 values of n, name", "3 is sure to be enough");
    }
  }

  @Test
  void noRecordIsComparedWithoutTheCounts() {
    JobSpec job = JobFile.parse(JOB);

    assertThatThrownBy(() -> new Preparer(job)).hasMessageContaining("not been counted");
    assertThat(new Preparer(job.keysOnly()).growth()).isPositive();
  }

  @Test
  void mistakesAreNamed() throws IOException {
    assertThatThrownBy(() -> JobFile.parse(JOB.replace("than: 8", "than: 1")))
        .hasMessageContainingAll("line 9", "'rarer_than'", "from 2");
    try (Engine engine = Engine.open()) {
      add(engine, 9, 2, new SplittableRandom(0));

      assertThat(engine.run(JOB).report().warnings()).isEmpty();
      assertThat(engine.run(JOB.replace("than: 8", "than: 21")).report().warnings())
          .singleElement()
          .asString()
          .startsWith("Level 2 of 'name' never counts");
    }
  }

  private double score(Row one, Row other) {
    int rarest =
        one.lower().stream().filter(other.lower()::contains).mapToInt(counts::get).min().orElse(0);
    boolean near =
        Math.abs(one.n - other.n) <= 1
            && Math.max(counts.getOrDefault(one.n, 0), counts.get(other.n)) < 12;
    return (rarest == 0 ? 0 : rarest < 8 ? 8 : rarest < 20 ? 4 : -1) + (near ? 1 : 0);
  }

  private void check(JobResult result) {
    List<Pair> expected = new ArrayList<>();
    live.forEach(
        (left, one) ->
            live.tailMap(left, false)
                .forEach(
                    (right, other) -> {
                      if (one.sharesKey(other)) {
                        expected.add(new Pair(left, right, score(one, other)));
                      }
                    }));
    List<Pair> found = new ArrayList<>();
    result.forEachPair(-100, (left, right, score) -> found.add(new Pair(left, right, score)));
    found.sort(Comparator.comparing(Pair::left).thenComparing(Pair::right));
    Map<String, String> entities = new HashMap<>();
    result.forEachEntity(4, entities::put);

    assertThat(found.equals(expected)).as("pairs").isTrue();
    assertThat(entities).isEqualTo(entities(expected));
  }

  private Map<String, String> entities(List<Pair> byIds) {
    Map<String, TreeSet<String>> members = new HashMap<>();
    live.keySet().forEach(id -> members.put(id, new TreeSet<>(List.of(id))));
    byIds.stream()
        .filter(pair -> pair.score >= 4)
        .sorted(Comparator.comparingDouble(pair -> -pair.score))
        .forEachOrdered(
            pair -> {
              TreeSet<String> one = members.get(pair.left);
              List<String> other = List.copyOf(members.get(pair.right));
              if (one.stream()
                  .allMatch(
                      a -> other.stream().allMatch(b -> score(live.get(a), live.get(b)) >= 0))) {
                one.addAll(other);
                other.forEach(id -> members.put(id, one));
              }
            });
    return live.keySet().stream()
        .collect(Collectors.toMap(id -> id, id -> members.get(id).first()));
  }

  /** A new record is scored by the published counts, and adds nothing to them. */
  private void checkMatch(Engine engine, Row row) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    engine.catalogue().match("new", List.of(row.fields("1")), -100.0, TableFormat.CSV, out);
    Map<String, Double> expected = new HashMap<>();
    live.forEach((id, other) -> expected.put(id, score(row, other)));
    expected.keySet().removeIf(id -> !row.sharesKey(live.get(id)));

    assertThat(
            out.toString(StandardCharsets.UTF_8)
                .lines()
                .skip(1)
                .map(line -> line.split(",", -1))
                .collect(Collectors.toMap(cells -> cells[1], cells -> Double.valueOf(cells[3]))))
        .isEqualTo(expected);
  }

  private void add(Engine engine, int count, int blocks, SplittableRandom random)
      throws IOException {
    List<Map<String, Object>> records = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      String id = "" + random.nextInt(2000);
      live.put("s:" + id, row(blocks, random));
      records.add(live.get("s:" + id).fields(id));
    }
    engine.add("s", records);
    counts.clear();
    for (Row row : live.values()) {
      row.lower().forEach(name -> counts.merge(name, 1, Integer::sum));
      counts.merge(row.n, 1, Integer::sum);
    }
  }

  private static Row row(int blocks, SplittableRandom random) {
    IntSupplier skewed = () -> (int) Math.pow(150, random.nextDouble());
    List<String> names =
        random
            .ints(1 + random.nextInt(3), 0, 3)
            .mapToObj(kind -> List.of("", "x", "X").get(kind) + skewed.getAsInt())
            .toList();
    return new Row(random.nextInt(blocks), random.nextInt(60), names, skewed.getAsInt());
  }
}
