package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MovedFolderTest {
  @Test
  void aFolderThatWasMovedIsNotMadeAgain(@TempDir Path parent) throws IOException {
    try (DataFolder folder = DataFolder.open(parent.resolve("old"))) {
      Files.move(parent.resolve("old"), parent.resolve("new"));
      assertThat(folder.part("raft").getParent()).doesNotExist();

      Files.createDirectory(parent.resolve("old"));
      IntStream.range(0, DiskMonitor.FAILURES).forEach(_ -> folder.disk().step());
      assertThat(folder.disk().fault()).contains("identity");
    }
  }

  @Test
  void aRestoredFolderAtItsPathIsNotItsOwn(@TempDir Path parent) throws IOException {
    try (DataFolder folder = DataFolder.open(parent.resolve("data"))) {
      Files.move(parent.resolve("data"), parent.resolve("away"));
      PathUtils.copyDirectory(parent.resolve("away"), parent.resolve("data"));
      assertThatThrownBy(folder.disk()::require).hasMessageContaining("another folder");
    }
  }
}
