package org.evenmatch.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.junit.jupiter.api.Test;

class ColumnRowsTest {
  @Test
  void readsWhatTheWholeColumnHasInThoseRows() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      List<List<String>> rows =
          Stream.generate(() -> row(random)).limit(random.nextInt(300)).toList();
      int oneIn = 1 + random.nextInt(40);
      int[] wanted =
          IntStream.range(0, rows.size()).filter(_ -> random.nextInt(oneIn) == 0).toArray();
      ByteWriter out = new ByteWriter();
      Column.of(rows).writeTo(out);
      Column read = ColumnRows.read(new ByteReader(out.toArray()), wanted);
      assertThat(IntStream.range(0, read.rows()).mapToObj(read::texts).toList())
          .isEqualTo(Arrays.stream(wanted).mapToObj(rows::get).toList());
    }
  }

  /** Now and then a count or a length takes two bytes. */
  private static List<String> row(Random random) {
    return Stream.generate(() -> random.nextInt(1000) + "x".repeat(random.nextInt(130)))
        .limit(random.nextInt(random.nextInt(50) == 0 ? 300 : 3))
        .toList();
  }
}
