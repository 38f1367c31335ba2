package org.evenmatch.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.table.ByteSlice;
import org.junit.jupiter.api.Test;

final class VersionRowsTest {
  private static final int ROWS = 700;
  private static final List<String> LETTERS = List.of("a", "\0", "é", "\uFFFF", "\uDBFF\uDFFF");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void rowsComeBackWithAnyGapsListsAndSizes() {
    List<String> names = IntStream.range(0, 40).mapToObj(field -> "f" + field).toList();
    Map<String, Column> fields = new HashMap<>();
    names.stream().skip(1).forEach(name -> fields.put(name, column(1 << random.nextInt(8))));
    Column ids = Column.of(IntStream.range(0, ROWS).mapToObj(row -> List.of("é" + row)).toList());
    RecordChunk chunk = new RecordChunk(ids, fields, new BitSet());
    VersionRows code = new VersionRows(names);
    IntFunction<ByteSlice> values = code.of(chunk);
    int[] order = IntStream.concat(IntStream.range(0, ROWS), random.ints(20, 0, ROWS)).toArray();

    for (int row : order) {
      assertThat(VersionRows.idOf(values.apply(row))).isEqualTo(ByteSlice.of(ids, row));
      code.add(values.apply(row).reader());
    }

    RecordChunk read = code.take();
    for (int at = 0; at < order.length; at++) {
      assertThat(read.ids().text(at)).isEqualTo(ids.text(order[at]));
      for (String name : names) {
        assertThat(read.field(name).texts(at)).isEqualTo(chunk.field(name).texts(order[at]));
      }
    }
  }

  private Column column(int rarity) {
    return Column.of(
        Stream.generate(() -> random.nextInt(rarity) == 0 ? 1 + random.nextInt(3) : 0)
            .map(count -> Stream.generate(this::text).limit(count).toList())
            .limit(ROWS)
            .toList());
  }

  private String text() {
    int length = random.nextInt(500) == 0 ? 100_000 : 1 + random.nextInt(20);
    return LETTERS.get(random.nextInt(LETTERS.size())).repeat(length);
  }
}
