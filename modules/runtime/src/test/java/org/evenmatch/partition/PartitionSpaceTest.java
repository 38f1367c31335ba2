package org.evenmatch.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PartitionSpaceTest {
  @Test
  void aScratchDiskMayHaveWhatARepairFound(@TempDir Path disk) throws IOException {
    Path found = Files.createDirectories(disk.resolve("lost+found/#12"));
    Path leftover = Files.createFile(disk.resolve("1"));

    var _ = new PartitionSpace(disk, 0);

    assertThat(found).exists();
    assertThat(leftover).doesNotExist();
  }

  @Test
  void aFolderThatWasRemovedIsMadeAgain(@TempDir Path disk) throws IOException {
    PartitionSpace space = new PartitionSpace(disk.resolve("scratch"), 0);
    Files.delete(disk.resolve("scratch"));

    SpillFile file = space.newFile();
    file.write(0, new byte[] {7}, 0, 1);

    byte[] read = new byte[1];
    file.read(0, read, 1);
    file.delete();
    assertThat(read).containsExactly(7);
  }
}
