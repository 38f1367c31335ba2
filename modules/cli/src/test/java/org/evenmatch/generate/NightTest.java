package org.evenmatch.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evenmatch.generate.Holdings.Loaded;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Preparer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class NightTest {
  private static final JobSpec JOB =
      JobFile.parse(
          Night.jobFile("night"),
          Set.of("title", "author", "publisher", "year", "pages", "isbn", "oclc"));

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"0.000001, 1, 0.5", "0.000003, 2, 1", "0.00025, 3, 0.01"})
  void pairCountsEqualACountOverTheFilesBeforeAndAfterChanges(double scale, long seed, double share)
      throws IOException {
    Night night = Night.atScale(scale, seed);
    Holdings all = new Holdings(night).load(writeAll(night, 3));
    assertThat(all.records.size()).isEqualTo(night.records());
    assertThat(all.pairs()).isEqualTo(night.pairs());

    Night changed = night.afterChanges(share);
    Map<String, Loaded> delta =
        new Holdings(night)
            .load(new PartWriter(changed, 1).writeChanges(0, folder.resolve("changes"), true))
            .records;
    assertThat((double) delta.size()).isCloseTo(share * night.records(), withinPercentage(10));
    delta.forEach(
        (id, record) ->
            assertThat(all.records.put(id, record).values()).isNotEqualTo(record.values()));
    assertThat(all.pairs()).isEqualTo(changed.pairs()).isNotEqualTo(night.pairs());
  }

  /** A change of the preset, its normalizers or the MARC reader that changes pairs fails here. */
  @ParameterizedTest
  @CsvSource({"0.000001, 1", "0.00005, 2"})
  void theMarcNightHasItsPairCountUnderThePreset(double scale, long seed) throws IOException {
    Night night = Night.atScale(Profile.MARC, scale, seed);
    Holdings all = new Holdings(night).load(writeAll(night, 3));
    assertThat(all.records.size()).isEqualTo(night.records());
    assertThat(all.pairs()).isEqualTo(night.pairs());
  }

  /** Keys with less of a stem would collide at scales that no test reaches. */
  @Test
  void thePresetsKeysOfTitlesAndNamesHoldAWholeStem() throws IOException {
    Night night = Night.atScale(Profile.MARC, 1e-6, 3);
    Stems stems = new Stems(night.seed());
    Set<String> known =
        LongStream.range(0, 3 * night.records()).mapToObj(stems::word).collect(Collectors.toSet());
    assertThat(known).hasSize((int) (3 * night.records()));
    Preparer preparer = new Preparer(JobFile.parse(night.ownJobFile("night")));
    List<String> keys = new ArrayList<>();
    new Holdings(night)
        .load(writeAll(night, 1)).records.values().stream()
            .filter(record -> record.row() == 0)
            .map(record -> preparer.prepare(record.chunk()))
            .flatMap(chunk -> Stream.of(chunk.field("title_key"), chunk.field("name_key")))
            .forEach(
                column ->
                    IntStream.range(0, column.rows())
                        .mapToObj(column::texts)
                        .forEach(keys::addAll));
    assertThat(keys.stream().filter(key -> key.charAt(0) <= 'z'))
        .hasSizeGreaterThan((int) (2 * night.records()))
        .allMatch(key -> known.contains(key.substring(0, 8)) || known.contains(key.substring(4)));
  }

  @ParameterizedTest
  @EnumSource(names = {"REPETITIVE", "DISTINCT", "SERIES"})
  void eachKindOfMarcGiantIsOneBlock(Kind kind) throws IOException {
    Night night = Night.oneBlock(Profile.MARC, kind, 1_001, 1);
    assertThat(new Holdings(night).load(writeAll(night, 1)).pairs())
        .isEqualTo(night.pairs())
        .isEqualTo(1_001 * 500);
  }

  @ParameterizedTest
  @CsvSource({"MARC, 0.00001, 0.02", "MARC, 0.000001, 1", "FIVE_FIELDS, 0.00003, 0.3"})
  void changesLeadToEachNightsDumpsAndItsPairCount(Profile profile, double scale, double share)
      throws IOException {
    Night first = Night.atScale(profile, scale, 8);
    Holdings all = new Holdings(first).load(writeAll(first, 1));
    Night night = first;
    for (int number = 1; number <= 3; number++) {
      night = first.afterNights(number, share);
      Map<String, Loaded> before = Map.copyOf(all.records);
      for (int part = 0; part < 2; part++) {
        applyChanges(
            profile, all, new PartWriter(night, 2), part, folder.resolve(number + "-" + part));
      }
      assertThat(all.records.size()).isEqualTo(night.records());
      assertThat(all.pairs()).isEqualTo(night.pairs());

      long added = all.records.keySet().stream().filter(id -> !before.containsKey(id)).count();
      long deleted = before.size() + added - all.records.size();
      long changed =
          before.keySet().stream()
              .filter(all.records::containsKey)
              .filter(id -> !content(before.get(id)).equals(content(all.records.get(id))))
              .count();
      assertThat(List.of(added, deleted, changed)).allMatch(count -> count > 0);
      assertThat(added + deleted + changed).isEqualTo(Math.round(share * first.records()));
    }
    Map<String, Loaded> dumps = new Holdings(night).load(writeAll(night, 3)).records;
    assertThat(dumps.size()).isEqualTo(all.records.size());
    dumps.forEach(
        (id, dumped) -> assertThat(content(dumped)).isEqualTo(content(all.records.get(id))));
  }

  private static Object content(Loaded record) {
    return record.field("fingerprint").isEmpty() ? record.values() : record.field("fingerprint");
  }

  private static void applyChanges(
      Profile profile, Holdings all, PartWriter writer, int part, Path folder) throws IOException {
    all.load(writer.writeChanges(part, folder, false));
    if (profile == Profile.MARC) {
      return;
    }
    for (PartWriter.SourceFile file : writer.writeDeletedIds(part, folder)) {
      Files.readAllLines(file.path()).forEach(id -> all.records.remove(file.source() + ":" + id));
    }
  }

  @Test
  void aNightTouchesTheSourcesUnevenly() {
    Night night = Night.atScale(Profile.MARC, 0.01, 1).afterNights(1, 0.001);
    Ranges sources = night.sources().ranges();
    double[] shares = new double[sources.count()];
    night
        .history()
        .touched(1)
        .mapToInt(slot -> sources.find(slot % sources.total()))
        .forEach(source -> shares[source] += 1.0 / sources.size(source));
    assertThat(Arrays.stream(shares).min().orElseThrow()).isZero();
    assertThat(Arrays.stream(shares).max().orElseThrow()).isGreaterThan(0.003);
  }

  @ParameterizedTest
  @CsvSource({"FIVE_FIELDS, 0, 200", "FIVE_FIELDS, 2, 200", "MARC, 2, 20"})
  void theOracleEqualsBruteForceOverAllRecords(Profile profile, int nights, int count)
      throws IOException {
    Night first = Night.atScale(profile, 1e-6, 4);
    Night night = nights == 0 ? first.afterChanges(0.1) : first.afterNights(nights, 0.1);
    Oracle oracle = new Oracle(night);
    List<String> sample = oracle.sample(count);
    Set<Oracle.Pair> expected = new Holdings(night).load(writeAll(night, 2)).pairsOf(sample);
    List<Oracle.Pair> actual = new ArrayList<>();
    oracle.pairsOf(sample, actual::add);
    assertThat(sample).hasSize(count).doesNotHaveDuplicates();
    assertThat(actual).isNotEmpty().hasSameSizeAs(expected).allMatch(expected::remove);
    assertThatThrownBy(() -> oracle.pairsOf(List.of("lib0000:b9999999"), actual::add))
        .hasMessageContaining("no record");
  }

  @Test
  void partsAreEqualAndJoinIntoTheSameSourcesInIdOrder() throws IOException {
    Night night = Night.atScale(1e-6, 5);
    List<PartWriter.SourceFile> whole = writeAll(night, 1);
    List<PartWriter.SourceFile> cut = writeAll(night, 11);
    assertThat(lines(cut))
        .isEqualTo(lines(whole))
        .isSorted()
        .isNotEqualTo(lines(writeAll(Night.atScale(1e-6, 6), 2)));
    assertThat(
            cut.stream()
                .collect(
                    Collectors.groupingBy(
                        file -> file.path().getFileName().toString().replaceAll(".*-", ""),
                        Collectors.summingLong(PartWriter.SourceFile::records)))
                .values())
        .hasSize(11)
        .allMatch(records -> Math.abs(records - night.records() / 11) <= 1);
  }

  @Test
  void aPrintedSourceEqualsItsFile() throws IOException {
    PartWriter writer = new PartWriter(Night.atScale(Profile.MARC, 1e-6, 5).afterNights(1, 0.1), 3);
    List<PartWriter.SourceFile> files = writer.writeRecords(1, folder, false);
    assertThat(writer.sources(1))
        .isNotEmpty()
        .isEqualTo(files.stream().map(PartWriter.SourceFile::source).toList());
    for (PartWriter.SourceFile file : files) {
      ByteArrayOutputStream printed = new ByteArrayOutputStream();
      writer.print(1, file.source(), false, false, printed);
      assertThat(file.path()).hasBinaryContent(printed.toByteArray());
    }
    assertThatThrownBy(() -> writer.print(1, "lib9", false, false, new ByteArrayOutputStream()))
        .hasMessageContaining("no source");
  }

  @Test
  void aGiantIsOneRepetitiveBlock() throws IOException {
    Night night = Night.oneBlock(3_001, 1);
    Holdings all = new Holdings(night).load(writeAll(night, 1));
    Collection<Loaded> records = all.records.values();
    assertThat(all.pairs()).isEqualTo(night.pairs()).isEqualTo(3_001 * 1_500);
    assertThat(records.stream().map(record -> record.values().getFirst()).distinct().count())
        .isBetween(200L, 300L);
    assertThat(Night.oneBlock(400_000, 1).pairs()).isEqualTo(79_999_800_000L);
  }

  @Test
  void trueEntitiesHoldTheBestScoringPairs() throws IOException {
    Night night = Night.atScale(1e-6, 7);
    Map<String, String> entities =
        Files.readAllLines(new PartWriter(night, 1).writeTruth(0, folder)).stream()
            .skip(1)
            .map(line -> line.split(","))
            .collect(Collectors.toMap(cells -> cells[0], cells -> cells[1]));
    assertThat(entities).hasSize((int) night.records());
    List<Boolean> right = new ArrayList<>();
    Oracle oracle = new Oracle(night);
    oracle.pairsOf(
        oracle.sample(200),
        pair -> {
          if (pair.score() >= JOB.threshold()) {
            right.add(entities.get(pair.left()).equals(entities.get(pair.right())));
          }
        });
    assertThat(Collections.frequency(right, true))
        .isGreaterThan(150)
        .isGreaterThan(right.size() * 9 / 10);
  }

  @Test
  void theFullNightHasItsStatedShape() {
    Night night = Night.atScale(1, 1);
    Layout layout = night.layout();
    assertThat(night.records()).isEqualTo(900_000_000);
    assertThat(night.pairs()).isCloseTo(650_000_000_000L, withinPercentage(3));
    assertThat(night.sourceCount()).isEqualTo(4_000);
    assertThat(night.bigBlocks().subList(0, 5)).allMatch(block -> block.records() == 400_000);
    assertThat(night.bigBlocks().getLast().records()).isBetween(400_000L, 400_011L);
    assertThat(Arrays.stream(night.pairsIfHashedByKey(1_000)).sum()).isEqualTo(night.pairs());
    long distinct =
        IntStream.range(0, layout.blocks().count())
            .filter(block -> layout.role(layout.blocks().start(block)).kind() == Kind.DISTINCT)
            .mapToLong(block -> Layout.allPairs(layout.blocks().size(block)))
            .sum();
    assertThat(distinct).isGreaterThan(night.pairs() / 2);
    // A giant's members are spread evenly: the first thousandth of the night has about 400 of them.
    assertThat(
            LongStream.range(0, 900_000)
                .filter(position -> layout.role(night.number(position)).block() == 0)
                .count())
        .isBetween(330L, 470L);
  }

  @Test
  void theFullMarcNightHasItsStatedShape() {
    Night night = Night.atScale(Profile.MARC, 1, 1);
    assertThat(night.records()).isEqualTo(900_000_000);
    assertThat(night.pairs()).isCloseTo(667_000_000_000L, withinPercentage(1));
    assertThat(night.sourceCount()).isEqualTo(4_000);
    assertThat(night.bigBlocks().subList(0, 5)).allMatch(block -> block.records() == 400_000);
    Layout layout = night.layout();
    assertThat(IntStream.range(0, 5).mapToObj(i -> layout.role(layout.blocks().start(i)).kind()))
        .contains(Kind.REPETITIVE, Kind.DISTINCT, Kind.SERIES);
  }

  @Test
  void permutationsAreReversibleAtEverySize() {
    for (int size = 1; size < 200; size++) {
      Permutation order = new Permutation(size, size);
      long[] all = LongStream.range(0, size).toArray();
      assertThat(Arrays.stream(all).map(order::forward).sorted().toArray()).isEqualTo(all);
      assertThat(Arrays.stream(all).map(order::forward).map(order::backward).toArray())
          .isEqualTo(all);
    }
  }

  private List<PartWriter.SourceFile> writeAll(Night night, int parts) throws IOException {
    List<PartWriter.SourceFile> files = new ArrayList<>();
    for (int part = 0; part < parts; part++) {
      files.addAll(
          new PartWriter(night, parts).writeRecords(part, folder.resolve("in" + parts), false));
    }
    return files;
  }

  private static List<String> lines(List<PartWriter.SourceFile> files) throws IOException {
    List<String> lines = new ArrayList<>();
    for (PartWriter.SourceFile file : files) {
      Files.readAllLines(file.path()).forEach(line -> lines.add(file.source() + line));
    }
    return lines;
  }
}
