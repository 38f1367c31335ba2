package org.evenmatch.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.Presets;
import org.evenmatch.train.Training;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EngineTrainingTest extends TrainingFixture {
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStatedOnePerSourceStaysWhateverTheRecordsShow(boolean stated) {
    String job = JOB + "entities: {one_per_source: %s}".formatted(stated);
    addAsTwoSources(people.households(1500, 2, 0.6));
    assertThat(JobFile.parse(engine.train(job).jobFile()).entities().onePerSource())
        .isEqualTo(stated);
    add("dirty", people.households(200, 1, 0.3));
    assertThat(JobFile.parse(engine.train(job).jobFile()).entities().onePerSource())
        .isEqualTo(stated);
  }

  @Test
  void oneSourceNeedsNoStatementAndGetsNone() {
    add("only", people.households(1000, 1, 0.3));
    assertThat(engine.train(JOB).jobFile()).doesNotContain("one_per_source");
    assertThatThrownBy(() -> engine.train(JOB + CLEAN))
        .hasMessageContainingAll("too few duplicates", "parted", "one_per_source");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void theMatchesDoNotDriftToRelatedStrangers(int seed) {
    add(null, new InventedThings(seed).books(4000));
    assertThat(f1(engine.train(InventedThings.BOOKS))).isGreaterThan(0.93);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void fewDuplicatesMayDifferInAFieldWithFewValues(int seed) {
    add(null, new InventedThings(seed).shops(700));
    assertThat(f1(engine.train(InventedThings.SHOPS))).isGreaterThan(0.95);
  }

  @ParameterizedTest
  @CsvSource({"300, 0.7, 1", "20000, 0.15, 0.25"})
  void aRecordsPairsCompeteForItsOnePartnerAlsoInASample(int lines, double least, double most) {
    List<Map<String, String>> records = new InventedThings(1).products(lines);
    addAsTwoSources(records);
    Training training = engine.train(InventedThings.PRODUCTS);

    assertThat((double) training.matches() / ofCopy(records, "1").size()).isBetween(least, most);
    // A copy has its original among about 21 candidates.
    assertThat(training.pairs() / training.matches()).isBetween(20L, 30L);
  }

  @Test
  void aSmallSourceBesideALargeOneIsSampledWhole() {
    add("large", people.households(200_000, 1, 0));
    List<Map<String, String>> shared = people.households(40, 1, 1);
    add("large", ofCopy(shared, "0"));
    add("small", ofCopy(shared, "1"));
    Training training =
        engine.train(JOB.replace("[last], [street], [born]", "[street], [born]") + CLEAN);
    assertThat(training.matches()).isBetween(37L, 42L);
  }

  @Test
  void theOrderOfTheRulesDoesNotDecideWhichPairsCompeteAsAClass() {
    addAsTwoSources(people.households(1500, 3, 0.5));
    String reversed = JOB.replace("[last], [street], [born]", "[born], [street], [last]");
    assertThat(engine.train(reversed + CLEAN).levels())
        .usingRecursiveComparison()
        .withEqualsForType((one, other) -> Math.abs(one - other) < 1e-9, Double.class)
        .isEqualTo(engine.train(JOB + CLEAN).levels());
  }

  @Test
  void namesakesAndRelativesInAnotherSourceAreNoPartners() {
    List<Map<String, String>> records = people.households(3000, 4, 0.3);
    Map<Boolean, List<Map<String, String>>> halves =
        records.stream()
            .collect(Collectors.partitioningBy(record -> id(record).hashCode() % 2 == 0));
    halves.forEach((even, half) -> add("s" + even, half));
    assertThat(f1(engine.train(JOB + CLEAN))).isGreaterThan(0.95);
  }

  @Test
  void matchesThatNearlyAllLieWithinASourceAreWarnedOf() {
    add("dirty", people.households(1000, 1, 0.3));
    add("other", people.households(500, 1, 0));
    assertThat(engine.train(JOB + CLEAN.replace("true", "false")).warnings())
        .anyMatch(text -> text.contains("of the matches lie within a source"));
  }

  @Test
  void aSampleOfRecordsWithTheirPairsDependsOnlyOnTheLiveRecords() throws IOException {
    List<Map<String, String>> records = new InventedThings(1).products(6000);
    addAsTwoSources(records);
    Engine.Settings usual = Engine.Settings.defaults();
    try (Engine other = Engine.open(new Engine.Settings(1, usual.memory(), usual.folder()))) {
      for (String copy : List.of("1", "0")) {
        List<Map<String, String>> own = ofCopy(records, copy).reversed();
        other.add("s" + copy, own.subList(0, 5000));
        other.add("s" + copy, own.subList(4000, own.size()));
      }
      assertThat(other.train(InventedThings.PRODUCTS))
          .isEqualTo(engine.train(InventedThings.PRODUCTS));
    }
  }

  @Test
  void aJobWithoutWeightsIsTrainedButNotRun() {
    add(null, people.households(300, 1, 0.3));
    assertThatThrownBy(() -> engine.run(JOB)).hasMessageContainingAll("all weights", "train");
    assertThatThrownBy(() -> engine.runFull(JOB + "prior: -3")).hasMessageContaining("all weights");
    assertThat(engine.run(JOB.replace("born, levels", "born, else: -1, levels")).countPairs(0))
        .isPositive();
    assertThat(engine.run("{dataset: people, blocking: [[born]]}").countPairs(0)).isPositive();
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
    for (String stated : List.of(CLEAN, CLEAN.replace("true", "false"))) {
      assertThat(f1(engine.train(JOB + stated))).isGreaterThan(0.95);
    }
  }

  @Test
  void dataWithoutDuplicatesIsRefusedUnlessItsFieldsMayChange() {
    add(null, people.households(2000, 1, 0));
    assertThatThrownBy(() -> engine.train(JOB.replaceAll(".*suburb.*\n", "")))
        .hasMessageContaining("too few duplicates");
    add(null, people.households(500, 4, 0));
    assertThatThrownBy(() -> engine.train(JOB)).hasMessageContaining("disagree on 'first', 'born'");
    String stated = JOB.replaceAll("field: (first|born),", "$0 may_change: true,");
    assertThat(engine.train(stated).warnings())
        .anyMatch(text -> text.contains("disagree on 'first'"));

    String free = JOB.replaceAll("field: (first|born),", "$0 fixed_else: true, else: 0,");
    assertThat(engine.train(free).warnings()).anyMatch(text -> text.contains("disagree on"));
    assertThatThrownBy(() -> engine.train(free.replace("else: 0", "else: -2")))
        .hasMessageContaining("disagree on 'first', 'born'");
  }

  @Test
  void blockingThatFindsOnlyMatchesIsWarnedOf() {
    add(null, people.households(1000, 1, 0.5));
    Training training = engine.train(JOB.replace("[last], [street], [born]", "[passport]"));
    assertThat(training.warnings()).anyMatch(text -> text.contains("nearly all"));
    assertThat(f1(training)).isGreaterThan(0.99);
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
  void aTrainedPresetThatWouldMergeLookAlikesIsRefused(@TempDir Path folder) throws IOException {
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
    assertThatThrownBy(() -> engine.train(preset)).hasMessageContaining("would merge look-alikes");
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
}
