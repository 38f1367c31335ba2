package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpareInodesTest {
  @TempDir private Path root;
  private int inodes = 100;

  @Test
  void theyGiveWayWhileNoOtherIsFree() {
    SpareInodes spare = new SpareInodes(root, this::create);
    spare.step();
    assertThat(root.toFile().list()).hasSize(SpareInodes.COUNT);

    inodes = SpareInodes.COUNT;
    for (int i = 0; i < 200; i++) {
      spare.step();
      assertThat(root).isEmptyDirectory();
    }
    inodes = 100;
    for (int i = 0; i < 200; i++) {
      spare.step();
    }
    assertThat(root.toFile().list()).hasSize(SpareInodes.COUNT);
  }

  private void create(Path file) throws IOException {
    if (root.toFile().list().length >= inodes) {
      throw new IOException("No space left on device");
    }
    Files.createFile(file);
  }
}
