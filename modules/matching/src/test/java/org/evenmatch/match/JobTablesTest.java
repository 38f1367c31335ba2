package org.evenmatch.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.analysis.JobTables;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.match.RoundNights.Shape;
import org.evenmatch.match.RoundNights.Version;
import org.evenmatch.runtime.LocalFlows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How change rounds use and extend the tables of the job before. */
class JobTablesTest {
  private final MemoryFiles files = new MemoryFiles();
  @TempDir Path scratch;

  @Test
  void partnersComeFromTheTablesAndNotFromSegments() {
    RoundNights nights = nights(Shape.PLAIN, new Random(5), 2000);
    LocalFlows flows = new LocalFlows(3, files);
    nights.first(flows, _ -> List.of());
    nights
        .snapshot()
        .batches()
        .getFirst()
        .segments()
        .forEach(each -> files.lose(each.file().name()));
    Map<String, Version> before = nights.live;
    nights.load(Map.of("a", Optional.of(new Version(Map.of("work", List.of("w0", "w7"))))));

    List<String> pairs = nights.read(nights.next(flows).manifest().sources());

    assertThat(pairs)
        .isNotEmpty()
        .isEqualTo(nights.pairsOfOwnVersions(nights.live, before).pairs());
  }

  @Test
  void aStoredGiantSparesItsMembersInABlockThatItCovers() {
    RoundNights nights = nights(Shape.PLAIN, new Random(2), 10);
    Version twice = new Version(Map.of("work", List.of("giant"), "tags", List.of("same")));
    nights.load(
        IntStream.range(0, 2000)
            .boxed()
            .collect(Collectors.toMap(id -> "g" + id, _ -> Optional.of(twice))));
    LocalFlows flows = new LocalFlows(2, files);
    nights.first(flows, keys -> keys.subList(0, 2));
    long pairs = nights.last.findings().pairs();
    nights.load(Map.of("a", Optional.of(twice)));

    assertThat(nights.next(flows).findings().pairs()).isEqualTo(pairs + 2000);
    // An entry for each member would take more.
    assertThat(nights.last.findings().bytesToMove()).isLessThan(5 * 2000);
  }

  @Test
  void smallRoundsLeaveFewLayersInOneFileEach() {
    RoundNights nights = nights(Shape.PLAIN, new Random(6), 3000);
    LocalFlows flows = new LocalFlows(3, files);
    nights.first(flows, keys -> keys);

    for (int night = 0; night < 40; night++) {
      List<FileRef> before = nights.last.analysis().tables().files();
      nights.change(2);
      JobTables tables = nights.next(flows).analysis().tables();

      assertThat(tables.files()).filteredOn(file -> !before.contains(file)).hasSizeLessThan(2);
      assertThat(tables.rows().overlays()).hasSizeLessThan(8);
      assertThat(tables.keys().overlays()).hasSizeLessThan(10);
    }
    nights.checkTables();
  }

  @Test
  void postingsThatOutgrowATasksMemoryGiveTheSameTable() {
    RoundNights nights = nights(Shape.PLAIN, new Random(7), 3000);

    // It holds 1,820 postings at most, and the ids alone are more.
    nights.first(new LocalFlows(1, 128 << 10, files), keys -> keys);

    nights.checkTables();
  }

  @Test
  void shortRowsOfALargeJobAreCodedAndSoAreLaterOnesUnlikeThem() {
    RoundNights nights = nights(Shape.PLAIN, new Random(8), 10);
    Random random = new Random(8);
    nights.load(
        IntStream.range(0, 17_000)
            .boxed()
            .collect(
                Collectors.toMap(
                    id -> "g" + id,
                    _ -> version("x" + random.nextInt(50_000), "no " + random.nextLong()))));
    LocalFlows flows = new LocalFlows(2, files);
    nights.first(flows, keys -> keys);
    JobTables tables = nights.last.analysis().tables();
    // Compressed pages take 24 bytes a row.
    assertThat(FileRefs.bytesIn(tables.rows()) / tables.nextNumber()).isLessThan(21);
    assertThat(tables.files()).contains(tables.code().file());

    for (String title : List.of("\0 北京 \uDBFF\uDFFF", "Ünlike".repeat(20_000))) {
      Map<String, Version> before = nights.live;
      nights.load(Map.of("é" + title.length(), version("x7", title), "g5", version("x7", title)));

      assertThat(nights.read(nights.next(flows).manifest().sources()))
          .isNotEmpty()
          .isEqualTo(nights.pairsOfOwnVersions(nights.live, before).pairs());
    }
    nights.checkTables();
  }

  @Test
  void aLargeJobsTablesStartBeforeItsTilesAndFollowItsLastRound() {
    RoundNights nights = nights(Shape.PLAIN, new Random(9), 10);
    nights.load(
        IntStream.range(0, 90_000)
            .boxed()
            .collect(
                Collectors.toMap(
                    id -> "g" + id, id -> version(id < 3000 ? "giant" : "x" + id, "t"))));

    nights.first(new LocalFlows(2, files), _ -> List.of());

    assertThat(nights.stages)
        .containsSubsequence(
            "gather", "count", "rows", "tables", "tiles", "keys-2", "tables-2", "tiles-2")
        .doesNotContain("rows-2");
    nights.checkTables();
  }

  private static Optional<Version> version(String work, String title) {
    return Optional.of(new Version(Map.of("work", List.of(work), "title", List.of(title))));
  }

  private RoundNights nights(Shape shape, Random random, int size) {
    return new RoundNights(shape, random, size, files, scratch);
  }
}
