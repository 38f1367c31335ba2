package org.evenmatch.format.marc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.evenmatch.format.MarcSamples;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.marc4j.converter.impl.AnselToUnicode;

class Marc8ConverterTest {
  /** marc4j reports a fault on each turn of the first loop, and none in the second. */
  @ParameterizedTest
  @ValueSource(strings = {"\u001B$1!2H\u001Bx!2H", "\u001B$1!2H\u001B"})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void textThatMarc4jCannotPassEndsItsConversion(String text) {
    assertThatThrownBy(
            () ->
                new Marc8Converter()
                    .getMarc8Conversion(
                        text.getBytes(ISO_8859_1),
                        new AnselToUnicode(),
                        true,
                        MarcSamples.book("1"),
                        false))
        .hasMessageContaining("stopped advancing");
  }
}
