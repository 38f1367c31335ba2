package org.evenmatch.result;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.record.Column;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedIdsTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 600, 5000})
  void idsOfAnyFormComeBack(int rows) {
    List<String> sources = List.of("harvard:", "mit:", "библиотека:");
    for (Supplier<String> form :
        List.<Supplier<String>>of(
            () -> "" + random.nextLong(1L << random.nextInt(1, 60)),
            () -> sources.get(random.nextInt(3)) + random.nextInt(1000),
            () -> "x".repeat(random.nextInt(1, 300)))) {
      Column ids = column(form, rows);
      Column read = PackedIds.unpack(PackedIds.pack(ids));

      assertThat(IntStream.range(0, read.rows()).mapToObj(read::texts))
          .isEqualTo(IntStream.range(0, rows).mapToObj(ids::texts).toList());
    }
  }

  @Test
  void numberedIdsTakeLittleMoreThanTheirDigits() {
    Column ids = column(() -> "library:b%09d".formatted(random.nextInt(100_000_000)), 10_000);

    assertThat(PackedIds.pack(ids).length).isLessThan(10_000 * 37 / 10);
  }

  private static Column column(Supplier<String> form, int rows) {
    return Column.of(Stream.generate(form).limit(rows).map(List::of).toList());
  }
}
