package org.evenmatch.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.output.TableFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Pairs and entities across sources, night after night, against a plain model. */
class AcrossSourcesTest {
  private static final String JOB =
      """
      dataset: d
      blocking: [[a], [b]]
      link: across_sources
      threshold: 1
      compare:
        - {field: n, levels: [{within: 0, weight: 2}, {within: 1, weight: 1}], else: -9}
      """;

  /** An id such as {@code urn:1} has no source. */
  private record Row(String id, String source, int a, int b, int n) {
    double score(Row other) {
      int distance = Math.abs(n - other.n);
      return distance > 1 ? -9 : 2 - distance;
    }
  }

  private record Pair(String left, String right, double score) {}

  private static final Comparator<Pair> BEST_FIRST =
      Comparator.comparingDouble((Pair pair) -> -pair.score)
          .thenComparing(Pair::left)
          .thenComparing(Pair::right);

  private final TreeMap<String, Row> live = new TreeMap<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("link.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyNightEqualsTheModel(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    // One component of over 1,000 records, or many small ones.
    int range = seed % 3 == 1 ? 3000 : 12;
    boolean apart = seed % 3 < 2;
    try (Engine engine = Engine.open()) {
      add(engine, "large", 1500, range, random);
      add(engine, "small", 40, range, random);
      add(engine, null, seed % 2 * 5, range, random);
      int built = 0;
      for (int night = 0; night < 4; night++) {
        JobResult result = engine.run(JOB + (apart ? "entities: {apart_below: -1}" : ""));
        check(result, apart);
        built += result.report().parent() == null ? 0 : 1;
        add(engine, "large", 1 + random.nextInt(9), range, random);
        // A new source sorts first, and so gives all others new numbers.
        add(engine, night == 1 ? "added" : "small", night, range, random);
      }
      assertThat(built).isPositive();
    }
  }

  /** All cross pairs match equally well, and only records of one source conflict. */
  @ParameterizedTest
  @CsvSource({"20, 3", "1100, 3", "900, 400"})
  void apartBelowHoldsWithinASource(int varied, int alike) throws IOException {
    try (Engine engine = Engine.open()) {
      for (String source : List.of("varied", "alike")) {
        List<Map<String, Object>> records = new ArrayList<>();
        for (int i = 0; i < (source.equals("alike") ? alike : varied); i++) {
          Row row = new Row(source + ":" + i, source, 0, 0, source.equals("alike") ? 1 : i % 2 * 2);
          live.put(row.id, row);
          records.add(fields("" + i, 0, 0, row.n));
        }
        engine.add(source, records);
      }
      check(engine.run(JOB + "entities: {apart_below: -1}"), true);
    }
  }

  @Test
  void aNewSourceTakesTheRecordsThatHaveItsNameIfThatIsMeant(@TempDir Path folder)
      throws IOException {
    try (Engine engine = Engine.open()) {
      engine.add(
          null, IntStream.range(0, 50).mapToObj(id -> fields("urn:" + id, id / 2, id, 0)).toList());
      assertThat(engine.run(JOB).report().pairs()).isEqualTo(25);

      assertThatThrownBy(() -> engine.add("urn", List.of(fields("x", -1, -1, 0))))
          .hasMessageContaining("--prefixed-ids");
      engine.load(
          Files.writeString(folder.resolve("urn.csv"), "id,a,b,n\nx,-1,-1,0\n"),
          ReadOptions.DEFAULT.withSource("urn").withPrefixedIds(true));
      JobResult result = engine.run(JOB);

      assertThat(result.report().pairs()).isZero();
      assertThat(result.report().warnings())
          .anyMatch(warning -> warning.contains("leaves no pairs"));
      assertThat(engine.run(JOB.replace("link: across_sources", "")).report().pairs())
          .isEqualTo(25);
    }
  }

  @Test
  void aNewRecordMatchesOnlyOtherSources() throws IOException {
    List<Map<String, Object>> one = List.of(fields("1", 0, 0, 0));
    try (Engine engine = Engine.open()) {
      engine.add("east", one);
      engine.add("new", one);
      engine.catalogue().publish(engine.run(JOB));

      assertThat(matches(engine, "east", one)).containsExactly("new:1");
      assertThat(matches(engine, "west", one)).containsExactly("east:1", "new:1");
      assertThat(matches(engine, null, one)).containsExactly("east:1", "new:1");
    }
  }

  private static List<String> matches(
      Engine engine, String source, List<Map<String, Object>> records) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    engine.catalogue().match(source, records, null, TableFormat.CSV, out);
    return out.toString(StandardCharsets.UTF_8)
        .lines()
        .skip(1)
        .map(line -> line.split(",", -1)[1])
        .toList();
  }

  private void check(JobResult result, boolean apart) {
    List<Pair> expected = new ArrayList<>();
    for (Row left : live.values()) {
      for (Row right : live.tailMap(left.id, false).values()) {
        if ((left.a == right.a || left.b == right.b)
            && (left.source == null || !left.source.equals(right.source))) {
          expected.add(new Pair(left.id, right.id, left.score(right)));
        }
      }
    }
    List<Pair> found = new ArrayList<>();
    result.forEachPair(-100, (left, right, score) -> found.add(new Pair(left, right, score)));
    expected.sort(BEST_FIRST);
    found.sort(BEST_FIRST);
    Map<String, String> entities = new HashMap<>();
    result.forEachEntity(1, entities::put);

    assertThat(found.equals(expected)).as("pairs").isTrue();
    assertThat(result.report().pairs()).isEqualTo(expected.size());
    assertThat(result.countPairs(1))
        .isEqualTo(expected.stream().filter(pair -> pair.score >= 1).count());
    assertThat(entities.equals(entities(expected, apart))).as("entities").isTrue();
  }

  private Map<String, String> entities(List<Pair> bestFirst, boolean apart) {
    Map<String, TreeSet<String>> members = new HashMap<>();
    live.keySet().forEach(id -> members.put(id, new TreeSet<>(List.of(id))));
    for (Pair pair : bestFirst) {
      TreeSet<String> one = members.get(pair.left);
      TreeSet<String> other = members.get(pair.right);
      if (pair.score >= 1
          && !one.contains(pair.right)
          && !(apart
              && one.stream()
                  .anyMatch(
                      a -> other.stream().anyMatch(b -> live.get(a).score(live.get(b)) < -1)))) {
        one.addAll(other);
        other.forEach(id -> members.put(id, one));
      }
    }
    Map<String, String> names = new HashMap<>();
    members.forEach((id, all) -> names.put(id, all.first()));
    return names;
  }

  private void add(Engine engine, String source, int count, int range, SplittableRandom random)
      throws IOException {
    List<Map<String, Object>> records = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      String own =
          (source == null ? "urn:" : "") + random.nextInt("large".equals(source) ? 4000 : 60);
      String id = source == null ? own : source + ":" + own;
      int a = random.nextInt(10) > 0 ? 0 : random.nextInt(9);
      Row row =
          new Row(id, source, a, random.nextInt(2) * random.nextInt(60), random.nextInt(range));
      live.put(id, row);
      records.add(fields(own, row.a, row.b, row.n));
    }
    if (count > 0) {
      engine.add(source, records);
    }
  }

  private static Map<String, Object> fields(String id, int a, int b, int n) {
    return Map.of("id", id, "a", a, "b", b, "n", n);
  }
}
