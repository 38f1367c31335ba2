package org.evenmatch.format.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.format.Loaded.records;
import static org.evenmatch.format.input.ArchivesTest.tar;
import static org.evenmatch.format.input.ArchivesTest.zip;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Map;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The names and the kinds of the entries in archives. */
class ArchiveEntriesTest {
  @Test
  void anArchivesOwnNameIsNoPartition() throws IOException {
    assertThat(records("town=Ulm/get?id=5.zip", zip("year=2004/a.jsonl", "{\"id\":1}")))
        .containsExactly("1 town=[Ulm] year=[2004]");
  }

  /** In Shift JIS, the second byte of each first character is a backslash's. */
  @Test
  void aNameInACodePageHidesNoFile() throws IOException {
    Charset japanese = Charset.forName("Shift_JIS");
    byte[] zip =
        zip(japanese, "表.csv", "id\n1\n", "能_A.csv", "id\n2\n", "十a\\.b", "", "図書\\README", "");
    assertThat(records("a.zip", zip)).containsExactly("1", "2");

    for (String unclear : List.of("表.2024.csv", "図書\\.old\\a.csv")) {
      assertThatThrownBy(() -> records("a.zip", zip(japanese, "a.csv", "id\n1\n", unclear, "id\n")))
          .hasMessageContaining("may or may not be hidden");
    }
    assertThatThrownBy(() -> records("a.zip", zip(japanese, "図書\\_temporary\\a.csv", "id\n1\n")))
        .hasMessageContaining("not finished");
  }

  @Test
  void aPartitionThatIsNotUtf8IsRefused() throws IOException {
    String[] file = {"city=Münster/a.csv", "id\n1\n"};
    Map<String, byte[]> inputs =
        Map.of(
            "a.zip", zip(ISO_8859_1, file),
            "a.tar", tar(ISO_8859_1, file),
            "city=M%FCnster/a.csv", file[1].getBytes(UTF_8));

    inputs.forEach(
        (name, bytes) ->
            assertThatThrownBy(() -> records(name, bytes)).hasMessageContaining("not UTF-8"));
    assertThat(records("a.tar", tar(file))).containsExactly("1 city=[Münster]");
    assertThat(records("a.tar", tar(ISO_8859_1, "Münster/a.csv", file[1]))).hasSize(1);
    assertThat(records("city=%EF%BF%BD/a.csv", file[1])).containsExactly("1 city=[\uFFFD]");
  }

  @Test
  void aTarsLabelIsNoFile() throws IOException {
    assertThat(records("a.tar", tar("label", "", "a.csv", "id\n1\n"))).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({"listing/,incremental", "rest.csv,volume"})
  void aTarThatMayBeOnlyAPartIsRefusedAsSuch(String name, String cause) throws IOException {
    byte[] tar = tar(name, "", "a.csv", "id\n2\n");
    assertThatThrownBy(() -> records("a.tar", tar)).hasMessageContaining(cause);
  }

  @Test
  void anIncrementalTarIsRefusedInThePosixFormatToo() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (TarArchiveOutputStream tar = new TarArchiveOutputStream(bytes)) {
      TarArchiveEntry folder = new TarArchiveEntry("d/");
      folder.addPaxHeader("GNU.dumpdir", "Na.csv\0\0");
      tar.putArchiveEntry(folder);
      tar.closeArchiveEntry();
    }
    assertThatThrownBy(() -> records("a.tar", bytes.toByteArray()))
        .hasMessageContaining("incremental");
  }
}
