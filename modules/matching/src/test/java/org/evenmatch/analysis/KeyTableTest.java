package org.evenmatch.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class KeyTableTest {
  @Test
  void hashesThatDifferInAnyOneBitAreDifferentKeys() {
    KeyTable table = new KeyTable();
    table.reset(2 * 128);
    for (int round = 0; round < 2; round++) {
      for (int bit = 0; bit < 128; bit++) {
        assertThat(table.add(bit < 64 ? 1L << bit : 0, bit < 64 ? 0 : 1L << bit)).isEqualTo(bit);
      }
    }
    assertThat(table.size()).isEqualTo(128);
  }
}
