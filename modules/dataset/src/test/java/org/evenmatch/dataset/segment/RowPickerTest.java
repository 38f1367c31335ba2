package org.evenmatch.dataset.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.junit.jupiter.api.Test;

class RowPickerTest {
  private final Random random = new Random(1);

  @Test
  void picksTheRowsThatWereWritten() {
    for (int trial = 0; trial < 500; trial++) {
      List<List<String>> rows = Stream.generate(this::row).limit(random.nextInt(100)).toList();
      int oneIn = 1 + random.nextInt(30);
      int[] some =
          IntStream.range(0, rows.size()).filter(_ -> random.nextInt(oneIn) == 0).toArray();
      ByteWriter written = new ByteWriter();
      Column.of(rows).writeTo(written);

      Column picked = RowPicker.read(new ByteReader(written.toArray()), some);

      assertThat(IntStream.range(0, picked.rows()).mapToObj(picked::texts).toList())
          .isEqualTo(IntStream.of(some).mapToObj(rows::get).toList());
    }
  }

  private List<String> row() {
    return Stream.generate(() -> Integer.toString(random.nextInt(36), 36).repeat(size(128)))
        .limit(size(3))
        .toList();
  }

  /** A few sizes take two bytes. */
  private int size(int usual) {
    return random.nextInt(random.nextInt(30) == 0 ? 300 : usual);
  }
}
