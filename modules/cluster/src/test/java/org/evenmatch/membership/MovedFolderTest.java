package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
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
}
