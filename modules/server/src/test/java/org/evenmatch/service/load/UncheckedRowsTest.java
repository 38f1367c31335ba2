package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.dataset.index.CraftedIds;
import org.evenmatch.format.ReadOptions;
import org.junit.jupiter.api.Test;

/** Loads onto rows that a release before 0.5.0 indexed, before a compaction gives them checks. */
class UncheckedRowsTest extends DatasetsFixture {
  private static final String OLD = CraftedIds.colliding(2, 0);
  private static final String CRAFTED = CraftedIds.colliding(2, 1);

  @Test
  void aCraftedIdNeitherReplacesNorDeletesAnOlderRecord() throws IOException {
    List<Row> rows = List.of(new Row("s:a", "a"), new Row("s:z", "z"), new Row("s:" + OLD, "old"));
    storeOlder(
        sink ->
            CraftedIds.unchecked(
                TestSnapshots.batch(sink, scratch, "s", true, rows, 2), files, sink));
    assertThatThrownBy(() -> load("s", false, CRAFTED + ",new\n"))
        .hasMessageContaining("the hash of");
    ReadOptions options = ReadOptions.DEFAULT.withSource("s");
    assertThatThrownBy(() -> datasets.delete("d", caller("x"), options, files("ids", CRAFTED)))
        .hasMessageContaining("the hash of");
    assertThat(load("s", false, OLD + ",new\n").replaced()).isOne();
    assertThat(current()).isEqualTo(Map.of("s:a", "a", "s:z", "z", "s:" + OLD, "new"));
  }
}
