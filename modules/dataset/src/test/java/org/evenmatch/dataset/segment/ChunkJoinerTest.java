package org.evenmatch.dataset.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.Test;

class ChunkJoinerTest {
  @Test
  void chunksWithFieldsOfTheirOwnDoNotBecomeOneHugeTable() {
    List<Integer> cells = new ArrayList<>();
    ChunkJoiner joiner = new ChunkJoiner(chunk -> cells.add(chunk.rows() * chunk.fields().size()));
    Column column = Column.of(Collections.nCopies(16, List.of("x")));
    for (int batch = 0; batch < 700; batch++) {
      joiner.add(new RecordChunk(column, Map.of("field" + batch, column), new BitSet()));
    }
    joiner.flush();

    assertThat(cells).hasSize(2).allMatch(count -> count <= RecordChunk.TARGET_BYTES);
  }

  @Test
  void fewRowsWithManyFieldsOfTheirOwnDoNotBecomeOneHugeTable() {
    List<Integer> widths = new ArrayList<>();
    ChunkJoiner joiner = new ChunkJoiner(chunk -> widths.add(chunk.fields().size()));
    Column cell = cell("x");
    for (int row = 0; row < 40; row++) {
      Map<String, Column> fields = new LinkedHashMap<>();
      for (int field = 0; field < 1000; field++) {
        fields.put(row + "_" + field, cell);
      }
      joiner.add(new RecordChunk(cell, fields, new BitSet()));
    }
    joiner.flush();

    assertThat(widths).allMatch(width -> width < 25_000);
    assertThat(widths.stream().mapToInt(width -> width).sum()).isEqualTo(40_000);
  }

  @Test
  void tinyChunksAreNotHeldUntilTheirRowsFillOne() {
    List<RecordChunk> joined = new ArrayList<>();
    ChunkJoiner joiner = new ChunkJoiner(joined::add);
    List<WeakReference<RecordChunk>> given = new ArrayList<>();
    for (int row = 0; row < 2000; row++) {
      Map<String, Column> fields = new LinkedHashMap<>();
      for (int field = 0; field < 45; field++) {
        fields.put("f" + field, cell("x"));
      }
      RecordChunk chunk = new RecordChunk(cell("" + row), fields, new BitSet());
      given.add(new WeakReference<>(chunk));
      joiner.add(chunk);
    }
    System.gc();
    assertThat(given.stream().filter(chunk -> !chunk.refersTo(null)).count()).isLessThan(200);

    joiner.flush();
    assertThat(joined).hasSize(1);
    for (int row = 0; row < 2000; row++) {
      assertThat(joined.getFirst().ids().text(row)).isEqualTo("" + row);
    }
  }

  private static Column cell(String text) {
    ColumnBuilder column = new ColumnBuilder();
    column.add(text);
    column.endRow();
    return column.build();
  }
}
