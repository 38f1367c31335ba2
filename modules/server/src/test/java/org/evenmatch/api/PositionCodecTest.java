package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class PositionCodecTest {
  private static final long CHANGES = 1_000_000;

  @Test
  void aPositionServesOnlyItsOwnClusterAndFitsADouble() {
    PositionCodec original = cluster("original");
    for (int i = 0; i < 1000; i++) {
      PositionCodec copy = cluster("copy" + i);
      long position = copy.of(i);

      assertThat(position).isBetween(0L, (1L << 53) - 1);
      assertThat(copy.sequenceOf(position)).isEqualTo(i);
      assertThatThrownBy(() -> original.sequenceOf(position))
          .isInstanceOfSatisfying(HttpFailure.class, e -> assertThat(e.status()).isEqualTo(421));
      assertThatThrownBy(() -> copy.sequenceOf(position + (1L << 53)))
          .isInstanceOf(HttpFailure.class);
    }
  }

  private static PositionCodec cluster(String id) {
    return new PositionCodec(() -> id, sequence -> sequence <= CHANGES);
  }
}
