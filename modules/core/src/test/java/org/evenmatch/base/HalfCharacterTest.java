package org.evenmatch.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.evenmatch.record.Text;
import org.junit.jupiter.api.Test;

class HalfCharacterTest {
  private static final String EMOJI = Character.toString(0x1F600);

  @Test
  void anyTextCanBeEncoded() {
    assertThat(Wire.decode(Wire.encode("a" + EMOJI.charAt(0)), String.class))
        .isEqualTo("a" + Character.toString(0xFFFD));
  }

  @Test
  void aTextIsCutBetweenCharacters() {
    assertThat(Text.first("a" + EMOJI + "b", 2)).isEqualTo("a" + EMOJI);
  }
}
