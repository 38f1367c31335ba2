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
}
