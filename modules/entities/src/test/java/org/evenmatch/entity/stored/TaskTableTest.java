package org.evenmatch.entity.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.Packed;
import org.evenmatch.base.ValueCache;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.Shelves;
import org.evenmatch.table.SortedTable;
import org.junit.jupiter.api.Test;

class TaskTableTest {
  private record CountPieces(TaskTable table) implements Packed {}

  @Test
  void aTaskCarriesNoPieceOfAShelvedLayer() {
    MemoryFiles files = new MemoryFiles();
    LayeredTable table = LayeredTable.of(layer("base", 4_000)).under(List.of(layer("top", 2)));
    Shelves shelves = Shelves.NONE.next(files, List.of(table), _ -> true).shelves();

    byte[] encoded = Wire.encode(new CountPieces(TaskTable.of(table, shelves, HashSpan.ALL)));
    TaskTable carried = Wire.decode(encoded, CountPieces.class).table();

    assertThat(encoded).hasSizeLessThan(1_000);
    assertThat(carried.shelves().fill(files, ValueCache.NONE, List.of(carried.rest())))
        .containsExactly(table);
  }

  @Test
  void butTheFewOfANarrowSpan() {
    LayeredTable table = LayeredTable.of(layer("base", 4_000));
    Shelves shelves = Shelves.NONE.next(new MemoryFiles(), List.of(table), _ -> true).shelves();
    HashSpan span = HashSpan.part(7, 1_000);

    assertThat(TaskTable.of(table, shelves, span))
        .isEqualTo(new TaskTable(table.within(span), Shelves.NONE));
  }

  private static SortedTable layer(String name, int pieces) {
    return new SortedTable(
        IntStream.range(0, pieces)
            .mapToObj(
                at ->
                    new SortedTable.Piece(
                        new FileRef(name + at, 100, List.of()),
                        new SortedTable.Outline(HashSpan.part(at, pieces), 1, 0, null)))
            .toList());
  }
}
