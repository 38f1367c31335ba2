package org.evenmatch.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WireTest {

  sealed interface Shape {}

  record Dot() implements Shape {
    public String getName() {
      return "no component";
    }
  }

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

  sealed interface Job extends Packed {}

  record Wait(long millis) implements Job {}

  record Then(float share, @Nullable Job next, SortedMap<String, Long> asCbor) implements Job {}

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
  void onlyAPackedRecordLeavesOutTheNamesOfTheRecordsInIt() {
    assertThat(text(SAMPLE)).doesNotContain("narrow", "length", "no component");
    assertThat(text(new Line(1, Failure.Kind.DAMAGED))).contains("length", "DAMAGED");
  }

  @Test
  void aPackedRecordIsReadAsItsInterfaceAndMayHoldItselfAndOtherTypes() {
    Job job =
        new Then(0.5f, new Then(-1, new Wait(5), new TreeMap<>()), new TreeMap<>(Map.of("a", 1L)));
    assertThat(Wire.decode(Wire.encode(job), Job.class)).isEqualTo(job);
    assertThat(Wire.decode(Wire.encode(job), Then.class)).isEqualTo(job);
  }

  @Test
  void tooFewOrTooManyBytesAreRefused() {
    byte[] whole = Wire.encode(SAMPLE);
    for (int length = 1; length <= whole.length + 3; length++) {
      byte[] bytes = Arrays.copyOf(whole, length);
      if (length != whole.length) {
        assertThatThrownBy(() -> Wire.decode(bytes, Everything.class))
            .isInstanceOf(IllegalArgumentException.class);
      }
    }
  }

  private static String text(Object value) {
    return new String(Wire.encode(value), StandardCharsets.ISO_8859_1);
  }

  record Before(String kept, long last) {}

  record After(String kept, @Since(99) @Nullable String next, long last) {
    /** An accessor that is written out does not inherit the mark. */
    @Override
    public @Nullable String next() {
      return next;
    }
  }

  record PackedBefore(List<Before> all) implements Packed {}

  record PackedAfter(List<After> all) implements Packed {}

  record Reached(@Since(FormatVersion.OLDEST) String field) implements Packed {}

  @Test
  void aFieldOfALaterVersionIsLeftOutAndReadAsNull() {
    After after = new After("a", "new", 7);
    Before before = new Before("a", 7);
    byte[] packed = Wire.encode(new PackedAfter(List.of(after, after)));

    assertThat(Wire.encode(after)).isEqualTo(Wire.encode(before));
    assertThat(packed).isEqualTo(Wire.encode(new PackedBefore(List.of(before, before))));
    assertThat(Wire.decode(Wire.encode(before), After.class)).isEqualTo(new After("a", null, 7));
    assertThat(Wire.decode(packed, PackedAfter.class).all()).containsOnly(new After("a", null, 7));
    assertThat(Wire.decode(Wire.encode(new Reached("x")), Reached.class).field()).isEqualTo("x");
  }
}
