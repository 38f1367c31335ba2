package org.evenmatch.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderStoreTest {
  @Test
  void aFailedWriteNamesTheFolderAndLeavesNothing(@TempDir Path folder) {
    ObjectStore.Content tooMuch =
        out -> {
          out.write(1);
          throw new IOException("No space left on device");
        };
    assertThatThrownBy(() -> new FolderStore(folder).write("a", tooMuch))
        .hasMessage("cannot write to " + folder + ": No space left on device");
    assertThat(folder).isEmptyDirectory();
  }
}
