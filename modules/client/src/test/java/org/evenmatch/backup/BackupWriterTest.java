package org.evenmatch.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.base.Wire;
import org.evenmatch.client.ApiCall;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BackupWriterTest {
  /** Nodes of 0.6.0 refuse any parameter in this call's query. */
  @ParameterizedTest
  @CsvSource({"6,,after=3&epoch=none", "7,,after=3", "7,e1,after=3&epoch=e1"})
  void theLatestBackupIsNamedInTheBody(int format, String epoch, String form) throws IOException {
    ApiCall call =
        BackupWriter.momentAfter(
            new BackupManifest(1, "c", 3, "", format, new byte[0], List.of(), null, null, epoch));

    assertThat(call.query()).isEmpty();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    call.body().writeTo(body);
    assertThat(body.toString(UTF_8)).isEqualTo(form);
  }

  @Test
  void aStateIsSoundOnlyIfItUnpacksToWhatTheLeaderPacked() {
    String value = "the state of a cluster, ".repeat(20);
    byte[] state = Wire.compress(value);
    assertThat(BackupManifest.isSound(state)).isTrue();
    for (int bit = 0; bit < Byte.SIZE * state.length; bit++) {
      byte[] flipped = state.clone();
      flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      if (BackupManifest.isSound(flipped)) {
        assertThat(Wire.decode(flipped, String.class)).isEqualTo(value);
      }
      assertThat(BackupManifest.isSound(Arrays.copyOf(state, bit / Byte.SIZE))).isFalse();
    }
  }
}
