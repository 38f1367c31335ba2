package org.evenmatch.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.train.Training;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EngineSuggestTest extends TrainingFixture {
  private final Random random = new Random(1);

  @Test
  void householdsWithoutDuplicatesAreRefused() {
    add(null, withoutPassports(people.households(2000, 1, 0)));
    add(null, withoutPassports(people.households(500, 4, 0)));

    assertThat(catchThrowable(() -> engine.suggest("people", null, null)))
        .hasMessageContainingAll("household", "'born'", "--may-change");
    assertThat(engine.suggest("people", null, List.of("Born", "first"), null).jobFile())
        .contains("may_change: true  # as you stated");
    assertThat(catchThrowable(() -> engine.suggest("people", null, List.of("bron"), null)))
        .hasMessageContaining("no column");
  }

  @Test
  void householdsAreToldFromDuplicatesAndTheFileIsStable() {
    add(null, withoutPassports(people.households(1500, 4, 0.2)));

    Training suggested = engine.suggest("people", false, null);

    assertThat(f1(suggested)).isGreaterThan(0.95);
    assertThat(suggested.warnings()).isEmpty();
    assertThat(engine.train(suggested.jobFile()).jobFile()).isEqualTo(suggested.jobFile());
    assertThat(engine.suggest("people", false, null).jobFile()).isEqualTo(suggested.jobFile());
  }

  @Test
  void relativesWhoDifferOnlyInTheirForenamesAreNoMatches() {
    List<Map<String, String>> records = withoutPassports(people.households(4000, 3, 0.5));
    records.forEach(record -> record.keySet().removeAll(Set.of("born", "street")));
    add(null, records);

    assertThat(f1(engine.suggest("people", false, null))).isGreaterThan(0.85);
  }

  @Test
  void fewDuplicatesAreFoundInATableThatIsLargerThanItsSample() {
    add(null, withoutPassports(people.households(70_000, 1, 0.02)));

    assertThat(f1(engine.suggest("people", false, null))).isGreaterThan(0.95);
  }

  @Test
  void aFewDozenRecordsSuffice() {
    add(null, withoutPassports(people.households(30, 1, 0.5)));

    assertThat(f1(engine.suggest("people", false, null))).isGreaterThan(0.95);
  }

  @Test
  void peopleWhoMovedAreFoundAmongFewDuplicates() {
    List<Map<String, String>> records = withoutPassports(people.households(2000, 1, 0.06));
    for (Map<String, String> copy : ofCopy(records, "1")) {
      Map<String, String> other = records.get(random.nextInt(records.size()));
      if (random.nextInt(5) < 2) {
        copy.put("street", word());
        Stream.of("suburb", "postcode").forEach(field -> copy.put(field, value(other, field)));
      }
    }
    add(null, records);

    assertThat(f1(engine.suggest("people", false, null))).isGreaterThan(0.95);
  }

  @Test
  void anyNamesOfColumnsGiveAValidJobFile() {
    Map<String, String> names =
        Map.of(
            "first", "null",
            "last", "a: \"b\" #c\\, {'d': '',} [e]",
            "born", "null.plain",
            "street", "街道\uD83D\uDE00\u0007\u200B",
            "suburb", "%",
            "postcode", "2024",
            "passport", "sampled0");
    add(null, renamed(people.households(300, 1, 0.3), names));

    Training suggested = engine.suggest("2024", false, null);

    assertThat(JobFile.parse(suggested.jobFile()).loadedFields()).hasSizeGreaterThanOrEqualTo(7);
    assertThat(f1(suggested)).isGreaterThan(0.95);
  }

  @Test
  void uselessColumnsAreLeftOutWithTheReason() {
    List<Map<String, String>> records = withoutPassports(people.households(600, 1, 0.3));
    for (int row = 0; row < records.size(); row++) {
      Map<String, String> record = records.get(row);
      record.put("row", Integer.toString(1000 + row));
      record.put("key", id(record));
      record.put("country", "Norway");
      record.put("whole", value(record, "first") + " " + value(record, "last"));
      record.put("street2", value(record, "street"));
      record.put("notes", Stream.generate(this::word).limit(40).collect(Collectors.joining(" ")));
    }
    add(null, records);

    String jobFile = engine.suggest("people", false, null).jobFile();

    assertThat(JobFile.parse(jobFile).loadedFields())
        .containsExactlyInAnyOrder("first", "last", "born", "street", "suburb", "postcode");
    assertThat(jobFile)
        .contains(
            "row: similar records hardly ever share it",
            "key: it holds the ids",
            "country: nearly all its values are the same",
            "whole: it is made of [first, last]",
            "street2: it repeats street",
            "notes: long texts");
  }

  @Test
  void linkedSourcesMayNameTheirColumnsAndWriteTheirDatesDifferently() {
    List<Map<String, String>> records = withoutPassports(people.households(800, 1, 0.6));
    for (Map<String, String> record : records) {
      long day = new Random(InventedPeople.person(id(record)).hashCode()).nextInt(20_000);
      String format = id(record).endsWith("0") ? "yyyy-MM-dd" : "MM/dd/yyyy";
      record.put("born", LocalDate.ofEpochDay(day).format(DateTimeFormatter.ofPattern(format)));
    }
    add("s0", ofCopy(records, "0"));
    add("s1", renamed(ofCopy(records, "1"), Map.of("last", "surname")));

    Training suggested = engine.suggest("people", true, null);

    JobSpec job = JobFile.parse(suggested.jobFile());
    assertThat(job.acrossSources()).isTrue();
    assertThat(job.entities().onePerSource()).isTrue();
    assertThat(job.loadedFields(List.of("last.plain"))).isEqualTo(Set.of("last", "surname"));
    assertThat(job.dateFormats()).containsExactly("yyyy-M-d", "M/d/yyyy");
    assertThat(f1(suggested)).isGreaterThan(0.98);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"%d%03d.50", "$%d,%03d.50", "%d.%03d,50 €", "%d\u202f%03d,5", "%d%03d,50"})
  void amountsAreReadAsTheyAreWritten(String form) {
    List<Map<String, String>> records = withoutPassports(people.households(200, 1, 0.3));
    for (Map<String, String> record : records) {
      Random own = new Random(InventedPeople.person(id(record)).hashCode());
      record.put("price", String.format(Locale.ROOT, form, own.nextInt(1, 99), own.nextInt(999)));
    }
    add(null, records);

    assertThat(engine.suggest("people", false, null).levels())
        .filteredOn(level -> (level.field() + " " + level.level()).equals("price.number within 0"))
        .singleElement()
        .matches(level -> level.m() > 0.9 && level.u() < 0.01);
  }

  @ParameterizedTest
  @CsvSource({"0000000000,2", "\\N,200", "#REF!,200", "4.91512E+12,2", "'4,9E+12',200"})
  void placeholdersAndRoundedNumbersGiveTheMatchesOfEmptyCells(String filler, int oneIn) {
    List<Map<String, String>> empty = withoutPassports(people.households(600, 1, 0.4));
    List<Map<String, String>> filled = new ArrayList<>();
    for (Map<String, String> record : empty) {
      record.keySet().removeAll(Set.of("born", "street"));
      if (random.nextInt(oneIn) > 0) {
        Random own = new Random(InventedPeople.person(id(record)).hashCode());
        record.put("phone", Long.toString(own.nextLong(4_910_000_000_000L, 4_920_000_000_000L)));
      }
      filled.add(new TreeMap<>(record));
      filled.getLast().putIfAbsent("phone", filler);
    }
    add(null, empty);
    Training expected = engine.suggest("people", false, null);
    add(null, filled);

    Training suggested = engine.suggest("people", false, null);

    assertThat(suggested.levels()).isEqualTo(expected.levels());
    assertThat(suggested.warnings())
        .filteredOn(warning -> warning.contains("phone has numbers that have lost digits"))
        .hasSize(filler.contains("E+") ? 1 : 0);
  }

  @Test
  void aColumnOfOnlyRoundedNumbersIsComparedWithAWarning() {
    List<Map<String, String>> records = withoutPassports(people.households(300, 1, 0.3));
    for (Map<String, String> record : records) {
      Random own = new Random(InventedPeople.person(id(record)).hashCode());
      record.put("phone", "4." + own.nextInt(10_000, 99_999) + "E+12");
    }
    add(null, records);

    Training suggested = engine.suggest("people", false, null);

    assertThat(suggested.warnings()).anyMatch(warning -> warning.contains("lost digits"));
    assertThat(JobFile.parse(suggested.jobFile()).loadedFields()).contains("phone");
  }

  @Test
  void theValuesOfOneLargeEntityAreNoPlaceholders() {
    List<Map<String, String>> records = withoutPassports(people.households(300, 1, 0.3));
    for (int copy = 0; copy < 100; copy++) {
      records.add(new TreeMap<>(records.getFirst()));
      records.getLast().put("id", id(records.getFirst()) + copy);
    }
    records.forEach(record -> record.putAll(Map.of("order", word(), "clerk", word())));
    add(null, records);

    assertThat(engine.suggest("people", false, List.of("order", "clerk"), null).jobFile())
        .doesNotContain(".known");
  }

  @Test
  void aTownThatHalfOfThePeopleLiveInIsNoPlaceholder() {
    List<Map<String, String>> records = withoutPassports(people.households(3000, 1, 0.3));
    for (Map<String, String> record : records) {
      int town = Math.floorMod(InventedPeople.person(id(record)).hashCode(), 160);
      record.put("suburb", town < 80 ? "Oslo" : "Village " + town);
    }
    add(null, records);

    assertThat(engine.suggest("people", false, null).jobFile())
        .contains("suburb.plain")
        .doesNotContain("suburb.known");
  }

  @Test
  void variantsAreRefusedUntilLinkOrLabelsTellThemApart() throws IOException {
    List<Map<String, String>> offers = new ArrayList<>();
    for (int family = 0; family < 120; family++) {
      String line = Stream.generate(this::word).limit(6).collect(Collectors.joining(" "));
      String brand = word();
      String maker = word();
      for (int variant = 0; variant < 8; variant++) {
        String title = line + " " + word() + " " + word();
        String id = 8 * family + variant + "-";
        offers.add(Map.of("id", id + 0, "title", title, "brand", brand, "maker", maker));
        if (variant < 2) {
          offers.add(
              Map.of("id", id + 1, "title", title + " " + word(), "brand", brand, "maker", maker));
        }
      }
    }
    addAsTwoSources(offers);

    assertThatThrownBy(() -> engine.suggest("shops", false, null))
        .isInstanceOf(Failure.class)
        .hasMessageContainingAll("implausible", "--link", "--labels");
    assertThat(f1(engine.suggest("shops", true, null))).isGreaterThan(0.9);
    Stream<String> truth = offers.stream().map(o -> id(o) + ",e" + InventedPeople.person(id(o)));
    assertThat(f1(engine.suggest("shops", false, labels("id,entity_id", truth))))
        .isGreaterThan(0.9);
  }

  @Test
  void whatCannotBeSuggestedIsRefusedWithTheReason() {
    assertThatThrownBy(() -> engine.suggest("d", false, null)).hasMessageContaining("no columns");
    add("s", Stream.of("1", "2").map(id -> Map.of("id", id, "key", id, "name", "Ann")).toList());

    assertThatThrownBy(() -> engine.suggest("d", true, null)).hasMessageContaining("only one");
    assertThatThrownBy(() -> engine.suggest("d", false, null))
        .hasMessageContaining("name is left out, as nearly all its values are the same")
        .hasMessageNotContaining("key");
  }

  @Test
  void sourcesWithoutLikelyDuplicatesAreAskedForLink() {
    add("s", withoutPassports(people.households(150, 1, 0)));
    add("t", withoutPassports(people.households(150, 1, 0)));

    assertThatThrownBy(() -> engine.suggest("d", false, null))
        .hasMessageContainingAll("too few duplicates", "--link");
  }

  @ParameterizedTest
  @CsvSource({"1,false", "2,false", "2,true"})
  void theNamesOfTheSourcesChangeNothing(int sources, boolean link) throws IOException {
    List<Map<String, String>> records = withoutPassports(people.households(4000, 1, 0.6));
    // Two sources are equally large and have the same ids, so only their contents differ.
    int size = Math.min(ofCopy(records, "0").size(), ofCopy(records, "1").size());
    List<Training> suggested = new ArrayList<>();
    for (List<String> names : List.of(List.of("a", "b"), List.of("second", "first"))) {
      try (Engine named = Engine.open()) {
        for (int source = 0; source < sources; source++) {
          List<Map<String, String>> own = sources == 1 ? records : ofCopy(records, "" + source);
          List<Map<String, String>> numbered = new ArrayList<>();
          for (int row = 0; row < (sources == 1 ? own.size() : size); row++) {
            numbered.add(new TreeMap<>(own.get(row)));
            numbered.getLast().put("id", Integer.toString(row));
          }
          named.add(names.get(source), numbered);
        }
        suggested.add(named.suggest("people", link, null));
      }
    }

    assertThat(suggested.getLast()).isEqualTo(suggested.getFirst());
  }

  @Test
  void aFewMatchesWithinSourcesNeedAStatement() {
    List<Map<String, String>> records = withoutPassports(people.households(800, 1, 0.6));
    addAsTwoSources(records);
    assertThat(engine.suggest("people", null, null).withinSources()).isZero();
    List<Map<String, String>> twins = new ArrayList<>();
    for (Map<String, String> record : ofCopy(records, "0").subList(0, 60)) {
      twins.add(new TreeMap<>(record));
      twins.getLast().put("id", "twin" + id(record));
    }
    add("s0", twins);

    assertThatThrownBy(() -> engine.suggest("people", null, null))
        .isInstanceOf(Failure.class)
        .hasMessageContainingAll("lie within one", "add --link", "--no-link");
    assertThat(engine.suggest("people", true, null).onePerSource()).isTrue();
    assertThat(engine.suggest("people", false, null).withinSources()).isGreaterThanOrEqualTo(60);
  }

  @Test
  void theArbitraryPartsOfOneTableNeedNoStatement() {
    List<Map<String, String>> records = withoutPassports(people.households(800, 1, 0.6));
    records.stream()
        .collect(Collectors.groupingBy(_ -> random.nextInt(4) == 0 ? "s" : "t"))
        .forEach(this::add);

    assertThat(f1(engine.suggest("people", null, null))).isGreaterThan(0.95);
  }

  private String word() {
    return random.ints(7, 'a', 'z').mapToObj(Character::toString).collect(Collectors.joining());
  }

  private static String value(Map<String, String> record, String field) {
    return Objects.requireNonNull(record.get(field));
  }

  private static List<Map<String, String>> withoutPassports(List<Map<String, String>> records) {
    records.forEach(record -> record.remove("passport"));
    return records;
  }

  private static List<Map<String, String>> renamed(
      List<Map<String, String>> records, Map<String, String> names) {
    List<Map<String, String>> renamed = new ArrayList<>();
    for (Map<String, String> record : records) {
      Map<String, String> copy = new TreeMap<>();
      record.forEach((name, value) -> copy.put(names.getOrDefault(name, name), value));
      renamed.add(copy);
    }
    return renamed;
  }
}
