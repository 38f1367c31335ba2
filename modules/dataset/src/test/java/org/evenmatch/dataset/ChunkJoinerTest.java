package org.evenmatch.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.evenmatch.record.Column;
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
}
