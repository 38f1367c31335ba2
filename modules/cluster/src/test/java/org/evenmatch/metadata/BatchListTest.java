package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.metadata.BatchList.Entry;
import org.junit.jupiter.api.Test;

class BatchListTest {
  private final BatchList batches = new BatchList();
  private long sequence;

  /** Allocation stands for work, as it does not depend on the machine's load. */
  @Test
  void aReplacementCostsTheSameHoweverManySourcesThereAre() {
    long few = bytesOfAReplacement(40);
    long many = bytesOfAReplacement(4000);

    assertThat(many).isLessThan(3 * few);
  }

  @Test
  void aReplacementEndsJustTheCurrentBatchesOfItsSource() {
    add("a", false);
    add("b", false);
    add("a", false);
    assertThat(add("c", true)).isFalse();
    assertThat(add("a", true)).isTrue();
    add("a", true);
    assertThat(batches.takeUnneeded(new TreeSet<>()))
        .extracting(Entry::added)
        .containsExactly(1L, 3L);
    add("b", true);
    add("b", false);

    assertThat(batches.all()).extracting(Entry::added).containsExactly(2L, 4L, 5L, 6L, 7L, 8L);
    assertThat(batches.all())
        .filteredOn(entry -> !entry.current())
        .extracting(Entry::removed)
        .containsExactly(7L, 6L);
    BatchList restored = Wire.decode(Wire.encode(batches), BatchList.class);
    for (BatchList list : List.of(batches, restored)) {
      assertThat(list.currentOf("a")).extracting(Entry::added).containsExactly(6L);
      assertThat(list.currentOf("b")).extracting(Entry::added).containsExactly(7L, 8L);
    }
  }

  private long bytesOfAReplacement(int sources) {
    ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = 0;
    for (int night = 0; night < 2; night++) {
      before = thread.getCurrentThreadAllocatedBytes();
      for (int source = 0; source < sources; source++) {
        add(sources + "-" + source, true);
      }
    }
    return (thread.getCurrentThreadAllocatedBytes() - before) / sources;
  }

  private boolean add(String source, boolean replaces) {
    Batch batch = new Batch(source, replaces, List.of(), List.of(), null, 0, Map.of(), 0, 0, 0);
    sequence++;
    return batches.add(
        "u" + sequence,
        batch,
        sequence,
        sequence,
        new BatchInfo(0, List.of(), null, null),
        (int) sequence,
        null);
  }
}
