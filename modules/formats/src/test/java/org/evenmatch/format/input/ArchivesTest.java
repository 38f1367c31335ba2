package org.evenmatch.format.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.format.Loaded.records;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.apache.commons.compress.archivers.zip.Zip64Mode;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveOutputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.evenmatch.base.Failure;
import org.evenmatch.format.Loaded;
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
  private static final String LONG_NAME = "././@LongLink";
  private static final Map<String, Byte> TAR_TYPES =
      Map.of(
          LONG_NAME,
          TarConstants.LF_GNUTYPE_LONGNAME,
          "label",
          (byte) 'V',
          "listing/",
          (byte) 'D',
          "rest.csv",
          (byte) 'M');
  private static final List<String> RECORDS = List.of("1 t=[a]", "2");

  /** The files are pairs of a name and a text. */
  static byte[] zip(String... files) throws IOException {
    return zip(UTF_8, files);
  }

  static byte[] zip(Charset names, String... files) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes, names)) {
      for (int i = 0; i < files.length; i += 2) {
        zip.putNextEntry(new ZipEntry(files[i]));
        zip.write(files[i + 1].getBytes(UTF_8));
      }
    }
    return bytes.toByteArray();
  }

  static byte[] tar(String... files) throws IOException {
    return tar(UTF_8, files);
  }

  static byte[] tar(Charset names, String... files) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (TarArchiveOutputStream tar = new TarArchiveOutputStream(bytes, names.name())) {
      for (int i = 0; i < files.length; i += 2) {
        TarArchiveEntry entry =
            TAR_TYPES.containsKey(files[i])
                ? new TarArchiveEntry(files[i], TAR_TYPES.get(files[i]))
                : new TarArchiveEntry(files[i]);
        entry.setSize(files[i + 1].getBytes(UTF_8).length);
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

  private static byte[] joined(byte[]... parts) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Arrays.stream(parts).forEach(bytes::writeBytes);
    return bytes.toByteArray();
  }

  private static byte[] zip64(String name, String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipArchiveOutputStream zip = new ZipArchiveOutputStream(bytes)) {
      zip.setUseZip64(Zip64Mode.Always);
      zip.setComment("A comment");
      zip.putArchiveEntry(new ZipArchiveEntry(name));
      zip.write(text.getBytes(UTF_8));
      zip.closeArchiveEntry();
    }
    return bytes.toByteArray();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.zip", "a.tar"})
  void aWrongBitInADirectoryOrHeaderLosesNoFile(String name) throws IOException {
    String[] files = {"n1.jsonl", "{\"id\":1}\n", "n2.jsonl", "{\"id\":2}\n{\"id\":3}\n"};
    byte[] whole = name.equals("a.zip") ? zip(files) : tar(files);
    int first = name.equals("a.zip") ? 0 : 1024;
    for (int bit = 8 * first; bit < 8 * Math.min(whole.length, first + 300); bit++) {
      byte[] file = whole.clone();
      file[bit / 8] ^= (byte) (1 << bit % 8);
      try {
        assertThat(records(name, file)).as("bit %d", bit).containsExactly("1", "2", "3");
      } catch (Failure failure) {
        assertThat(failure.kind()).isEqualTo(Failure.Kind.BAD_INPUT);
      }
    }
  }

  @Test
  void joinedZipsAreRefused() throws IOException {
    for (byte[] zip : List.of(zip("a.csv", "id\n1"), zip64("a.csv", "id\n1"))) {
      assertThat(records("a.zip", joined(zip, new byte[9000]))).containsExactly("1");
      for (byte[] second : List.of(zip, Arrays.copyOf(zip, 60))) {
        assertThatThrownBy(() -> records("a.zip", joined(zip, second)))
            .hasMessageContaining("damaged");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "bzip2", "xz", "zstd"})
  void streamsMayBeEmptyAndPadded(String method) throws IOException {
    StringBuilder rows = new StringBuilder("\n".repeat(300_000));
    new Random(1).ints(30_000).forEach(id -> rows.append(id).append('\n'));
    byte[] file =
        joined(
            method.equals("zstd")
                ? HexFormat.of().parseHex("502a4d180400000001020304")
                : new byte[0],
            packed(method, new byte[0]),
            packed(method, "id\n".getBytes(UTF_8)),
            packed(method, rows.toString().getBytes(UTF_8)),
            new byte[1000]);
    assertThat(records("a.csv", file)).hasSize(30_000);
    assertThatThrownBy(() -> records("a.csv", joined(file, new byte[] {1})))
        .hasMessageContaining("damaged");
  }

  @Test
  void aHugeNameIsRefusedBeforeItIsRead() throws IOException {
    String name = "n".repeat(2 << 20) + ".csv";
    assertThat(records("a.tar", tar(LONG_NAME, name.substring(name.length() - 300), "n", "id\n1")))
        .hasSize(1);
    assertThatThrownBy(() -> records("a.tar", tar(LONG_NAME, name, "n", "id\n1")))
        .hasMessageContaining("a header is over the limit");
    ByteArrayOutputStream gzip = new ByteArrayOutputStream();
    GzipParameters parameters = new GzipParameters();
    parameters.setFileName(name);
    new GzipCompressorOutputStream(gzip, parameters).close();
    assertThatThrownBy(() -> records("a.jsonl.gz", gzip.toByteArray()))
        .hasMessageContaining("a header is over the limit");
  }

  @Test
  void aPackedTarCountsOnceAgainstItsLimit() throws IOException {
    String file = "{\"id\":1}\n" + (" ".repeat(1 << 16) + "\n").repeat(900);
    assertThat(records("a.tar.zst", packed("zstd", tar("a.jsonl", file)))).containsExactly("1");
  }

  @Test
  void onlyKnownMarkersAndNotesAreLeftOut() throws IOException {
    byte[] file =
        zip("_other.txt", "id\n1", "bibs.md", "id\n2", "README.md", "x", "_committed_7", "x");
    assertThat(records("a.zip", file, "format", "csv")).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Our export\n",
        "Export\n======\n",
        "Made by the library, nightly.\n",
        "![Logo](a.png)\n",
        "**Export**\n",
        "- nightly\n",
        "Données de la bibliothèque\n",
        "|id|title|\n|2|Emma|\n"
      })
  void markdownUnderAnotherNameIsNeverLeftOut(String text, @TempDir Path folder)
      throws IOException {
    for (String name : List.of("NY.md", "about.md", "changes-ny.md")) {
      assertThatThrownBy(() -> records("a.zip", zip(name, text, "a.csv", "id\n1")))
          .hasMessageContaining(name);
      Path file = Files.writeString(folder.resolve(name), text);
      assertThat(InputFolders.files(folder)).contains(file);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"_temporary/", "y=1/_started_8"})
  void anUnfinishedWriteIsRefused(String mark, @TempDir Path folder) throws IOException {
    String[] files = {"_committed_8", "", "_started_8", "", "a.csv", "id\n1", mark, ""};
    assertThat(records("a.zip", zip(Arrays.copyOf(files, 6)))).containsExactly("1");
    assertThatThrownBy(() -> records("a.zip", zip(files))).hasMessageContaining("not finished");
    assertThatThrownBy(() -> records("a.tar", tar(files))).hasMessageContaining("not finished");
    Files.writeString(folder.resolve("a.csv"), "id\n1");
    Files.createDirectories(folder.resolve(mark));
    assertThatThrownBy(() -> InputFolders.files(folder)).hasMessageContaining("not finished");
  }

  @Test
  void onlyPaddingMayFollowAZip() throws IOException {
    String page = "\n<html>\tDownload complete \u2713</html>\r\n";
    for (byte[] zip : List.of(zip("a.csv", "id\n1"), zip64("a.csv", "id\n1"))) {
      assertThat(records("a.zip", joined(zip, "\r\n \0\u001A".getBytes(UTF_8))))
          .containsExactly("1");
      byte[] bytes = page.getBytes(UTF_8);
      assertThatThrownBy(() -> records("a.zip", joined(zip, bytes, zip, bytes)))
          .hasMessageContaining("damaged");
      for (String text :
          List.of(
              "id\n2\n",
              "{\"id\":2}",
              "\n<collection/>\r\n",
              page,
              page + "id\n2\n" + page,
              page + "id\n2\n",
              "id\n2" + page)) {
        byte[] rest = text.getBytes(UTF_8);
        assertThatThrownBy(() -> records("a.zip", joined(zip, rest)))
            .hasMessageContainingAll("a.zip", "was appended");
        assertThatThrownBy(() -> records("a.zip", joined(zip, rest, zip)))
            .hasMessageContaining("damaged");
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
  void markersAndHiddenFilesAreLeftOutWhateverTheyHold() throws IOException {
    byte[] archive = zip("_VERSION", "7\n", "__MACOSX/._a.csv.sha256", "x", "a.csv", "id\n2\n");
    assertThat(records("a.zip", archive)).containsExactly("2");
  }

  @Test
  void aNameWithMoreThanCapitalsAfterAnUnderscoreIsNoMarker() throws IOException {
    byte[] archive = zip("_NEW", "", "_NEW.csv", "id\n2\n", "_new", "id\n3\n");
    assertThat(records("a.zip", archive, "format", "csv")).containsExactly("2", "3");
  }

  @Test
  void aFoldersNumbersAreOrderedAsNumbers(@TempDir Path folder) throws IOException {
    List<String> names =
        List.of("9/p-0", "9/p-02", "9/p-2", "9/p-010", "9/p-" + "7".repeat(36), "9/p-a", "10/p-1");
    for (String name : names) {
      Files.createDirectories(folder.resolve(name).getParent());
      Files.createFile(folder.resolve(name));
    }
    assertThat(InputFolders.files(folder)).isEqualTo(names.stream().map(folder::resolve).toList());
  }

  @Test
  void pagesOfAHarvestMustBePackedInTheirOrder() throws IOException {
    String page =
        "<OAI-PMH xmlns='http://www.openarchives.org/OAI/2.0/'><ListRecords><record><metadata>%s</metadata></record></ListRecords></OAI-PMH>"
            .formatted(
                "<record xmlns='http://www.loc.gov/MARC21/slim'><leader>00000nam a2200000 i 4500</leader>"
                    + "<controlfield tag='001'>7</controlfield></record>");
    String[] sound = {"full-9.xml", page, "full-10.xml", page, "delta-1.xml", page};
    assertThat(records("a.zip", zip(sound), "source", "s")).isNotEmpty();
    String[] byLetters = {"p-10.xml", page, "p-9.xml", page};
    for (byte[] archive : List.of(zip(byLetters), tar(byLetters))) {
      assertThatThrownBy(() -> records("a", archive, "source", "s"))
          .hasMessageContainingAll("p-9.xml", "after p-10.xml", "unpack");
    }
  }

  @Test
  void partitionsAreFields() throws IOException {
    String path = "t/Year=2004/town=S%C3%A3o+5%25/gone=__HIVE_DEFAULT_PARTITION__/x=1.csv";
    assertThat(records(path, "id\n1\n")).containsExactly("1 town=[São+5%] year=[2004]");
    assertThat(records(path, "id,year\n1,\n2,1999"))
        .containsExactly("1 town=[São+5%]", "2 town=[São+5%] year=[1999]");
  }

  @Test
  void aFolderFillsNoRecordOfJsonThatHasTheFieldElsewhere() throws IOException {
    String lacking = "{\"id\":1}\n";
    String having = "{\"id\":2,\"Year\":null}\n";
    assertThat(records("year=2004/a.jsonl", having + lacking)).containsExactly("2", "1");
    assertThatThrownBy(
            () -> Loaded.withRejects("year=2004/a.jsonl", (lacking + having).getBytes(UTF_8)))
        .hasMessageContaining("a folder's name gave earlier records the field 'year'");
  }

  @Test
  void partsThatAWriteRemovedAreNeverLoaded(@TempDir Path folder) throws IOException {
    String commit = "{\"added\":[\"b.csv\"],\"removed\":[\"a.csv\"]}";
    String[] files = {"t/_committed_8", commit, "t/b.csv", "id\n2", "t/a.csv", "id\n1"};
    assertThat(records("a.zip", zip(Arrays.copyOf(files, 4)))).containsExactly("2");
    assertThatThrownBy(() -> records("a.zip", zip(files))).hasMessageContaining("VACUUM");
    assertThatThrownBy(() -> records("a.tar", tar(files))).hasMessageContaining("VACUUM");
    Files.createDirectory(folder.resolve("t"));
    for (int i = 0; i < files.length; i += 2) {
      Files.writeString(folder.resolve(files[i]), files[i + 1]);
    }
    assertThatThrownBy(() -> InputFolders.files(folder)).hasMessageContaining("VACUUM");
    Files.delete(folder.resolve("t/a.csv"));
    assertThat(InputFolders.files(folder)).containsExactly(folder.resolve("t/b.csv"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"_NEW", "license", "README.txt", "NOTICE.md", "sub/copying"})
  void recordsUnderTheNameOfANoteAreRefused(String name, @TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve("a.csv"), "id\n1\n");
    Files.createDirectory(folder.resolve("sub"));
    for (String text :
        List.of(
            "id\nx\n",
            "id, title\nx, Emma\n",
            "Our new books\nnumber;title\n2;Emma\n3;Kim\n",
            "17\n18\n",
            "|id|title|\n|2|Emma|\n",
            "| id | title |\n|---|---|\n| 2 | Emma |\n",
            "|number|title|\n|2|Emma|\n",
            "<new>,title\n2,Emma\n",
            "{\"id\":2}",
            "00026nam a2200025 a 4500",
            "=LDR  00026nam",
            "<?xml version='1.0'?>\n<marc:collection>")) {
      assertThatThrownBy(() -> records("a.zip", zip("a.csv", "id\n1", name, text)))
          .hasMessageContainingAll(name, "seems to hold records");
      Files.writeString(folder.resolve(name), text);
      assertThatThrownBy(() -> InputFolders.files(folder))
          .hasMessageContainingAll(name, "seems to hold records");
    }
  }

  @Test
  void notesAndRealMarkersAreLeftOut() throws IOException {
    String prose = "Copyright (c) 2020, a library\n\nUse it, copy it; do not sell it.\n";
    byte[] archive =
        zip(
            "LICENSE", prose.repeat(20),
            "README.md", "# Export\n\n| a | b |\n|---|---|\n| 1 | 2 |\n",
            "README.html", "<html>\n<style>p{a:b;c:d}</style>\n<p>1,2</p>\n",
            "MD5SUMS", "0123abcd  a.csv\n4567abcd  b.csv\n",
            "_SUCCESS", "{\"committer\":\"magic\"}",
            "a.csv", "id\n2\n");
    assertThat(records("a.zip", archive)).containsExactly("2");
  }

  @Test
  void shortNotesWithTablesLinksAndNumbersAreLeftOut() throws IOException {
    String table =
        "# Books\n\n|column|meaning|\n|---|---|\n|id|Ours|\n|title|Whole|\n|year|First|\n";
    byte[] archive =
        zip(
            "README.en.md", table,
            "README.md", "# Books\n\n[![DOI](https://a.example/1.svg)](b)\n![CC0](c0.svg)\n",
            "README.txt", "Monthly export\n1,563 changed records\n12,807 new records\n",
            "README", "Columns: title, id, year\nAsk us if one is missing.\n",
            "LICENSE", "CC-BY-4.0\nhttps://a.example/by/4.0/\n",
            "md5sums.txt", ("0123abcd".repeat(4) + "\ta.csv\n").repeat(2),
            "a.csv", "id\n2\n");
    assertThat(records("a.zip", archive)).containsExactly("2");
  }
}
