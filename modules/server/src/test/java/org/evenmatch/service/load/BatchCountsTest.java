package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.BatchSummary;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.legacy.DropDataset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What receipts and listings count, and what is refused because of those counts. */
class BatchCountsTest extends DatasetsFixture {
  private static final ReadOptions SOURCE = ReadOptions.DEFAULT.withSource("s");

  @ParameterizedTest
  @CsvSource({
    "200, 20, 200, 10, true",
    "200, 21, 200, 10, false",
    "200, 21, 900, 10, false",
    "12, 10, 12, 0, true",
    "12, 11, 12, 10, false",
    "200, 21, 200, 10.5, true",
    "200, 0, 0, 99.9, false",
    "200, 0, 0, 100, true"
  })
  void aDumpMayLackOnlySoManyLiveIds(int live, int from, int to, double percent, boolean saved)
      throws IOException {
    // Rows that are replaced or deleted are not live.
    load("s", false, rows(-50, live));
    load("s", false, rows(0, live));
    datasets.delete("d", caller("gone"), SOURCE, files("ids", rows(-50, 0).replace(",v", "")));
    load("t", false, rows(0, 5000));
    if (saved) {
      assertThat(replace(datasets, percent, rows(from, to)).live()).isEqualTo(to - from);
    } else {
      assertThatThrownBy(() -> replace(datasets, percent, rows(from, to)))
          .hasMessageContaining("of the " + live + " records of s")
          .isInstanceOfSatisfying(Failure.class, e -> assertThat(e.kind().exitCode()).isEqualTo(2));
      assertThat(current()).hasSize(5000 + live);
    }
  }

  @Test
  void aLoadThatLandsAfterTheCountIsProtectedToo() throws IOException {
    load("s", false, rows(0, 5));
    Datasets node = interrupted(() -> load("s", false, rows(5, 100)));
    assertThatThrownBy(() -> replace(node, 10, rows(0, 5))).hasMessageContaining("95 of the 100");
    assertThat(current()).hasSize(100);
  }

  @Test
  void countsFollowALoadThatLandsMeanwhile() throws IOException {
    load("s", false, rows(0, 5));
    Datasets node = interrupted(() -> load("s", true, rows(3, 8)));
    BatchReceipt receipt =
        node.load("d", caller("x"), SOURCE, null, csv("id,v\n" + rows(0, 6)), null);
    assertThat(counts(receipt)).containsExactly(3L, 3L, 0L, 8L);
  }

  @Test
  void theLogCountsAPartWhoseIdsNoOtherPartReaches() throws IOException {
    Datasets node =
        interrupted(
            () -> {
              load("s", false, "a1,v\na2,v\n");
              load("s", false, "c1,v\n");
            });
    BatchReceipt receipt =
        node.load("d", caller("x"), SOURCE, null, csv("id,v\nb1,v\nb2,v\nb1,w\n"), null);
    assertThat(counts(receipt)).containsExactly(2L, 0L, 0L, 5L);
  }

  @Test
  void aFirstLoadIsCountedAgainIfAnotherGotInWithItsIds() throws IOException {
    Datasets node = interrupted(() -> load("s", false, rows(0, 5)));
    BatchReceipt receipt =
        node.load("d", caller("x"), SOURCE, null, csv("id,v\n" + rows(3, 7)), null);
    assertThat(counts(receipt)).containsExactly(2L, 2L, 0L, 7L);
  }

  @Test
  void aNodeThatHasMissedManyChangesStillLoads() throws IOException {
    ClusterState state = cluster.read(all -> all);
    for (int change = 0; change < 50_010; change++) {
      new DropDataset("other", 0).apply(state);
    }
    load("s", false, rows(0, 1));
    assertThat(
            nodes
                .get("c")
                .load("d", caller("x"), SOURCE, null, csv("id,v\n" + rows(1, 2)), null)
                .live())
        .isEqualTo(2);
  }

  @Test
  void receiptsAndListingsTellWhatEachBatchDid() throws IOException {
    assertThat(counts(load("s", false, rows(0, 4) + rows(0, 1)))).containsExactly(4L, 0L, 0L, 4L);
    assertThat(counts(load("s", false, rows(2, 5)))).containsExactly(1L, 2L, 0L, 5L);
    assertThat(counts(load("s", true, rows(4, 7)))).containsExactly(2L, 1L, 4L, 3L);
    BatchSummary batch = datasets.queries().describe("d").batches().getLast();
    assertThat(batch.files()).containsExactly("a.csv");
    assertThat(batch.time()).isNotNull();
    assertThat(batch.removed()).isEqualTo(4);

    assertThat(counts(load(null, false, "s:4,v\ns:9,v\nz,v\n"))).containsExactly(2L, 1L, 0L, 5L);
    assertThat(datasets.queries().describe("d").sources().getFirst().live()).isEqualTo(4);
    assertThat(counts(load("s", true, rows(4, 5)))).containsExactly(0L, 1L, 3L, 1L);
    assertThat(datasets.queries().describe("d").live()).isEqualTo(2);
  }

  @Test
  void anUndoRestoresTheCountAndOvertakesWhatCameBefore() throws IOException {
    load("s", false, rows(0, 4));
    load("s", false, rows(2, 6));
    load("s", true, rows(0, 1));
    Caller late = new Caller("late", datasets.position());
    datasets.undo("d", "s", caller("x"));
    assertThat(datasets.queries().describe("d").live()).isEqualTo(6);
    assertThatThrownBy(() -> datasets.delete("d", late, SOURCE, files("ids", "1")))
        .isInstanceOf(Overtaken.class);
    assertThat(counts(load("s", false, rows(5, 7)))).containsExactly(1L, 1L, 0L, 7L);
  }

  @Test
  void aLoadOnTopOfLostFilesLeavesItsCountsOut() throws IOException {
    load("s", false, rows(0, 4));
    files.names().forEach(files::lose);
    assertThat(counts(load("s", false, rows(0, 4)))).containsOnlyNulls();
    assertThat(datasets.queries().describe("d").live()).isNull();
    assertThat(replace(datasets, 100, rows(0, 4)).live()).isEqualTo(4);
  }

  @Test
  void aDeletionReadsEveryPartOfATable() throws IOException {
    load("s", false, rows(0, 3));
    datasets.delete(
        "d", caller("x"), SOURCE, files("part.csv", "id,v\n0,a\n", "id,v\n", "id,v\n2,b\n"));
    assertThat(current()).containsOnlyKeys("s:1");
  }

  @Test
  void aDeletionReadsAColumnAndNamesTheFirstUnknownIds() throws IOException {
    load("s", false, rows(0, 3));
    BatchReceipt receipt =
        datasets.delete(
            "d",
            caller("x"),
            ReadOptions.fromParameters(Map.of("id", "Sys. No.", "source", "s")::get),
            files("gone.csv", "\uFEFFWhy;Sys. No.\nold;9\n;1\n;8\n;9\n;1\n;7\n;6\n;5\n;4\n"));
    assertThat(counts(receipt)).containsExactly(0L, 0L, 1L, 2L);
    assertThat(receipt.unknown()).isEqualTo(6);
    assertThat(receipt.unknownIds()).containsExactly("s:9", "s:8", "s:7", "s:6", "s:5");
    assertThat(current()).containsOnlyKeys("s:0", "s:2");
  }

  @Test
  void aDeletionForAMistypedSourceIsRefused() throws IOException {
    load("lib", false, rows(0, 3));
    assertThatThrownBy(() -> datasets.delete("d", caller("x"), SOURCE, files("ids", "1")))
        .hasMessageContaining("no source named s");
    assertThat(datasets.queries().describe("d").sources()).hasSize(1);

    load(null, false, "s:1,v\n");
    assertThatThrownBy(() -> datasets.delete("d", caller("y"), SOURCE, files("ids", "1")))
        .hasMessageContaining("no source named s");
    assertThat(
            datasets.delete("d", caller("z"), ReadOptions.DEFAULT, files("ids", "s:1")).removed())
        .isOne();
  }

  private BatchReceipt replace(Datasets node, double percent, String rows) throws IOException {
    return node.load(
        "d", caller("k" + keys++), SOURCE, Replacement.upTo(percent), csv("id,v\n" + rows), null);
  }

  static List<Long> counts(BatchReceipt receipt) {
    return Arrays.asList(receipt.added(), receipt.replaced(), receipt.removed(), receipt.live());
  }

  static String rows(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> i + ",v\n").collect(Collectors.joining());
  }

  @Test
  void aDumpThatIsCutBetweenRecordsHoldsTheRestUntilItIsUndone() throws IOException {
    load("s", false, rows(0, 100));
    assertHolds(replace(datasets, Replacement.DEFAULT.maxShrink(), rows(0, 95)), 5, "unfinished");
    datasets.undo("d", "s", caller("undo"));
    assertThat(current()).hasSize(100);
    assertThat(datasets.queries().describe("d").sources().getFirst().held()).isZero();
  }

  @Test
  void aRoundedIdInTwoFilesOfABatchIsRefused() throws IOException {
    String rounded = "id,v\n991234567890123000,a\n";
    List<Datasets.File> parts = List.of(file("a.csv", rounded), file("b.csv", rounded));
    assertThatThrownBy(() -> datasets.load("d", caller("x"), SOURCE, null, parts.iterator(), null))
        .hasMessageContainingAll("b.csv", "spreadsheet");
    List<Datasets.File> exact =
        List.of(file("a.csv", rounded + "991234567890123001,b\n"), file("b.csv", rounded));
    assertThat(datasets.load("d", caller("y"), SOURCE, null, exact.iterator(), null).live())
        .isEqualTo(2);
  }

  @Test
  void anIdThatMayBeRoundedIsTakenAsWrittenIfItComesOnce() throws IOException {
    load("s", false, "991234567890123000,a\n");
    load("s", false, "991234567890123000,b\n");
    assertThat(current()).isEqualTo(Map.of("s:991234567890123000", "b"));
  }
}
