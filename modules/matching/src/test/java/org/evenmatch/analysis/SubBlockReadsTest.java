package org.evenmatch.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.MemoryFiles;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ten sub-blocks of two slices of 50 bytes each. */
class SubBlockReadsTest implements FileSource {
  private final MemoryFiles files = new MemoryFiles();

  /** The ranges of each wait. */
  private final List<Integer> waits = new ArrayList<>();

  private SubBlockFiles subBlocks;

  @BeforeEach
  void store() {
    byte[] content = new byte[1000];
    new Random(1).nextBytes(content);
    subBlocks =
        new SubBlockFiles(
            List.of(files.save(content, content.length)),
            IntStream.range(0, 10)
                .mapToObj(at -> new int[] {0, 50 * at, 20, 30, 0, 500 + 50 * at, 20, 30})
                .toList(),
            Collections.nCopies(10, new byte[0]));
  }

  @Override
  public byte[] read(FileRef file, int offset, int length) {
    throw new AssertionError("a single read");
  }

  @Override
  public List<byte[]> readAll(List<FileRange> ranges) {
    waits.add(ranges.size());
    return files.readAll(ranges);
  }

  @Test
  void itFetchesAsManyAtOnceAsItMayHold() {
    read(450, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
    assertThat(waits).containsExactly(8, 8, 4);
  }

  @Test
  void aSubBlockMayPassTheLimitAlone() {
    read(10, 0, 1);
    assertThat(waits).containsExactly(2, 2);
  }

  @Test
  void oneThatWasPassedOverOrIsReadAgainIsFetchedAlone() {
    read(1000, 3, 1, 4, 3, 9);
    assertThat(waits).containsExactly(14, 2, 2);
  }

  private void read(long mostBytes, int... order) {
    SubBlockReads reads = new SubBlockReads(this, mostBytes);
    subBlocks.planAll(reads, true);
    for (int subBlock : order) {
      List<FileRange> slices = subBlocks.ranges(subBlock, true);
      assertThat(reads.readAll(slices)).containsExactlyElementsOf(files.readAll(slices));
    }
  }
}
