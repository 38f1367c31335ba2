package org.evenmatch.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.format.Loaded.records;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.evenmatch.base.Failure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchivesTest {
  private static final String[] FILES = {
    "./d/a.csv",
    "id,t\n1,a\n",
    "__MACOSX/d/._a.csv",
    "\0",
    "README.txt",
    "Hello",
    "d/_SUCCESS",
    "",
    "d/b.jsonl",
    "{\"id\":2}"
  };
  private static final List<String> RECORDS = List.of("1 t=[a]", "2");

  /** The files are pairs of a name and a text. */
  private static byte[] zip(String... files) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      for (int i = 0; i < files.length; i += 2) {
        zip.putNextEntry(new ZipEntry(files[i]));
        zip.write(files[i + 1].getBytes(UTF_8));
      }
    }
    return bytes.toByteArray();
  }

  private static byte[] tar(String... files) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (TarArchiveOutputStream tar = new TarArchiveOutputStream(bytes)) {
      for (int i = 0; i < files.length; i += 2) {
        TarArchiveEntry entry = new TarArchiveEntry(files[i]);
        entry.setSize(files[i + 1].length());
        tar.putArchiveEntry(entry);
        tar.write(files[i + 1].getBytes(UTF_8));
        tar.closeArchiveEntry();
      }
    }
    return bytes.toByteArray();
  }

  private static byte[] packed(String method, byte[] content) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out =
        new CompressorStreamFactory().createCompressorOutputStream(method, bytes)) {
      out.write(content);
    }
    return bytes.toByteArray();
  }

  private static void assertRefusedWhenCut(String name, byte[] file, int end, int step) {
    for (int length = 0; length < end; length += step) {
      byte[] cut = Arrays.copyOf(file, length);
      assertThatThrownBy(() -> Loaded.withRejects(name, cut))
          .as("%d bytes", length)
          .isInstanceOf(Failure.class);
    }
  }

  @Test
  void anArchiveGivesAllItsFilesWhateverItsName() throws IOException {
    assertThat(records("a.zip", zip(FILES))).isEqualTo(RECORDS);
    assertThat(records("a.tar", tar(FILES))).isEqualTo(RECORDS);
    assertThat(records("a.csv.gz", packed("gz", tar(FILES)))).isEqualTo(RECORDS);
    assertThat(records("a.csv.zip", zip("export", "id\n1"))).containsExactly("1");
    assertThat(records("a.zip", zip("a.txt", "id\n1"), "format", "csv")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "bzip2", "xz", "zstd"})
  void everyCompressionIsReadWholeOrRefused(String method) throws IOException {
    byte[] file = packed(method, tar(FILES));
    assertThat(records("a.tgz", file)).isEqualTo(RECORDS);
    assertRefusedWhenCut("a.tgz", file, file.length, 7);
  }

  @Test
  void aCutArchiveIsRefused() throws IOException {
    byte[] zip = zip(FILES);
    assertRefusedWhenCut("a.zip", zip, zip.length - 1, 3);
    byte[] tar = tar(FILES);
    assertRefusedWhenCut("a.tar", tar, tar.length - 512, 32);
    assertThatThrownBy(() -> records("a.jsonl.gz", "")).hasMessageContaining("cut short");
  }

  @Test
  void aChangedZipIsRefusedOrUnharmed() throws IOException {
    byte[] whole = zip("a.csv", "id,t\n1,a\n");
    for (int at = 4; at < 60; at++) {
      byte[] file = whole.clone();
      file[at] ^= 2;
      try {
        assertThat(records("a.zip", file)).containsExactly("1 t=[a]");
      } catch (Failure failure) {
        assertThat(failure.kind()).isEqualTo(Failure.Kind.BAD_INPUT);
      }
    }
  }

  @Test
  void nothingInAnArchiveIsLeftOutInSilence() throws IOException {
    assertThatThrownBy(() -> records("a.zip", zip("a.csv", "id\n1", "more.dat", "id\n2")))
        .hasMessageContaining("a.zip/more.dat: the name does not tell the format");
    assertThatThrownBy(() -> records("a.zip", zip("README", "")))
        .hasMessageContaining("without files of records");
    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    joined.writeBytes(tar(FILES));
    joined.writeBytes(tar(FILES));
    assertThatThrownBy(() -> records("a.tar", joined.toByteArray()))
        .hasMessageContaining("after the end marker");
    assertThatThrownBy(() -> records("a.csv", zip("[Content_Types].xml", "")))
        .hasMessageContaining("workbook");
  }

  @Test
  void theFilesOfAnArchiveShareItsLimit() {
    String blank = "\n".repeat(40 << 20);
    assertThatThrownBy(
            () ->
                records(
                    "a.zip",
                    zip("a", blank, "b", blank, "c", blank, "d", blank),
                    "format",
                    "jsonl"))
        .hasMessageContaining("500 times its packed size");
  }

  @Test
  void aFolderGivesItsDataFilesInOrder(@TempDir Path folder) throws IOException {
    for (String name :
        List.of("y=2/b.parquet", "y=1/a.parquet", "y=1/.a.parquet.crc", "_SUCCESS", "_a.csv")) {
      Files.createDirectories(folder.resolve(name).getParent());
      Files.createFile(folder.resolve(name));
    }
    assertThat(InputFolders.files(folder))
        .map(file -> folder.relativize(file).toString())
        .containsExactly("_a.csv", "y=1/a.parquet", "y=2/b.parquet");
    Files.createFile(Files.createDirectory(folder.resolve("_delta_log")).resolve("0.json"));
    assertThatThrownBy(() -> InputFolders.files(folder)).hasMessageContaining("Delta Lake");
  }

  @Test
  void partitionsAreFields() throws IOException {
    String path = "t/Year=2004/town=S%C3%A3o+5%25/gone=__HIVE_DEFAULT_PARTITION__/x=1.csv";
    assertThat(records(path, "id,year\n1,\n2,1999"))
        .containsExactly("1 town=[São+5%] year=[2004]", "2 town=[São+5%] year=[1999]");
  }
}
