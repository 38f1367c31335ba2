package org.evenmatch.match.layer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LayerBytesTest {
  @ParameterizedTest
  @CsvSource({
    "100000000, 1000000, 62",
    "100000000, 3000000, 18",
    "100000000, 50000000, 6",
    "10000, 5000, 27"
  })
  void largerLayersAreFoldedSoonerUnlessTheyAreFewOrTiny(long full, long layer, int due) {
    assertThat(
            IntStream.range(0, 1000)
                .filter(layers -> new LayerBytes(layers, layers * layer, full).areDueToFold())
                .findFirst())
        .hasValue(due);
  }
}
