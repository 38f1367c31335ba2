package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import org.evenmatch.base.Wire;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchFingerprintTest {
  /** The numbers are those that releases 0.4.0 and 0.5.0 stored for these checksums. */
  @ParameterizedTest
  @CsvSource({
    "1, 7, 5, 7",
    "1, -7, 5, -7",
    "2, 7, 0, 4294967303",
    "2, -1, -1, -8589934593",
  })
  void aStoredNumberStillNamesItsRequest(int version, int content, int rest, long number) {
    BatchFingerprint old = Wire.decode(Wire.encode(number), BatchFingerprint.class);

    assertThat(old.version()).isEqualTo(version);
    assertThat(old.number()).isEqualTo(number);
    assertThat(old.matches(BatchFingerprint.of(content, rest))).isTrue();
    assertThat(old.matches(BatchFingerprint.of(content + 1, rest))).isFalse();
    assertThat(old.matches(BatchFingerprint.of(content, rest + 4))).isEqualTo(version == 1);
    assertThat(Wire.decode(Wire.encode(old), BatchFingerprint.class)).isEqualTo(old);
  }
}
