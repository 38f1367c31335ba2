package org.evenmatch.entity.split;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.management.ThreadMXBean;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.lang.management.ManagementFactory;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.base.HeapTooSmall;
import org.evenmatch.job.JobFile;
import org.junit.jupiter.api.Test;

class OwnerMemoryTest {
  @Test
  void aComponentThatWouldFillTheHeapIsRefused() {
    assertThatThrownBy(() -> OwnerMemory.reserve(null, 5, Runtime.getRuntime().maxMemory()))
        .isInstanceOfSatisfying(
            Failure.class, e -> assertThat(e.kind()).isEqualTo(Failure.Kind.BAD_INPUT))
        .isInstanceOf(HeapTooSmall.class)
        .hasMessageContaining("--memory");
  }

  @Test
  void membersWithConflictsTakeNoMoreThanIsReservedForThem() {
    int members = 400_000;
    int[] classes = IntStream.range(0, members).map(member -> member % 5).toArray();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();

    EntityJoiner joiner =
        new EntityJoiner(new int[members], Int2ObjectMaps.emptyMap(), classes, (_, _) -> false);
    for (int member = 1; member < members; member++) {
      joiner.offer(member - 1, member);
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - before)
        .isBetween(1L, OwnerMemory.bytes(members, 0));
    assertThat(joiner.firsts()).containsOnly(0);
  }

  @Test
  void membersOfThousandsOfSourcesTakeNoMoreThanIsReservedForThem() {
    int members = 400_000;
    int[] sources = IntStream.range(0, members).map(member -> 1 + member % 4000).toArray();
    int[] classes = IntStream.generate(() -> EntityJoiner.NO_CLASS).limit(members).toArray();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();

    EntityJoiner joiner =
        new EntityJoiner(sources, Int2ObjectMaps.emptyMap(), classes, (_, _) -> false);
    for (int member = 1; member < members; member++) {
      joiner.offer(member - 1, member);
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - before)
        .isBetween(1L, OwnerMemory.bytes(members, 0));
    assertThat(IntStream.of(joiner.firsts()).distinct().count()).isEqualTo(100);
  }

  @Test
  void theKeysOfAClassCountTowardsTheHeap() {
    ByteWriter record = new ByteWriter();
    record.writeVar(0);
    record.writeVar(100_000);
    LongStream.range(0, 100_000).forEach(record::writeLong);
    ComparedRecords records =
        new ComparedRecords(JobFile.parse("{dataset: d, blocking: [[k]]}").model());
    records.add(new ByteReader(record.toArray()));
    // A key takes 8 bytes in a list that grows by copying, and 12 in the index.
    assertThat(ClassRecords.heapBytes(records)).isBetween(100_000 * 28L, 100_000 * 29L);
  }

  @Test
  void aComponentWhoseMembersPassHalfOfTheHeapIsRefused() {
    int members = Math.toIntExact(Runtime.getRuntime().maxMemory() / 100);
    assertThat(catchThrowableOfType(Failure.class, () -> OwnerMemory.reserve(null, members, 0)))
        .hasMessageContaining("--memory");
  }
}
