package org.evenmatch.dataset.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.MemoryFiles;
import org.junit.jupiter.api.Test;

class SharedFilesTest {
  @Test
  void onlyAFileWithManyPiecesForItsSizeIsFetchedWhole() {
    MemoryFiles files = new MemoryFiles();
    FileRef small = files.save(new byte[] {1, 2, 3}, 3);
    FileRef large = files.save(new byte[1 << 20], 1 << 20);
    List<Integer> fetched = new ArrayList<>();
    FileSource counted =
        (file, offset, length) -> {
          fetched.add(length);
          return files.read(file, offset, length);
        };
    FileSource shared = new SharedFiles(counted, Stream.of(small, large, small, large));

    assertThat(shared.read(small, 0, 1)).containsExactly(1);
    assertThat(shared.read(small, 1, 2)).containsExactly(2, 3);
    assertThat(shared.read(large, 5, 10)).hasSize(10);
    assertThat(fetched).containsExactly(3, 10);
  }
}
