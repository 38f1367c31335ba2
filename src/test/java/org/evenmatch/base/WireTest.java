package org.evenmatch.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WireTest {
  sealed interface Shape {}

  record Dot() implements Shape {}

  record Line(double length, Failure.Kind kind) implements Shape {}

  record Everything(
      long wide,
      int narrow,
      boolean flag,
      String text,
      @Nullable String absent,
      Set<String> names,
      byte[] bytes,
      long[] longs,
      List<int[]> ints,
      Map<Integer, List<Shape>> shapes)
      implements Packed {}

  interface Job extends Packed.Named {}

  record Wait(long millis) implements Job {}

  record Odd(StringBuilder text) implements Packed {}

  private static final Everything SAMPLE =
      new Everything(
          Long.MIN_VALUE,
          -1,
          true,
          "Ærø 📚",
          null,
          Set.of("a", ""),
          new byte[] {0, -1},
          new long[] {Long.MAX_VALUE, 0, -300},
          List.of(new int[0], new int[] {Integer.MIN_VALUE, Integer.MAX_VALUE}),
          Map.of(7, List.of(new Dot(), new Line(Double.NEGATIVE_INFINITY, Failure.Kind.DAMAGED))));

  @Test
  void aPackedRecordComesBackWhole() {
    assertThat(Wire.decode(Wire.encode(SAMPLE), Everything.class))
        .usingRecursiveComparison()
        .isEqualTo(SAMPLE);
  }

  @Test
  void aNamedRecordIsReadAsItsInterfaceAndAsNothingElse() {
    byte[] bytes = Wire.encode(new Wait(5));

    assertThat(Wire.decode(bytes, Job.class)).isEqualTo(new Wait(5));
    assertThatThrownBy(() -> Wire.decode(bytes, Everything.class)).hasMessageContaining("are no");
  }

  @Test
  void tooFewOrTooManyBytesAreRefused() {
    byte[] whole = Wire.encode(SAMPLE);
    for (int length = 1; length <= whole.length + 3; length++) {
      byte[] bytes = Arrays.copyOf(whole, length);
      if (length != whole.length) {
        assertThatThrownBy(() -> Wire.decode(bytes, Everything.class))
            .isInstanceOfAny(IllegalArgumentException.class, IndexOutOfBoundsException.class);
      }
    }
  }

  @Test
  void aTypeWithoutAFormIsNamed() {
    assertThatThrownBy(() -> Wire.encode(new Odd(new StringBuilder())))
        .hasMessageContaining("cannot pack java.lang.StringBuilder");
  }
}
