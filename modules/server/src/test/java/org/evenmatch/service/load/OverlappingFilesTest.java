package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.service.load.BatchCountsTest.rows;
import static org.evenmatch.service.load.HarvestPages.page;
import static org.evenmatch.service.load.HarvestPages.record;
import static org.evenmatch.service.load.HarvestPages.records;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.BatchReceipt;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load in which later files would displace most of an earlier one. */
class OverlappingFilesTest extends DatasetsFixture {
  private static final ReadOptions SOURCE = ReadOptions.DEFAULT.withSource("s");

  /** Small files share a chunk, and large ones fill several. */
  @ParameterizedTest
  @ValueSource(ints = {2, 10, 150_000})
  void itIsRefusedUntilTheCallerSaysSo(int size) throws IOException {
    load(null, false, "x,v\n");
    String[] tables = {rows(0, size), rows(size, 2 * size), rows(size + size / 2 - 1, 3 * size)};
    for (ReadOptions options : List.of(ReadOptions.DEFAULT, SOURCE)) {
      assertThatThrownBy(() -> loadAll(options, null, tables))
          .hasMessageContainingAll("records of 1.csv", "such as 2.csv", "--source", "--later-wins");
    }
    assertThat(current()).hasSize(1);
    assertThat(loadAll(SOURCE.withLaterWins(true), null, tables).displaced())
        .isEqualTo(size / 2 + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 150_000})
  void halfOfAFileIsNotMost(int size) throws IOException {
    assertThat(loadAll(SOURCE, null, rows(0, size), rows(size / 2, size)).displaced())
        .isEqualTo(size / 2);
  }

  @Test
  void laterFilesCountTogether() {
    assertThatThrownBy(() -> loadAll(SOURCE, null, rows(0, 10), "", rows(0, 3), rows(3, 6)))
        .hasMessageContaining("6 of the 10 records of 0.csv");
  }

  @Test
  void repeatsWithinAFileCountForNothing() throws IOException {
    assertThat(loadAll(SOURCE, null, rows(0, 5).repeat(4), rows(4, 9)).displaced()).isEqualTo(16);
    assertThatThrownBy(() -> loadAll(SOURCE, null, rows(0, 5).repeat(4), rows(2, 9)))
        .hasMessageContaining("3 of the 5 records");
  }

  @Test
  void oneRecordMayBeCorrectedButNotAllOfManySmallFiles() throws IOException {
    assertThat(loadAll(SOURCE, null, "1,a\n", "1,b\n").displaced()).isOne();
    assertThatThrownBy(() -> loadAll(SOURCE, null, "1,a\n", "2,a\n", "1,b\n", "2,b\n"))
        .hasMessageContaining("--later-wins");
  }

  @Test
  void theRecordsThatADumpReusesCountToo() throws IOException {
    loadAll(SOURCE, Replacement.DEFAULT, rows(0, 50), rows(50, 100));
    assertThatThrownBy(
            () ->
                loadAll(
                    SOURCE,
                    Replacement.DEFAULT,
                    rows(0, 50),
                    rows(50, 100),
                    rows(50, 100).replace("\n", "2\n")))
        .hasMessageContaining("50 of the 50 records of 1.csv");
  }

  @Test
  void pagesMayRenewEachOtherButTwoServersShareNoIds() throws IOException {
    String first = page("", records(1, 2, 3));
    String again = first.replace("2026-01-01", "2026-02-02");
    assertThat(harvest(first, again).displaced()).isEqualTo(3);
    assertThatThrownBy(() -> harvest(first, again.replace("x.org", "y.org")))
        .hasMessageContaining("--later-wins");
  }

  @Test
  void aHarvestMayRenewADump() throws IOException {
    String dump =
        "<collection>" + records(1, 2).replaceAll("<header>.*</header>", "") + "</collection>";
    String changes = record(1, "2027-01-01", "Tides") + record(2, "2027-01-01", "Winds");
    assertThat(harvest(dump, page("", changes)).displaced()).isEqualTo(2);
  }

  private BatchReceipt harvest(String... pages) throws IOException {
    return datasets.load("d", caller("k" + keys++), SOURCE, null, files("a.xml", pages), null);
  }

  private BatchReceipt loadAll(
      ReadOptions options, @Nullable Replacement replacement, String... tables) throws IOException {
    List<Datasets.File> files = new ArrayList<>();
    for (String table : tables) {
      files.add(file(files.size() + ".csv", "id,v\n" + table));
    }
    return datasets.load("d", caller("k" + keys++), options, replacement, files.iterator(), null);
  }
}
