package org.evenmatch.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.catalogue.TestCatalogue.row;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.FoldedLayers;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.LayerFold;
import org.evenmatch.table.LayeredTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SmallPublicationsTest {
  @TempDir private Path scratch;

  @Test
  void eachSavesAllItsTablesInOneFileAndLeavesTheBasesAlone() {
    TestCatalogue test = new TestCatalogue(scratch, 64 << 20);
    test.load("a", IntStream.range(0, 3_000).mapToObj(id -> row("a:" + id, id / 2, 0)).toList());
    test.publish(100);
    PublishedEntities first = test.latest();

    for (int id = 0; id < 24; id++) {
      Set<FileRef> before = test.kept();
      test.load("a", List.of(row("a:" + id, 2_000 + id, 0)));
      test.publish(100);

      List<FileRef> tables =
          FileRefs.in(
              test.latest().tables(),
              test.catalogue.changeTimes(test.files),
              test.catalogue.latest().readChanges(test.files));
      assertThat(tables.stream().filter(file -> !before.contains(file))).hasSize(1);
    }

    assertThat(test.latest().records().base()).isEqualTo(first.records().base());
    assertThat(test.latest().entities().base()).isEqualTo(first.entities().base());
    assertThat(test.latest().tables().stream().map(LayeredTable::overlays))
        .allMatch(layers -> layers.size() < 7);
  }

  @Test
  void oneCostsTheSameAtAnySize() {
    List<TestCatalogue.Cost> costs = new ArrayList<>();
    for (int size : List.of(20_000, 160_000)) {
      TestCatalogue test = new TestCatalogue(scratch, 64 << 20);
      test.load("a", IntStream.range(0, size).mapToObj(id -> row("a:" + id, id / 2, 0)).toList());
      test.publish(100);
      test.load("a", List.of(row("a:7", 40, 1)));
      test.publish(100);
      assertThat(test.catalogue.latest().counts()).isEqualTo(new ChangeCounts(0, 0, 1, 1));
      costs.add(test.cost);
    }
    // Blocks of an index grow up to a fixed size.
    assertThat(costs.getLast().tasks()).isEqualTo(costs.getFirst().tasks());
    assertThat(costs.getLast().files()).isEqualTo(costs.getFirst().files()).isEqualTo(3);
    assertThat(costs.getLast().bytesRead()).isLessThan(costs.getFirst().bytesRead() * 2);
    assertThat(costs.getLast().bytesSaved()).isLessThan(costs.getFirst().bytesSaved() * 3 / 2);
  }

  @Test
  void largeLayersAreLeftToAFoldThatALaterOneAdopts() {
    TestCatalogue test = new TestCatalogue(scratch, 64 << 20);
    test.anewEvery = Integer.MAX_VALUE;
    test.folds = new FoldedLayers(5, List.of());
    test.load("a", IntStream.range(0, 6_000).mapToObj(id -> row("a:" + id, id / 2, 0)).toList());
    test.publish(100);

    FileRef fold = null;
    for (int night = 0; night < 9; night++) {
      int first = 30 * night;
      if (night == 7) {
        assertThat(test.tables().stream().limit(4).map(table -> table.overlays().size()))
            .containsOnly(7);
        assertThat(new LayerFold(test.tables(), 5).isDue()).isTrue();
        fold = (FileRef) test.run(new LayerFold(test.tables(), 5));
      } else if (night == 8) {
        test.folds = FoldedLayers.read(test.files, fold);
      }
      test.load(
          "a",
          IntStream.range(first, first + 30)
              .mapToObj(id -> row("a:" + id, 10_000 + id / 3, 0))
              .toList());
      test.publish(100);
    }

    assertThat(test.tables()).allMatch(table -> table.overlays().size() <= 3);
    Map<LastingId, List<String>> published = new HashMap<>();
    test.latest()
        .forEachRecord(
            HashSpan.ALL,
            (_, entity) ->
                published.put(
                    entity,
                    test.latest()
                        .entity(entity)
                        .orElseThrow()
                        .members()
                        .map(ByteSlice::toString)
                        .toList()));
    assertThat(published.values()).containsExactlyInAnyOrderElementsOf(test.entities());
  }

  @ParameterizedTest
  @ValueSource(ints = {16 << 10, 64 << 20})
  void theLargestEntitiesStayRightWhileTheListedOnesShrink(int memory) {
    SplittableRandom random = new SplittableRandom(memory);
    TestCatalogue test = new TestCatalogue(scratch, memory);
    List<Integer> groups = new ArrayList<>();
    for (int group = 0; group < 700; group++) {
      for (int member = 0; member <= group / 100; member++) {
        groups.add(group);
      }
    }
    test.load(
        "a",
        IntStream.range(0, groups.size())
            .mapToObj(id -> row("a:" + id, groups.get(id), 0))
            .toList());
    test.publish(100);

    for (int night = 0; night < 7; night++) {
      int from = 630 - 70 * night;
      test.load(
          "a",
          IntStream.range(0, groups.size())
              .filter(id -> groups.get(id) >= from && groups.get(id) < from + 70)
              .mapToObj(id -> row("a:" + id, random.nextInt(9) > 0 ? 1_000 + id : id % 100, 0))
              .toList());
      test.publish(100);

      PublishedEntities latest = test.latest();
      assertThat(latest.largest().stream().map(size -> (int) size.members()))
          .containsExactlyElementsOf(
              test.entities().stream()
                  .map(List::size)
                  .sorted(Comparator.reverseOrder())
                  .limit(EntityCensus.SHOWN)
                  .toList());
      assertThat(latest.largest())
          .doesNotHaveDuplicates()
          .allMatch(
              size ->
                  latest.entity(size.entity()).orElseThrow().members().count() == size.members());
    }
  }
}
