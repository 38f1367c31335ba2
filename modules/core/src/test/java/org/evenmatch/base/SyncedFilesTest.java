package org.evenmatch.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SyncedFilesTest {
  @Test
  void aFailedWriteLeavesOnlyTheOldFile(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("file"), "old");
    SyncedFiles.Content tooLarge =
        out -> {
          out.write(new byte[100]);
          throw new IOException("No space left on device");
        };

    assertThatThrownBy(() -> SyncedFiles.write(file, tooLarge)).hasMessageContaining("No space");

    assertThat(folder.toFile().list()).containsExactly("file");
    assertThat(file).hasContent("old");
  }
}
