package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CopiedFilesTest {
  @Test
  void theCopyLiesInTheNodesScratchFolderWithoutAName(@TempDir Path scratch) throws IOException {
    FileTime never = FileTime.fromMillis(0);
    Files.setLastModifiedTime(scratch, never);

    try (var _ = new CopiedFiles(scratch)) {
      assertThat(Files.getLastModifiedTime(scratch)).isGreaterThan(never);
      assertThat(scratch).isEmptyDirectory();
    }
  }
}
