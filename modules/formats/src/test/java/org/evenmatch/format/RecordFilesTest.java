package org.evenmatch.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.format.Loaded.records;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.input.BrokenInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.read.RecordFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RecordFilesTest {
  @Test
  void aLackOfMemoryIsNotBlamedOnACsvFile(@TempDir Path temp) {
    InputStream in =
        new SequenceInputStream(
            new ByteArrayInputStream(("id\n" + "1234567\n".repeat(100_000)).getBytes(UTF_8)),
            new BrokenInputStream(new OutOfMemoryError("pretended")));
    assertThatThrownBy(
            () -> RecordFiles.read("a.csv", in, ReadOptions.DEFAULT, temp, new Loaded(false)))
        .isInstanceOf(OutOfMemoryError.class);
  }

  @Test
  void theLongestExtensionTellsTheFormat() {
    assertThat(Format.ofFile("dir.csv/A.2026.JSONL.gz")).isEqualTo(Format.JSONL);
    assertThat(Format.ofFile("a.marc.jsonl")).isEqualTo(Format.MARC_JSON);
    assertThat(Format.named("mrc")).isEqualTo(Format.MARC);
    assertThatThrownBy(() -> Format.ofFile("a.txt")).hasMessageContaining("--format");
  }

  @Test
  void optionsSurviveAQueryString() {
    ReadOptions options = new ReadOptions(Format.MARC_JSON, "k", "s", "latin1", "tab", 2);
    assertThat(ReadOptions.fromParameters(options.toParameters()::get)).isEqualTo(options);
  }

  @Test
  void gzipCutAnywhereInsideAMemberIsRefused() throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    gzip("id,t\n1,a\n", file);
    int first = file.size();
    gzip("2,b\n", file);
    assertThat(records("a.csv.gz", file.toByteArray())).containsExactly("1 t=[a]", "2 t=[b]");
    for (int length = 0; length < file.size(); length++) {
      byte[] cut = Arrays.copyOf(file.toByteArray(), length);
      if (length != first) {
        assertThatThrownBy(() -> Loaded.withRejects("a.csv.gz", cut))
            .as("%d bytes", length)
            .isInstanceOf(Failure.class);
      }
    }
  }

  @Test
  void gzipThatGrowsWithoutEndIsRefused() throws IOException {
    ByteArrayOutputStream member = new ByteArrayOutputStream();
    gzip("\n".repeat(8 << 20), member);
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    for (int i = 0; i < 100; i++) {
      member.writeTo(file);
    }
    assertThatThrownBy(
            () ->
                Loaded.withRejects(
                    "a.mrc.gz", file.toByteArray(), "source", "s", "format", "jsonl"))
        .hasMessageContaining("500 times its packed size");
  }

  @ParameterizedTest
  @EnumSource(Format.class)
  void aBrokenStreamIsNeverAnEnd(Format format, @TempDir Path temp) throws IOException {
    byte[] head =
        (format == Format.MARCXML ? "<collection/>" : format == Format.MARC_JSON ? "[]" : "id\n1\n")
            .getBytes(UTF_8);
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    gzip(new String(head, UTF_8), packed);
    for (byte[] bytes : List.of(head, packed.toByteArray())) {
      IOException reset = new IOException("reset");
      InputStream in =
          new SequenceInputStream(
              new ByteArrayInputStream(bytes), new BrokenInputStream(() -> reset));
      ReadOptions options = Loaded.options("format", format.label(), "source", "s");
      assertThatThrownBy(() -> RecordFiles.read("a", in, options, temp, new Loaded(true)))
          .isSameAs(reset);
    }
  }

  @Test
  void idListsBecomeDeletions() throws IOException {
    Loaded loaded = new Loaded(false);
    RecordFiles.readIds(
        "ids",
        new ByteArrayInputStream("\uFEFF1\r\n\r\n a,b\n3".getBytes(UTF_8)),
        Loaded.options("source", "s"),
        loaded);
    assertThat(loaded.rows()).containsExactly("s:1 deleted", "s: a,b deleted", "s:3 deleted");
  }

  /** The file was written by pyarrow, with a different codec in each of five columns. */
  @Test
  void parquetTypesBecomeText() throws IOException {
    byte[] file;
    try (InputStream in = getClass().getResourceAsStream("pyarrow.parquet")) {
      file = in.readAllBytes();
    }
    assertThat(records("a.parquet", file))
        .containsExactly(
            "1 at=[1999-01-02T03:04:00] by.name=[p, r] day=[1999-01-02] dec=[12.5] f32=[0.1] isbn=[a, b] title=[é] u64=[18446744073709551615] year=[1999]",
            "2 u64=[1] year=[1000000000000000000000]");
    assertThatThrownBy(() -> records("a.parquet", file, "id", "key")).hasMessageContaining("--id");
    assertThatThrownBy(() -> records("a.parquet", Arrays.copyOf(file, file.length - 1)))
        .isInstanceOf(Failure.class)
        .hasMessageContaining("not a whole, readable Parquet file");
  }

  private static void gzip(String text, OutputStream file) throws IOException {
    try (OutputStream out = new GZIPOutputStream(file)) {
      out.write(text.getBytes(UTF_8));
    }
  }

  @Test
  void aFileWhoseStartPacksVeryWellIsJudgedByMoreOfIt() throws IOException {
    ByteArrayOutputStream member = new ByteArrayOutputStream();
    gzip((" ".repeat(1 << 16) + "\n").repeat(128), member);
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    for (int i = 0; i < 28; i++) {
      member.writeTo(file);
    }
    byte[] noise = new byte[400_000];
    new Random(1).nextBytes(noise);
    gzip("{\"id\":1,\"v\":\"" + HexFormat.of().formatHex(noise) + "\"}\n", file);
    assertThat(records("a.jsonl.gz", file.toByteArray())).hasSize(1);
  }
}
