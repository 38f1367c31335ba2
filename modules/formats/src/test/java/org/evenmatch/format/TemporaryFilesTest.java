package org.evenmatch.format;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.OpenFiles;
import org.evenmatch.format.read.RecordFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TemporaryFilesTest {
  /** A folder that is gone has no free space, while its open files could still be written. */
  @ParameterizedTest
  @ValueSource(strings = {"PAR1", "PK\3\4"})
  void anUploadThatRunsOutOfRoomIsRefusedAsSuchAndNotAsBadInput(String magic, @TempDir Path root) {
    Path temp = root.resolve("uploads");
    byte[] file = Arrays.copyOf(magic.getBytes(StandardCharsets.US_ASCII), 1 << 20);
    InputStream in =
        new ProxyInputStream(new ByteArrayInputStream(file)) {
          @Override
          protected void afterRead(int count) throws IOException {
            if (available() < file.length / 2 && Files.exists(temp)) {
              Files.move(temp, root.resolve("moved"));
            }
          }
        };

    assertThatThrownBy(
            () -> RecordFiles.read("a.parquet", in, ReadOptions.DEFAULT, temp, new Loaded(false)))
        .hasMessageContaining("must stay free")
        .extracting("kind")
        .isEqualTo(Failure.Kind.DISK_FULL);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFlippedBitInTheCopyOfAParquetFileIsNotNow(@TempDir Path temp) throws IOException {
    byte[] file;
    try (InputStream in = getClass().getResourceAsStream("two-groups.parquet")) {
      file = in.readAllBytes();
    }
    for (int at = 0; at < file.length; at += file.length / 20) {
      int position = at;
      assertNotNow("a.parquet", file, temp, () -> OpenFiles.flip(temp, position));
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFaultOfTheCopyOfAZipIsNotBlamedOnTheZip(@TempDir Path temp) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      zip.setLevel(0);
      zip.putNextEntry(new ZipEntry("a.csv"));
      zip.write(("id,title\n" + "1,a title\n".repeat(60_000)).getBytes(StandardCharsets.US_ASCII));
    }
    byte[] file = bytes.toByteArray();
    for (int position : new int[] {0, 100, file.length / 2, file.length - 1}) {
      assertNotNow("a.zip", file, temp, () -> OpenFiles.flip(temp, position));
    }
    assertNotNow("a.zip", file, temp, () -> OpenFiles.change(temp, copy -> copy.setLength(0)));
  }

  /** The fault strikes when a read finds the end, after all bytes are on the disk. */
  private static void assertNotNow(String name, byte[] file, Path temp, Runnable fault) {
    InputStream in =
        new ProxyInputStream(new ByteArrayInputStream(file)) {
          private boolean struck;

          @Override
          protected void afterRead(int count) {
            if (count < 0 && !struck && OpenFiles.size(temp) == file.length) {
              struck = true;
              fault.run();
            }
          }
        };

    assertThatThrownBy(
            () -> RecordFiles.read(name, in, ReadOptions.DEFAULT, temp, new Loaded(false)))
        .hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW);
  }
}
