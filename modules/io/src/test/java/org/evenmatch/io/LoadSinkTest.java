package org.evenmatch.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.runtime.MemoryPlan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadSinkTest {
  @TempDir Path temp;

  /** Reads a zip of files, given as pairs of a name and a text, and counts the rejects. */
  private long load(boolean replace, String... files) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      for (int i = 0; i < files.length; i += 2) {
        zip.putNextEntry(new ZipEntry(files[i]));
        zip.write(files[i + 1].getBytes(UTF_8));
      }
    }
    LoadSink sink =
        new LoadSink(
            _ -> {},
            null,
            _ -> {},
            replace ? new DumpGaps(false) : null,
            _ -> false,
            MemoryPlan.of(1L << 30, 1).libraryBudget(1),
            temp);
    RecordFiles.read(
        "a.zip",
        new ByteArrayInputStream(bytes.toByteArray()),
        ReadOptions.DEFAULT.withSource("s"),
        temp,
        sink);
    return sink.rejected();
  }

  @Test
  void anEmptyFileInAnArchiveRefusesAReplace() throws IOException {
    String[] files = {"1.jsonl", "{\"id\":1}", "2.jsonl", "", "3.jsonl", "{\"id\":3}"};
    assertThatThrownBy(() -> load(true, files)).hasMessageContaining("a.zip/2.jsonl is empty");
    assertThat(load(false, files)).isZero();
    assertThat(load(true, "1.csv", "id\n")).isZero();
  }

  @Test
  void sparksEmptyPartIsJsonLines() throws IOException {
    String[] files = {"part-00000-cd12-c000.json", "", "part-00001-cd12-c000.json", "{\"id\":1}"};
    assertThat(load(false, files)).isZero();
    assertThatThrownBy(() -> load(true, files)).hasMessageContaining("leave it out");
  }

  @Test
  void aWordForAMissingIdPassesOnceInABatch() throws IOException {
    assertThat(load(false, "1.csv", "id\nNA\n", "2.csv", "id\nNA\n", "3.jsonl", "{\"id\":\"NA\"}"))
        .isEqualTo(2);
  }

  @Test
  void aRecordThatGoesOnInTheNextFileIsNotReplaced() throws IOException {
    String start = "=LDR  00000nam a2200000 a 4500\n=001  1\n=020  \\\\$a9780000000002\n";
    String first = start + "=245  10$aSalt orchards\n";
    assertThat(load(false, "1.mrk", first, "2.mrk", start + "=700  1\\$aQuorn\n")).isOne();
    assertThat(load(false, "1.mrk", first, "2.mrk", first)).isZero();
    String other = first.replace("=001  1", "=001  2");
    assertThat(load(false, "1.mrk", first, "10.mrk", other, "2.mrk", start)).isOne();
  }
}
