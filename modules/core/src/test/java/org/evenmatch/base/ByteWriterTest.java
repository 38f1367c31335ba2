package org.evenmatch.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ByteWriterTest {
  /** As {@code fold} does for text that expands: it writes a little, and asks for all the rest. */
  @Test
  void askingForALittleMoreRoomEachTimeRarelyCopies() {
    ByteWriter out = new ByteWriter();
    byte[] array = out.room(1_000_000);
    int copies = 0;
    for (int i = 0; i < 1000; i++) {
      out.writeLong(i);
      byte[] next = out.room(1_000_000);
      copies += next == array ? 0 : 1;
      array = next;
    }
    assertThat(copies).isLessThan(3);
  }
}
