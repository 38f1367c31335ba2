package org.evenmatch.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeldValuesTest {
  /** The rows 0 and 1 with the columns 2 to 4. */
  private static final int[] TURNS = {2, 0, 2, 1, 3, 0, 3, 1, 4, 0, 4, 1};

  @ParameterizedTest
  @CsvSource({"0, 12", "1, 9", "2, 7", "3, 5"})
  void loadsAsSeldomAsItsRoomAllows(int room, int loads) {
    List<Integer> loaded = new ArrayList<>();
    HeldValues<Integer> held =
        new HeldValues<>(
            TURNS,
            room,
            number -> {
              loaded.add(number);
              return number;
            },
            _ -> 1);

    for (int number : TURNS) {
      assertThat(held.next()).isEqualTo(number);
    }
    assertThat(loaded).hasSize(loads);
  }
}
