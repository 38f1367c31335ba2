package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import org.evenmatch.base.Wire;
import org.evenmatch.metadata.Ancestry.Position;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LackedEntriesTest {
  @ParameterizedTest
  @CsvSource({
    "0, 0, 0, false",
    "7, 100, 3, false",
    "7, 90, 2, false",
    "7, 90, 0, false",
    "7, 101, 3, true",
    "7, 101, 0, true",
    "7, 95, 4, true",
    "8, 1, 1, true"
  })
  void aRecoveryLacksWhatLiesBeyondItsLogInIndexOrTerm(
      long generation, long index, long term, boolean lacks) {
    Ancestry recovered =
        Ancestry.NONE.child(new Position(7, 100, 3), Ancestry.forcedAfter(7, 1), true);
    Ancestry stored = Wire.decode(Wire.encode(recovered), Ancestry.class);

    assertThat(stored.lacks(new Position(generation, index, term))).isEqualTo(lacks);
  }
}
