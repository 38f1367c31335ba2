package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.format.MarcSamples;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.BatchReceipt;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.marc4j.marc.Record;

/** A dump must keep the fields that most of its source's records have. */
class LostFieldsTest extends DatasetsFixture {
  private static final ReadOptions SOURCE = ReadOptions.DEFAULT.withSource("s");

  @ParameterizedTest
  @CsvSource({"date, 100", "year, 0", "year, 2"})
  void aRenamedOrEmptiedColumnIsRefusedUntilTheCallerSaysSo(String column, int filled)
      throws IOException {
    send(Replacement.DEFAULT, table("year", 100, 60));
    assertThatThrownBy(() -> send(new Replacement(10, true, false), table(column, 100, filled)))
        .hasMessageContainingAll("'year'", "60 of the 100", "--allow-lost-fields");

    send(new Replacement(10, false, true), table(column, 100, filled));
    assertThat(send(Replacement.DEFAULT, table(column, 101, filled)).added()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"100, 50, 0", "100, 100, 5", "10, 10, 0", "15, 10, 0"})
  void aFieldOfFewRecordsMayGoAndAnyMayGetRarer(int records, int before, int after)
      throws IOException {
    send(Replacement.DEFAULT, table("year", records, before));
    assertThat(send(Replacement.DEFAULT, table("year", records, after)).replaced())
        .isEqualTo(records);
  }

  @Test
  void aRenameIsSeenInAColumnThatFewRecordsFill() throws IOException {
    send(Replacement.DEFAULT, table("year", 1000, 30));
    assertThatThrownBy(() -> send(Replacement.DEFAULT, table("date", 1000, 30)))
        .hasMessageContainingAll("new field 'date'", "lost the field 'year'", "30 of the 1,000");
  }

  @Test
  void aRenameIsSeenInSomeOfTheRecordsButAFurtherFieldIsNone() throws IOException {
    send(Replacement.DEFAULT, table("year", _ -> "Emma,1999"));
    assertThatThrownBy(
            () ->
                send(
                    Replacement.DEFAULT,
                    table("year,jahr", i -> i < 200 ? "Emma,,1999" : "Emma,1999,")))
        .hasMessageContainingAll("'jahr'", "800 of the dump's 1,000");
    assertThat(send(Replacement.DEFAULT, table("year,note", _ -> "Emma,1999,x")).replaced())
        .isEqualTo(1000);
  }

  @Test
  void aRenameIsSeenAfterNightsThatChangedOnlyTheOtherRecords() throws IOException {
    for (int night = 0; night < 8; night++) {
      String title = "On loan " + night;
      send(Replacement.DEFAULT, table("year", i -> i % 10 < 6 ? "Emma,1999" : title + ","));
    }
    assertThatThrownBy(
            () -> send(Replacement.DEFAULT, table("date", i -> i % 10 < 6 ? "Emma,1999" : "Dune,")))
        .hasMessageContainingAll("'year'", "600 of the 1,000");
  }

  @Test
  void aFewLongValuesDoNotHideTheLoss() throws IOException {
    send(Replacement.DEFAULT, table("year", _ -> "Emma,1999"));
    Datasets.File notes = table("year", i -> "Emma," + (i < 40 ? "note ".repeat(30) : ""));
    assertThatThrownBy(() -> send(Replacement.DEFAULT, notes))
        .hasMessageContaining("40 of the dump's 1,000");
  }

  @Test
  void reusedRowsThatWereNoLongerLiveDoNotHideIt() throws IOException {
    send(Replacement.DEFAULT, table("date", _ -> "Emma,1999"));
    send(null, table("year", _ -> "Emma,1999"));
    assertThatThrownBy(() -> send(Replacement.DEFAULT, table("date", _ -> "Emma,1999")))
        .hasMessageContaining("'year'");
  }

  @Test
  void onlyLiveRecordsCount() throws IOException {
    send(null, table("year", 100, 100));
    send(null, table("year", 100, 0));
    assertThat(send(Replacement.DEFAULT, table("date", 100, 100)).replaced()).isEqualTo(100);
  }

  @Test
  void recordsThatAreNotParsedAgainKeepTheirFields() throws IOException {
    for (int night = 0; night < 4; night++) {
      assertThat(send(Replacement.DEFAULT, marc(40 + night, "260   $c1999")).live())
          .isEqualTo(40 + night);
    }
    assertThatThrownBy(() -> send(Replacement.DEFAULT, marc(43, "500   $aA note")))
        .hasMessageContaining("'date'");
  }

  @Test
  void aFieldThatOnlyAnOlderMarcReaderMadeIsNotMissed() throws IOException {
    List<Row> rows = IntStream.range(0, 40).mapToObj(i -> new Row("s:" + i, "value")).toList();
    storeOlder(sink -> TestSnapshots.batch(sink, scratch, "s", true, rows, 7).withMarcReader(6));
    assertThat(send(Replacement.DEFAULT, marc(40, "260   $c1999")).replaced()).isEqualTo(40);
  }

  private static Datasets.File table(String column, int records, int filled) {
    return table(column, records, i -> "Emma," + (i < filled ? "1999" : ""));
  }

  private static Datasets.File table(String column, IntFunction<String> cells) {
    return table(column, 1000, cells);
  }

  private static Datasets.File table(String column, int records, IntFunction<String> cells) {
    return file(
        "a.csv",
        IntStream.range(0, records)
            .mapToObj(i -> i + "," + cells.apply(i) + "\n")
            .collect(Collectors.joining("", "id,title," + column + "\n", "")));
  }

  private static Datasets.File marc(int records, String field) {
    Record[] books =
        IntStream.range(0, records)
            .mapToObj(i -> MarcSamples.book("" + i, "245 10$aEmma", field))
            .toArray(Record[]::new);
    return new Datasets.File("a.mrc", new ByteArrayInputStream(MarcSamples.file("a.mrc", books)));
  }

  private BatchReceipt send(@Nullable Replacement replacement, Datasets.File file)
      throws IOException {
    return datasets.load(
        "d", caller("k" + keys++), SOURCE, replacement, List.of(file).iterator(), null);
  }
}
