package org.evenmatch.score.measure;

import static org.assertj.core.api.Assertions.assertThat;

import org.evenmatch.record.Column;
import org.evenmatch.score.RandomLists;
import org.junit.jupiter.api.Test;

class PackedListsTest {
  @Test
  void unpackingGivesTheSameRows() {
    int shrunk = 0;
    for (int seed = 0; seed < 100; seed++) {
      Column plain = RandomLists.column(seed, 1 + seed % 20);
      Column packed = PackedLists.pack(PackedLists.pack(plain));
      Column again = PackedLists.unpack(packed);

      assertThat(PackedLists.textBytes(packed)).isEqualTo(plain.byteSize());
      for (int row = 0; row < plain.rows(); row++) {
        assertThat(again.texts(row)).as("seed %d", seed).isEqualTo(plain.texts(row));
      }
      shrunk += 2 * packed.byteSize() < plain.byteSize() ? 1 : 0;
    }
    assertThat(shrunk).isGreaterThan(50);
  }
}
