package org.evenmatch.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.evenmatch.base.ByteWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnTest {
  /** One in so many counts and lengths lies near the largest that takes one byte. */
  @ParameterizedTest
  @ValueSource(ints = {3, 60, 1000})
  void writesEachCountAndLengthAsOneNumber(int rarity) {
    Random random = new Random(rarity);
    IntSupplier size = () -> random.nextInt(3) + (random.nextInt(rarity) == 0 ? 126 : 0);
    for (int count = 0; count < 200; count++) {
      List<List<String>> rows =
          Stream.generate(
                  () -> Collections.nCopies(size.getAsInt(), "x".repeat(1 + size.getAsInt())))
              .limit(count)
              .toList();
      Column column = Column.of(rows);
      ByteWriter expected = new ByteWriter();
      expected.writeVar(count);
      rows.forEach(row -> expected.writeVar(row.size()));
      rows.stream().flatMap(List::stream).forEach(value -> expected.writeVar(value.length()));
      expected.writeSized(column.bytes(), 0, column.byteSize());

      ByteWriter written = new ByteWriter();
      column.writeTo(written);

      assertThat(written.toArray()).isEqualTo(expected.toArray());
    }
  }
}
