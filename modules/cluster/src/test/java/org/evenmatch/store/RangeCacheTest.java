package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.junit.jupiter.api.Test;

class RangeCacheTest {
  private static final int BLOCK = 4 << 10;

  private final MemoryFiles files = new MemoryFiles();
  private final MemoryBudget budget =
      MemoryBudget.only(MemoryUse.CACHE, MemoryBudget.Quota.upTo(6 << 20));
  private final RangeCache cache = new RangeCache(files, budget);
  private final byte[] content = new byte[8 << 20];

  @Test
  void keepsWhatFitsItsShareOfTheBudgetAndNoMore() {
    new SplittableRandom(1).nextBytes(content);
    FileRef file = files.save(content, content.length);
    assertThat(budget.held(MemoryUse.CACHE)).isZero();

    assertThat(bytesFetchedFor(file, 1 << 20)).isEqualTo(1 << 20);
    assertThat(bytesFetchedFor(file, 1 << 20)).isZero();
    assertThat(budget.held(MemoryUse.CACHE)).isBetween(1L << 20, 3L << 19);

    var _ = bytesFetchedFor(file, 8 << 20);
    assertThat(bytesFetchedFor(file, 8 << 20)).isGreaterThan(6 << 20);
    assertThat(budget.held(MemoryUse.CACHE)).isEqualTo(2 << 20);
  }

  @Test
  void keepsNothingWhileTheBudgetHasNoRoom() {
    FileRef file = files.save(content, content.length);
    var _ = budget.open(MemoryUse.CACHE).resize(0, 6 << 20);

    var _ = bytesFetchedFor(file, 1 << 20);

    assertThat(bytesFetchedFor(file, 1 << 20)).isEqualTo(1 << 20);
  }

  private long bytesFetchedFor(FileRef file, int length) {
    long before = files.bytesRead();
    for (int at = 0; at < length; at += BLOCK) {
      assertThat(cache.read(file, at, BLOCK))
          .isEqualTo(Arrays.copyOfRange(content, at, at + BLOCK));
    }
    return files.bytesRead() - before;
  }
}
