package org.evenmatch.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.ValueCache;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.MemoryFiles;
import org.junit.jupiter.api.Test;

class ShelvesTest {
  private final MemoryFiles files = new MemoryFiles();

  @Test
  void aLargeLayerIsListedOnceAndNoDirectoryNamesItsFiles() {
    LayeredTable first = LayeredTable.of(layer(20_000));
    Shelves.Stored stored = Shelves.NONE.next(files, List.of(LayeredTable.EMPTY, first), _ -> true);
    SortedTable small = layer(3);
    SortedTable inherited = layer(20_000);
    List<LayeredTable> later = List.of(LayeredTable.EMPTY, first.under(List.of(inherited, small)));
    Shelves.Stored next = stored.shelves().next(files, later, layer -> !layer.equals(inherited));

    assertThat(stored.lists().values()).containsExactly(first.files());
    assertThat(next.lists()).isEmpty();
    assertThat(FileRefs.in(next))
        .containsExactlyInAnyOrderElementsOf(
            FileRefs.in(stored.lists().keySet(), small, inherited));
    assertThat(next.shelves().fill(files, ValueCache.NONE, next.tables())).isEqualTo(later);
  }

  private SortedTable layer(int rows) {
    SortedTableWriter writer = new SortedTableWriter(files, files, 8 << 10, TableLayout.PLAIN);
    IntStream.range(0, rows)
        .mapToObj(row -> new KeyedRow(ByteSlice.of("key " + row), ByteSlice.of("value " + row)))
        .sorted()
        .forEach(writer::add);
    return writer.table();
  }
}
