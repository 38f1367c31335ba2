package org.evenmatch.dataset.diff;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.evenmatch.dataset.segment.Extent;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.MemoryFiles;
import org.junit.jupiter.api.Test;

class FetchedPartsTest {
  @Test
  void neighboursComeInOneReadAndAnyRangeGivesItsOwnBytes() {
    MemoryFiles files = new MemoryFiles();
    Random random = new Random(1);
    byte[] content = new byte[1 << 20];
    random.nextBytes(content);
    FileRef pack = files.save(content, content.length);
    List<Part> parts = new ArrayList<>();
    for (int offset : List.of(900_000, 2_000, 0, 1_000, 1_000)) {
      parts.add(new Part(pack, new Extent(offset, 900)));
    }
    parts.add(new Part(pack, null));
    List<Integer> reads = new ArrayList<>();
    FileSource counted =
        (file, offset, length) -> {
          reads.add(length);
          return files.read(file, offset, length);
        };

    FileSource fetched = new FetchedParts(counted, parts);
    parts.forEach(part -> assertThat(part.read(fetched)).isEqualTo(part.read(files)));

    assertThat(reads).containsExactly(2_900, 900, content.length);
    for (int offset = 0; offset < 4_000; offset += 100) {
      assertThat(fetched.read(pack, offset, 500)).isEqualTo(files.read(pack, offset, 500));
    }
  }
}
