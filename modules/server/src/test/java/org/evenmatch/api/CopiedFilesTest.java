package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Random;
import org.evenmatch.base.Failure;
import org.evenmatch.service.load.Datasets;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CopiedFilesTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 101, 50_000})
  void onlyALargeCopyLiesInTheNodesScratchFolderAndItHasNoName(int second, @TempDir Path scratch)
      throws IOException {
    FileTime never = FileTime.fromMillis(0);
    Files.setLastModifiedTime(scratch, never);
    Random random = new Random(1);
    List<byte[]> files =
        List.of(new byte[CopiedFiles.SMALL_BYTES - 100], new byte[second], new byte[0]);
    files.forEach(random::nextBytes);

    try (var copied = new CopiedFiles(scratch, () -> {})) {
      copied.addAll(
          files.stream()
              .map(
                  bytes ->
                      new Datasets.File("f", new ByteArrayInputStream(bytes), new byte[0], false))
              .iterator(),
          1 << 20,
          () -> Failure.badInput("too long"));

      assertThat(Files.getLastModifiedTime(scratch).equals(never)).isEqualTo(second <= 100);
      assertThat(scratch).isEmptyDirectory();
      for (int at = 0; at < files.size(); at++) {
        assertThat(copied.open(copied.entries().get(at))).hasBinaryContent(files.get(at));
      }
    }
  }
}
