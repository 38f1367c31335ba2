package org.evenmatch.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.catalogue.publish.OldIds;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.table.ByteSlice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ImportedIdsTest {
  @TempDir private Path scratch;

  @ParameterizedTest
  @MethodSource("org.evenmatch.catalogue.LastingIdsTest#seeds")
  void importedIdsActAsAnEarlierPublication(int seed) throws IOException {
    Random random = new Random(seed * 104_729L);
    TestCatalogue real = new TestCatalogue(scratch, seed % 2 == 0 ? 2 << 10 : 64 << 20);
    int size = List.of(8, 30, 200).get(seed % 3);
    Map<String, String> old = new TreeMap<>();
    for (int number = 0; number < size; number++) {
      for (String source : List.of("a", "b")) {
        if (random.nextInt(8) > 0) {
          old.put(source + ":" + number, oldId(number / 3 + random.nextInt(2)));
        }
      }
    }
    Map<String, List<String>> clusters =
        old.keySet().stream().collect(Collectors.groupingBy(old::get));
    PlainCatalogue plain = new PlainCatalogue();
    plain.publish(clusters.values(), Map.of());
    Map<Integer, LastingId> ids = new HashMap<>();
    plain
        .states
        .getLast()
        .entityOf()
        .forEach((r, id) -> ids.put(id, LastingId.imported(old.get(r))));
    real.oldIds = table(real, old.keySet().stream().map(id -> id + "," + old.get(id)).toList());

    for (int night = 0; night < 10; night++) {
      LastingIdsTest.playNight(night, size, random, real, plain);
      LastingIdsTest.checkEntities(real, plain.states.getLast(), ids);
      assertThat(ids.values().stream().map(String::valueOf)).doesNotHaveDuplicates();
      ids.values()
          .forEach(
              id ->
                  assertThat(real.latest().entity(id.toString()).map(found -> found.id()))
                      .isEqualTo(real.latest().entity(id).map(found -> found.id())));
      assertThat(real.changes(0))
          .hasSize(plain.states.getLast().entityOf().size())
          .allMatch(c -> c.before() == null);
      if (night == 0) {
        assertThat(real.catalogue.latest().counts())
            .isEqualTo(new ChangeCounts(real.live.size(), 0, 0, 0));
        checkReport(real, clusters);
      }
    }
  }

  /** Some look like the ids that the nights' publications would issue. */
  private static String oldId(int number) {
    return switch (number % 4) {
      case 0 -> "e60-" + (number / 4 + 1);
      case 1 -> "e" + 60 * (2 + number % 3) + "-" + (number / 12 + 1);
      case 2 -> "00" + number;
      default -> "é/\u4e66 &" + number + "x".repeat(180);
    };
  }

  private static OldIds table(TestCatalogue real, List<String> rows) throws IOException {
    byte[] csv = ("id,entity_id\n" + String.join("\n", rows)).getBytes(StandardCharsets.UTF_8);
    return OldIds.read("old.csv", new ByteArrayInputStream(csv), real.files, 2_000);
  }

  private static void checkReport(TestCatalogue real, Map<String, List<String>> clusters) {
    PublishedEntities published = real.latest();
    long[] counts = new long[6];
    clusters.forEach(
        (id, records) -> {
          List<LastingId> now =
              records.stream().flatMap(r -> published.entityOf(r).stream()).toList();
          Set<LastingId> parts = Set.copyOf(now);
          boolean same = parts.contains(LastingId.imported(id));
          counts[parts.isEmpty() ? 3 : parts.size() > 1 ? 2 : same ? 0 : 1]++;
          counts[4] += records.size();
          counts[5] += records.size() - now.size();
        });
    IdImport told = published.imported();
    assertThat(counts)
        .containsExactly(
            told.kept(),
            told.forwarded(),
            told.split(),
            told.unknown(),
            told.rows(),
            told.unknownRows());
  }

  @Test
  void aTableThatRepeatsARecordIsRefused() throws IOException {
    for (String again : List.of("a:7,seven", "a:7,other")) {
      TestCatalogue real = new TestCatalogue(scratch, 2 << 10);
      real.load("a", List.of(TestCatalogue.row("a:1", 1, 1)));
      Stream<String> many = IntStream.range(10, 900).mapToObj(n -> "a:" + n + "," + n);
      real.oldIds =
          table(
              real,
              Stream.of(Stream.of("a:7,seven"), many, Stream.of(again)).flatMap(s -> s).toList());
      assertThatThrownBy(() -> real.publish(100)).hasMessageContaining("'a:7' twice");
    }
  }

  @ParameterizedTest
  @CsvSource({"caf\u00e9, not UTF-8", "a\u001fb, control character", "' ', has no entity_id"})
  void anIdThatWouldChangeOnItsWayIsRefused(String id, String why) {
    byte[] csv = ("id,entity_id\na:1," + id).getBytes(StandardCharsets.ISO_8859_1);
    assertThatThrownBy(
            () -> OldIds.read("old.csv", new ByteArrayInputStream(csv), new MemoryFiles()))
        .hasMessageContainingAll("old.csv, line 2", why);
  }

  @Test
  void newIdsPassTheLongestSerialOfAnOldOne() throws IOException {
    TestCatalogue real = new TestCatalogue(scratch, 64 << 20);
    real.load("a", List.of(TestCatalogue.row("a:1", 1, 1), TestCatalogue.row("a:2", 2, 1)));
    real.oldIds = table(real, List.of("a:1,e60-999999999999999999", "a:9,e60-9999999999999999999"));
    real.publish(100);
    assertThat(real.latest().entity("e60-1000000000000000000").orElseThrow().members())
        .containsExactly(ByteSlice.of("a:2"));
  }
}
