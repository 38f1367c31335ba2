package org.evenmatch.service.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.evenmatch.service.load.BatchCountsTest.rows;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.read.SmallTables;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faulty inputs that have, or nearly have, the bytes of ordinary ones. */
class AmbiguousInputsTest extends DatasetsFixture {
  @Test
  void aRoundedIdReplacesNoOtherRecord() throws IOException {
    load("s", false, "991234567890123000,Emma\n991234567890123456,Dune\n");
    assertThatThrownBy(() -> load("s", false, "991234567890123000,Dune\n"))
        .hasMessageContaining("spreadsheet");
    load("s", false, "991234567890124000,Salt\n");
    assertThat(load("s", false, "991234567890124000,Tides\n").replaced()).isOne();
  }

  @Test
  void aLabelsKeyThatComesLateIsNotIgnored() {
    String labels =
        "{\"id_l\":1,\"id_r\":2}\n".repeat(RecordChunk.MAX_ROWS)
            + "{\"id_l\":1,\"id_r\":3,\"match\":false}\n";
    assertThatThrownBy(() -> SmallTables.read("a.jsonl", file("", labels).bytes(), (_, _) -> {}))
        .hasMessageContaining("a key first comes");
  }

  @Test
  void anOrderOfFilesThatNobodyChoseDecidesNoRecord() throws IOException {
    assertThatThrownBy(
            () -> loadAll(file("p-10.csv", "id,v\n1,new\n"), file("p-9.csv", "id,v\n1,old\n")))
        .hasMessageContaining("p-9.csv comes after p-10.csv");
    assertThatThrownBy(
            () -> loadAll(file("p-12.csv", "id,v\n1,new\n"), file("p-1.csv", "id,v\n1,old\n")))
        .hasMessageContaining("p-1.csv comes after p-12.csv");
    ByteArrayOutputStream zip = new ByteArrayOutputStream();
    try (ZipOutputStream out = new ZipOutputStream(zip)) {
      for (String name : List.of("p-2.csv", "p-1.csv")) {
        out.putNextEntry(new ZipEntry(name));
        out.write("id,v\n1,v\n".getBytes(UTF_8));
      }
    }
    assertThatThrownBy(
            () -> loadAll(new Datasets.File("p.zip", new ByteArrayInputStream(zip.toByteArray()))))
        .hasMessageContaining("p-1.csv comes after");

    loadAll(file("p-10.csv", "id,v\n1,a\n1,b\n"), file("p-9.csv", "id,v\n2,a\n2,b\n"));
    loadAll(file("p-2.csv", "id,v\n3,a\n"), file("p-1.csv", "id,v\n3,b\n"));
    assertThat(current()).isEqualTo(Map.of("1", "b", "2", "b", "3", "b"));
  }

  @Test
  void norDoesAnIdThatLostOneDigit() throws IOException {
    load("s", false, "9912345678901230,Emma\n9912345678901234,Dune\n");
    Throwable refusal = catchThrowable(() -> load("s", false, "9912345678901230,Dune\n"));
    assertThat(refusal).as("refusal").isNotNull();
    assertThat(load("s", false, "9912345678901239,Salt\n").added()).isOne();
    assertThat(load("s", false, "9912345678901240,Tides\n").added()).isOne();
  }

  @Test
  void norIsARoundedIdDeleted() throws IOException {
    load("s", false, "991234567890123000,Emma\n");
    load("s", false, "991234567890123456,Dune\n");
    ReadOptions options = ReadOptions.DEFAULT.withSource("s");
    assertThatThrownBy(
            () -> datasets.delete("d", caller("x"), options, csv("id\n991234567890123000\n")))
        .hasMessageContaining("spreadsheet");
    assertThat(
            datasets.delete("d", caller("y"), options, csv("id\n991234567890123456\n")).removed())
        .isOne();
    assertThat(
            datasets.delete("d", caller("z"), options, csv("id\n991234567890123000\n")).removed())
        .isOne();
  }

  @Test
  void norDoesOneThatWasRoundedUp() throws IOException {
    load("s", false, "991234567890124000,Emma\n991234567890123789,Dune\n");
    assertThatThrownBy(() -> load("s", false, "991234567890124000,Dune\n"))
        .hasMessageContaining("spreadsheet");
  }

  @ParameterizedTest
  @ValueSource(strings = {"12445678", "12367890", "1249999999999999999999999999"})
  void norDoesOneThatLostManyDigits(String end) throws IOException {
    String exact = "991234567890" + end;
    String rounded = "991234567890124" + "0".repeat(end.length() - 3);
    load("s", false, rounded + ",Emma\n" + exact + "1,Longer\n" + exact + "x,No number\n");
    load("t", false, exact + ",Another's\n");
    load("s", false, exact + ",Dune\n");
    assertThatThrownBy(() -> load("s", false, rounded + ",Dune\n"))
        .hasMessageContaining("spreadsheet");

    ReadOptions options = ReadOptions.DEFAULT.withSource("s");
    datasets.delete("d", caller("x"), options, csv("id\n" + exact + "\n"));
    assertThat(load("s", false, rounded + ",Salt\n").replaced()).isOne();
  }

  @Test
  void aCutDumpRemovesNothing() throws IOException {
    load("s", false, rows(0, 1000));
    ReadOptions options = ReadOptions.DEFAULT.withSource("s");
    Iterator<Datasets.File> cut = csv("id,v\n" + rows(0, 950));
    assertHolds(
        datasets.load("d", caller("cut"), options, Replacement.DEFAULT, cut, null),
        50,
        "unfinished");
    assertThat(current()).hasSize(1000);
  }

  private void loadAll(Datasets.File... input) throws IOException {
    datasets.load(
        "d", caller("k" + keys++), ReadOptions.DEFAULT, null, List.of(input).iterator(), null);
  }
}
