package org.evenmatch.format.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class NaturalOrderTest {
  @Test
  void countsAreInTheOrderOfTheirValuesAndTimesInThatOfTheirDigits() {
    assertThat(
            List.of(
                "u-9.csv",
                "u-010.csv",
                "u-9999999.csv",
                "u-20240101.csv",
                "u-20240101120000.csv",
                "u-20240102.csv"))
        .isSortedAccordingTo(Comparator.comparing(NaturalOrder::key));
  }
}
