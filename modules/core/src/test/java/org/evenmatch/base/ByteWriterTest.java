package org.evenmatch.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ByteWriterTest {
  /** As {@code fold} does for text that expands: it writes a little, and asks for all the rest. */
  @Test
  void askingForALittleMoreRoomEachTimeRarelyCopies() {
    ByteWriter out = new ByteWriter();
    Set<Integer> capacities = new HashSet<>();
    for (int i = 0; i < 1000; i++) {
      out.writeLong(i);
      capacities.add(out.room(1_000_000).length);
    }
    assertThat(capacities).hasSizeLessThan(3);
  }
}
