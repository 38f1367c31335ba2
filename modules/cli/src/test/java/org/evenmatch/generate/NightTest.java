package org.evenmatch.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.RecordFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.ReferenceScorer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NightTest {
  private static final JobSpec JOB =
      JobFile.parse(
          Night.jobFile("night"),
          Set.of("title", "author", "publisher", "year", "pages", "isbn", "oclc"));

  @TempDir Path folder;

  /** A record as the engine reads it from the written files. */
  private record Loaded(List<String> keys, Column[] compared, int row) {
    List<List<String>> values() {
      return Arrays.stream(compared).map(column -> column.texts(row)).toList();
    }
  }

  @ParameterizedTest
  @CsvSource({"0.000001, 1, 0.5", "0.000003, 2, 1", "0.00025, 3, 0.01"})
  void pairCountsEqualACountOverTheFilesBeforeAndAfterChanges(double scale, long seed, double share)
      throws IOException {
    Night night = Night.atScale(scale, seed);
    Map<String, Loaded> records = load(writeAll(night, 3));
    assertThat(records.size()).isEqualTo(night.records());
    assertThat(countPairs(records.values())).isEqualTo(night.pairs());

    Night changed = night.afterChanges(share);
    Map<String, Loaded> delta =
        load(new PartWriter(changed, 1).writeChanges(0, folder.resolve("changes"), true));
    assertThat((double) delta.size()).isCloseTo(share * night.records(), withinPercentage(10));
    delta.forEach(
        (id, record) -> assertThat(records.put(id, record).values()).isNotEqualTo(record.values()));
    assertThat(countPairs(records.values())).isEqualTo(changed.pairs()).isNotEqualTo(night.pairs());
  }

  @Test
  void theOracleEqualsBruteForceOverAllRecords() throws IOException {
    Night night = Night.atScale(1e-6, 4).afterChanges(0.1);
    Map<String, Loaded> records = load(writeAll(night, 2));
    Oracle oracle = new Oracle(night);
    List<String> sample = oracle.sample(200);
    ReferenceScorer scorer = new ReferenceScorer(JOB.model());
    Outcomes outcomes = new Outcomes(JOB.model());
    Set<Oracle.Pair> expected = new HashSet<>();
    for (String id : sample) {
      Loaded record = records.get(id);
      records.forEach(
          (otherId, other) -> {
            if (!id.equals(otherId) && !Collections.disjoint(record.keys(), other.keys())) {
              double score =
                  outcomes.score(
                      scorer.outcome(
                          record.compared(), record.row(), other.compared(), other.row()));
              expected.add(
                  id.compareTo(otherId) < 0
                      ? new Oracle.Pair(id, otherId, score)
                      : new Oracle.Pair(otherId, id, score));
            }
          });
    }
    List<Oracle.Pair> actual = new ArrayList<>();
    oracle.pairsOf(sample, actual::add);
    assertThat(sample).hasSize(200).doesNotHaveDuplicates();
    assertThat(actual).hasSameSizeAs(expected).allMatch(expected::remove);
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
  void aGiantIsOneRepetitiveBlock() throws IOException {
    Night night = Night.oneBlock(3_001, 1);
    Collection<Loaded> records = load(writeAll(night, 1)).values();
    assertThat(countPairs(records)).isEqualTo(night.pairs()).isEqualTo(3_001 * 1_500);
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
            .filter(
                block -> layout.role(layout.blocks().start(block)).kind() == Layout.Kind.DISTINCT)
            .mapToLong(block -> Layout.allPairs(layout.blocks().size(block)))
            .sum();
    assertThat(distinct).isGreaterThan(night.pairs() / 2);
    // A giant's members are spread evenly: the first thousandth of the night has about 400 of them.
    assertThat(
            LongStream.range(0, 900_000)
                .filter(position -> night.roleAt(position).block() == 0)
                .count())
        .isBetween(330L, 470L);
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

  /** Counts each record's distinct earlier partners through an index of keys. */
  private static long countPairs(Collection<Loaded> records) {
    Map<String, IntArrayList> blocks = new HashMap<>();
    int[] lastPartner = new int[records.size() + 1];
    long pairs = 0;
    int number = 0;
    for (Loaded record : records) {
      number++;
      for (String key : record.keys()) {
        IntArrayList block = blocks.computeIfAbsent(key, _ -> new IntArrayList(1));
        for (int i = 0; i < block.size(); i++) {
          pairs += lastPartner[block.getInt(i)] == number ? 0 : 1;
          lastPartner[block.getInt(i)] = number;
        }
        block.add(number);
      }
    }
    return pairs;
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

  private Map<String, Loaded> load(List<PartWriter.SourceFile> files) throws IOException {
    Map<String, Loaded> records = new HashMap<>();
    for (PartWriter.SourceFile file : files) {
      try (InputStream in = Files.newInputStream(file.path())) {
        ReadOptions options = ReadOptions.fromParameters(Map.of("source", file.source())::get);
        RecordFiles.read(
            file.path().toString(),
            in,
            options,
            folder,
            chunk -> {
              PreparedChunk prepared = new Preparer(JOB).prepare(chunk);
              Keys keys = prepared.keys();
              Column[] compared = prepared.compared();
              for (int row = 0; row < chunk.rows(); row++) {
                List<String> own =
                    IntStream.range(keys.rowStarts()[row], keys.rowStarts()[row + 1])
                        .mapToObj(k -> keys.high()[k] + "/" + keys.low()[k])
                        .toList();
                records.put(chunk.ids().text(row), new Loaded(own, compared, row));
              }
            });
      }
    }
    return records;
  }
}
