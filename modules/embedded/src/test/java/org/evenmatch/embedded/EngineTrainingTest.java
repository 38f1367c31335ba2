package org.evenmatch.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.evaluate.Labels;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.Presets;
import org.evenmatch.train.Training;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EngineTrainingTest {
  private static final String JOB =
      """
      dataset: people
      blocking: [[last], [street], [born]]
      compare:
        - {field: first, levels: &text [{exact: true, weight: 0}, {levenshtein: 1, weight: 0}]}
        - {field: last, levels: *text}
        - {field: born, levels: *text}
        - {field: street, levels: *text}
        - {field: suburb, levels: *text}
        - {field: postcode, levels: [{exact: true, weight: 0}]}
      """;

  private final InventedPeople people = new InventedPeople();
  private final Engine engine;
  private final Path labelFile;

  EngineTrainingTest(@TempDir Path temp) throws IOException {
    engine = Engine.open();
    labelFile = temp.resolve("labels.csv");
  }

  @AfterEach
  void close() throws IOException {
    engine.close();
  }

  @Test
  void relativesAreNoMatchesAlthoughTheyAgreeOnMostFields() {
    add(null, people.households(2000, 5, 0.2));
    Training training = engine.train(JOB);
    assertThat(f1(training)).isGreaterThan(0.95);
    assertThat(training.warnings()).isEmpty();
    assertThat(training.levels()).allMatch(level -> level.weight() % 0.25 == 0);
    assertThat(engine.train(training.jobFile()).jobFile()).isEqualTo(training.jobFile());
  }

  @Test
  void aGiantBlockOfLookAlikesIsNoEntity() {
    add(null, people.households(4000, 1, 0.3));
    List<Map<String, String>> office = people.households(1200, 1, 0);
    office.forEach(
        record -> record.putAll(Map.of("street", "main", "suburb", "city", "postcode", "1")));
    add(null, office);
    assertThat(f1(engine.train(JOB))).isGreaterThan(0.95);
  }

  @Test
  void theOnlyKeyKeepsItsWeightAndThePriorIsOfAllPairs() {
    add(null, people.households(3000, 1, 0.3));
    Training training = engine.train(JOB.replace(", [street], [born]", ""));
    assertThat(weights(training, "last").getFirst()).isGreaterThan(7);
    assertThat(weights(training, "last").getLast()).isBetween(-6.0, -1.0);
    // About 900 of 7.6 million pairs match.
    assertThat(training.prior()).isBetween(-16.0, -11.0);
  }

  @Test
  void unseenLevelsAndRareAgreementsGetSoundWeights() {
    add(null, people.households(2000, 1, 0.3));
    Training training =
        engine.train(
            JOB
                + """
          - {field: passport, levels: [{exact: true, weight: 0}, {first_words: true, weight: 0}]}
          - {field: absent, levels: [{exact: true, weight: 7}], else: -2}
        optional: [absent]
        """);
    List<Double> passport = weights(training, "passport");
    assertThat(passport.getFirst()).isBetween(8.0, 25.0);
    assertThat(passport.getLast()).isBetween(-25.0, -3.0);
    assertThat(passport.get(1)).isStrictlyBetween(passport.getLast(), passport.getFirst());
    assertThat(weights(training, "absent")).containsExactly(7.0, -2.0);
    assertThat(training.warnings()).singleElement().asString().contains("'absent'");
  }

  @Test
  void anUnseenLevelTakesNothingFromAVeto() {
    add(null, people.households(2000, 1, 0.3));
    String job =
        JOB
            + "  - {field: passport, levels: [{exact: true, weight: 0}, {first_words: true, weight: 0}], else: ";

    double unseen = weights(engine.train(job + "-100}"), "passport").get(1);

    assertThat(unseen).isBetween(-10.0, 25.0);
    assertThat(weights(engine.train(job + "-1000}"), "passport").get(1)).isEqualTo(unseen);
  }

  @Test
  void fixedWeightsAndVetoesStay() {
    add(null, people.households(2000, 1, 0.3));
    Training training =
        engine.train(
            JOB.replace("born, levels", "born, else: -100, levels")
                .replace("street, levels", "street, else: -0.3, fixed_else: true, levels")
                .replace("suburb, levels", "suburb, fixed: true, levels")
                .replace(
                    "[{exact: true, weight: 0}]", "[{exact: true, weight: 1.1, fixed: true}]"));
    assertThat(weights(training, "born")).endsWith(-100.0).doesNotContain(0.0);
    assertThat(weights(training, "street")).endsWith(-0.3).doesNotContain(0.0);
    assertThat(weights(training, "suburb")).containsOnly(0.0);
    assertThat(weights(training, "postcode")).startsWith(1.1);
    double bestVetoed =
        training.prior()
            - 100
            + Stream.of("first", "last", "street", "postcode")
                .mapToDouble(field -> weights(training, field).getFirst())
                .sum();
    assertThat(training.apartBelow()).isGreaterThan(bestVetoed);
    assertThat(f1(training)).isGreaterThan(0.95);
  }

  @Test
  void onePerSourceIsChosenOnlyWhileNoSourceHasDuplicates() {
    addAsTwoSources(people.households(1500, 2, 0.6));
    String trained = engine.train(JOB).jobFile();
    assertThat(JobFile.parse(trained).entities().onePerSource()).isTrue();
    add("dirty", people.households(200, 1, 0.3));
    assertThat(engine.train(JOB).onePerSource()).isFalse();
    assertThat(engine.train(trained).onePerSource()).isFalse();
  }

  @Test
  void theJobFileOrLabelsSayWhetherAFewMatchesWithinASourceAreDuplicates() throws IOException {
    List<Map<String, String>> all = people.households(1500, 2, 0.6);
    List<Map<String, String>> duplicates = people.households(3, 1, 1);
    addAsTwoSources(all);
    add("s0", duplicates);
    Labels truth =
        labels(
            "id,entity_id",
            Stream.concat(all.stream(), duplicates.stream())
                .map(record -> id(record) + "," + InventedPeople.person(id(record))));

    assertThat(engine.train(JOB + "entities: {one_per_source: false}").onePerSource()).isFalse();
    assertThat(engine.train(JOB + "entities: {one_per_source: true}").onePerSource()).isTrue();
    assertThat(engine.train(JOB, truth).onePerSource()).isFalse();
  }

  @Test
  @KnownIssue(value = "a few duplicates in a source pass for look-alikes", failsAt = "the rule")
  void aFewDuplicatesTurnOnePerSourceOff() {
    addAsTwoSources(people.households(1500, 2, 0.6));
    add("s0", people.households(3, 1, 1));

    assertThat(engine.train(JOB).onePerSource()).as("the rule").isFalse();
  }

  @Test
  void aFieldThatTwoSourcesMostlySpellDifferentlyDoesNotPartTheirMatches() {
    List<Map<String, String>> records = people.households(1000, 1, 0.9);
    for (Map<String, String> record : records) {
      if (id(record).endsWith("1") && Integer.parseInt(InventedPeople.person(id(record))) > 50) {
        record.putAll(Map.of("suburb", "elsewhere", "postcode", "none"));
      }
    }
    addAsTwoSources(records);
    assertThat(f1(engine.train(JOB))).isGreaterThan(0.95);
  }

  @Test
  void dataWithoutDuplicatesIsRefusedOrWarnedOf() {
    add(null, people.households(2000, 1, 0));
    assertThatThrownBy(() -> engine.train(JOB.replaceAll(".*suburb.*\n", "")))
        .hasMessageContaining("too few duplicates");
    add(null, people.households(500, 4, 0));
    assertThat(engine.train(JOB).warnings()).anyMatch(text -> text.contains("disagree on 'first'"));
  }

  @Test
  void blockingThatFindsOnlyMatchesIsWarnedOf() {
    add(null, people.households(1000, 1, 0.5));
    Training training = engine.train(JOB.replace("[last], [street], [born]", "[passport]"));
    assertThat(training.warnings()).anyMatch(text -> text.contains("nearly all"));
    assertThat(f1(training)).isGreaterThan(0.99);
  }

  @Test
  void learnsFromEachKindOfLabels() throws IOException {
    List<Map<String, String>> records = people.households(1500, 4, 0.3);
    add("lib", records);
    List<String> ids = records.stream().map(EngineTrainingTest::id).toList();
    List<String> neighbours =
        IntStream.range(0, 1500)
            .mapToObj(i -> ids.get(i) + "," + ids.get(i + 1) + "," + ids.get(i).endsWith("-1"))
            .toList();
    for (Labels labels :
        List.of(
            labels(
                "id,entity_id",
                ids.stream().limit(2000).map(id -> id + "," + InventedPeople.person(id))),
            labels(
                "id_l,id_r",
                ids.stream()
                    .filter(id -> id.endsWith("-1"))
                    .map(id -> id + "," + id.replace("-1", "-0"))),
            labels("id_l,id_r,label", neighbours.stream()))) {
      assertThat(f1(engine.train(JOB, labels))).isGreaterThan(0.95);
    }
    for (String kind : List.of("true", "false")) {
      Labels oneKind =
          labels("id_l,id_r,label", neighbours.stream().filter(row -> row.endsWith(kind)));
      assertThatThrownBy(() -> engine.train(JOB, oneKind))
          .hasMessageContaining("matches and non-matches");
    }
    Labels strangers = labels("id_l,id_r", Stream.of("x,y"));
    assertThatThrownBy(() -> engine.train(JOB, strangers)).hasMessageContaining("name no record");
  }

  @Test
  void aSampleDependsOnlyOnTheLiveRecords() throws IOException {
    List<Map<String, String>> records = people.households(70_000, 2, 1);
    String job =
        JOB.replace("[last], [street], [born]", "[last, first], [street], [born, postcode]");
    add(null, records);
    Training training = engine.train(job);
    assertThat(training.matches())
        .as("only some blocks are drawn")
        .isLessThan(records.size() * 2 / 5);
    assertThat(f1(training)).isGreaterThan(0.95);
    Engine.Settings usual = Engine.Settings.defaults();
    try (Engine other = Engine.open(new Engine.Settings(1, usual.memory(), usual.folder()))) {
      other.add(
          null,
          records.stream()
              .limit(500)
              .map(record -> Map.of("id", id(record), "street", "old"))
              .toList());
      other.add(null, records.subList(70_000, records.size()).reversed());
      other.add(null, records.subList(0, 80_000));
      assertThat(other.train(job)).isEqualTo(training);
    }
  }

  @Test
  void aDisagreementThatNoPairShowsEarnsNoReward() {
    List<Map<String, String>> records = people.households(2000, 1, 0.3);
    records.forEach(record -> record.put("country", "de"));
    add(null, records);
    List<Double> country =
        weights(engine.train(JOB + "  - {field: country, levels: *text}\n"), "country");
    assertThat(country.reversed()).isSorted();
    assertThat(country.getLast()).isNotPositive();
  }

  @Test
  void anEmptyColumnChangesNoOtherWeight() {
    Random random = new Random(1);
    List<Map<String, String>> records = people.households(1500, 2, 0.6);
    for (Map<String, String> record : records) {
      if (id(record).endsWith("-1") && random.nextInt(10) > 0) {
        for (String field : List.of("first", "last", "born", "street", "suburb")) {
          record.computeIfPresent(
              field,
              (_, value) ->
                  random.nextInt(3) == 0
                      ? "z" + random.nextLong()
                      : value + "x".repeat(random.nextInt(2)));
        }
      }
    }
    records.getFirst().put("fax", "1");
    add(null, records);
    Training plain = engine.train(JOB);
    Training wider = engine.train(JOB + "  - {field: fax, levels: [{exact: true, weight: 0}]}\n");
    assertThat(wider.levels()).containsAll(plain.levels());
  }

  @Test
  @KnownIssue(value = "without duplicates, households pass for matches", failsAt = "refusal")
  void householdsWithoutDuplicatesAreRefused() {
    add(null, people.households(2000, 1, 0));
    add(null, people.households(500, 4, 0));
    assertThat(catchThrowable(() -> engine.train(JOB))).as("refusal").isNotNull();
  }

  @Test
  @KnownIssue(
      value = "training undoes the preset's guards against look-alikes",
      failsAt = "trained")
  void theTrainedPresetStillPartsLookAlikes(@TempDir Path folder) throws IOException {
    Random random = new Random(1);
    StringBuilder books = new StringBuilder();
    for (int book = 0; book < 600; book++) {
      String name = Long.toString(random.nextLong() >>> 20, 36).replaceAll("[0-9]", "o");
      for (int copy = 0; copy < 2; copy++) {
        String title = name + " mills" + (copy > 0 && book % 3 == 0 ? " of Virginia" : "");
        books.append(book(book + "-" + copy, name, title, 1900 + book % 100, 50 + book));
      }
    }
    engine.load(
        Files.writeString(folder.resolve("books.mrk"), books), ReadOptions.DEFAULT.withSource("s"));
    String preset = Presets.jobFile("marc21", "books");
    String trained = engine.train(preset).jobFile();

    try (Engine other = Engine.open()) {
      String twins =
          book("1", "Velloway", "The mills of Virginia", 2004, 312)
              + book("2", "Velloway", "The mills of West Virginia", 2004, 312);
      other.load(
          Files.writeString(folder.resolve("twins.mrk"), twins),
          ReadOptions.DEFAULT.withSource("s"));
      assertThat(other.run(preset).countPairs(0)).as("the preset's matches").isZero();
      JobResult result = other.run(trained);
      assertThat(result.countPairs(result.threshold())).as("trained").isZero();
    }
  }

  private static String book(String id, String author, String title, int year, int pages) {
    return """
        =LDR  00000nam a2200000 a 4500
        =001  %s
        =100  1 $a%s, Tarn.
        =245  10$a%s
        =260    $aNew York :$bWrenfield,$c%d.
        =300    $a%d p.

        """
        .formatted(id, author, title, year, pages);
  }

  private void add(@Nullable String source, List<Map<String, String>> records) {
    Uncheck.run(() -> engine.add(source, records));
  }

  private void addAsTwoSources(List<Map<String, String>> records) {
    for (String copy : List.of("0", "1")) {
      add("s" + copy, records.stream().filter(record -> id(record).endsWith(copy)).toList());
    }
  }

  private Labels labels(String header, Stream<String> rows) throws IOException {
    return new Labels(
        Files.write(labelFile, Stream.concat(Stream.of(header), rows).toList()), List.of());
  }

  private static String id(Map<String, String> record) {
    return Objects.requireNonNull(record.get("id"));
  }

  /** A field's weights in the printed job file, with its {@code else} last. */
  private static List<Double> weights(Training training, String field) {
    return JobFile.parse(training.jobFile()).model().comparisons().stream()
        .filter(comparison -> comparison.field().equals(field))
        .flatMap(
            c ->
                Stream.concat(
                    c.levels().stream().map(Comparison.Level::weight), Stream.of(c.otherwise())))
        .toList();
  }

  /** Of the pairs that share an entity under the trained job. */
  private double f1(Training training) {
    JobResult result = engine.run(training.jobFile());
    ByteArrayOutputStream table = new ByteArrayOutputStream();
    result.writeEntities(result.threshold(), TableFormat.CSV, table);
    List<String> rows = table.toString(StandardCharsets.UTF_8).lines().skip(1).toList();
    UnaryOperator<String> entity = row -> row.substring(row.indexOf(','));
    return 2.0
        * pairs(rows, row -> InventedPeople.person(row) + entity.apply(row))
        / (pairs(rows, entity) + pairs(rows, InventedPeople::person));
  }

  private static long pairs(List<String> rows, UnaryOperator<String> group) {
    return rows.stream()
        .collect(Collectors.groupingBy(group, Collectors.counting()))
        .values()
        .stream()
        .mapToLong(size -> size * (size - 1) / 2)
        .sum();
  }
}
