package org.evenmatch.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.evenmatch.format.read.DeletionFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.marc4j.marc.Record;

class DeletionFilesTest {
  @TempDir private Path temp;
  private boolean fromCurl;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "no\twhy\r\n5\tlost\r\n",
        "5\tlost",
        "5\t\n6\t\n",
        "Withdrawn in May\n\nno\twhy\n5\tlost\n"
      })
  void columnsBetweenTabsAreNotTakenForIds(String table) {
    for (String name : List.of("gone.txt", "gone")) {
      assertThatThrownBy(() -> read(name, table)).hasMessageContainingAll("tabs", "--id");
    }
  }

  @Test
  void joinedFilesLeaveNoByteOrderMarkInAnId() throws IOException {
    assertThat(read("gone.txt", "\uFEFF5\n\uFEFF6\n")).containsExactly("5 deleted", "6 deleted");
    assertThat(read("gone.jsonl", "{\"id\":5}\n\uFEFF{\"id\":6}\n")).containsExactly("5", "6");
  }

  @Test
  void idsThatCurlHasJoinedDeleteNoOtherRecord() throws IOException {
    assertThat(read("request", "12")).containsExactly("12 deleted");
    fromCurl = true;
    assertThatThrownBy(() -> read("request", "12")).hasMessageContaining("--data-binary");
    assertThat(read("request", "12\n")).containsExactly("12 deleted");
    assertThat(read("request", "1\n2")).containsExactly("1 deleted", "2 deleted");
  }

  @Test
  void suchATableIsReadWithItsFormatAndColumn() throws IOException {
    assertThat(read("gone.txt", "no\twhy\n5\tlost\n", "format", "tsv", "id", "no"))
        .hasSize(1)
        .allMatch(row -> row.startsWith("5 "));
  }

  @Test
  void anIdMayHoldAnyOtherDelimiterAndInATableATab() throws IOException {
    assertThat(read("gone.txt", "a,b;c|d\n\t\n5\n"))
        .containsExactly("a,b;c|d deleted", "5 deleted");
    assertThat(read("gone.csv", "id\na\tb\n")).containsExactly("a\tb");
  }

  @Test
  void marcIsNotTakenForIds() throws IOException {
    Record record = MarcSamples.book("7", "245 10$aTides");
    Map<String, byte[]> forms =
        Map.of(
            "marc", MarcSamples.utf8(record),
            "marcxml", MarcSamples.xml(record),
            "mrk", MarcSamples.mrk(record));
    for (Map.Entry<String, byte[]> form : forms.entrySet()) {
      String text = new String(form.getValue(), UTF_8);
      assertThatThrownBy(() -> read("gone.txt", text))
          .hasMessageEndingWith("--format " + form.getKey());
      assertThat(read("gone.txt", text, "format", form.getKey(), "source", "s")).hasSize(1);
    }
    assertThat(read("gone.txt", "<urn:isbn:7>\n")).containsExactly("<urn:isbn:7> deleted");
  }

  @Test
  void aTableMayBeZipped() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      zip.putNextEntry(new ZipEntry("gone.csv"));
      zip.write("id\n5\n".getBytes(UTF_8));
    }
    Loaded loaded = new Loaded(false);
    DeletionFiles.read(
        "gone.csv.zip",
        new ByteArrayInputStream(bytes.toByteArray()),
        false,
        ReadOptions.DEFAULT,
        temp,
        loaded);
    assertThat(loaded.ids()).containsExactly("5");
  }

  private List<String> read(String name, String text, String... options) throws IOException {
    Loaded loaded = new Loaded(false);
    DeletionFiles.read(
        name,
        new ByteArrayInputStream(text.getBytes(UTF_8)),
        fromCurl,
        Loaded.options(options),
        temp,
        loaded);
    return loaded.rows();
  }
}
