package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.dataset.index.CraftedIds;
import org.evenmatch.files.MemoryFiles;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compaction gives checks to the rows that a release before 0.5.0 indexed. */
class OlderIndexesTest {
  private static final int WHOLE = 1 << 20;
  private static final String OLD = "s:" + CraftedIds.colliding(2, 0);
  private static final String CRAFTED = "s:" + CraftedIds.colliding(2, 1);

  @TempDir private Path scratch;

  private CompactionFixture fixture;

  @BeforeEach
  void start() {
    fixture = new CompactionFixture(scratch);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 700, WHOLE})
  void anOlderRecordStaysBesideOneWithItsHash(int maxEntries) {
    List<Row> dump = new ArrayList<>(List.of(new Row(OLD, "replaced"), new Row(OLD, "old")));
    IntStream.range(0, maxEntries == 1 ? 5 : 4000).forEach(i -> dump.add(new Row("s:" + i, "v")));
    loadOlder("s", true, dump);
    Batch before = fixture.current().batches().getFirst();

    fixture.compact(maxEntries);
    fixture.load("s", false, List.of(new Row(CRAFTED, "new")));

    Map<String, String> both = Map.of(OLD, "old", CRAFTED, "new");
    assertThat(fixture.read(fixture.current())).hasSize(dump.size()).containsAllEntriesOf(both);
    assertThat(fixture.lookUp(fixture.current(), List.of(OLD, CRAFTED))).isEqualTo(both);
    assertThat(fixture.current().batches().getFirst().segments()).isEqualTo(before.segments());
    assertThat(fixture.files.names()).doesNotContain(before.index().getFirst().file().name());
  }

  @Test
  void aJobKeepsItsSnapshotWhenAReplacedRecordComesBack() {
    loadOlder("s", true, List.of(new Row(OLD, "old"), new Row("s:z", "z")));
    fixture.load("s", false, List.of(new Row(CRAFTED, "new")));
    String job = fixture.startJob();
    fixture.commitJob(job);

    fixture.compact(WHOLE);

    assertThat(fixture.read(fixture.current())).containsOnlyKeys(OLD, CRAFTED, "s:z");
    assertThat(fixture.read(fixture.of(job))).containsOnlyKeys(CRAFTED, "s:z");
  }

  @Test
  void eachSourceKeepsItsOwnUndo() {
    for (String value : List.of("first", "second")) {
      loadOlder("s", true, List.of(new Row(OLD, value)));
      loadOlder("t", true, List.of(new Row("t:1", value)));
    }
    fixture.compact(WHOLE);
    fixture.restart();

    fixture.undo("s");
    fixture.compact(WHOLE);

    assertThatThrownBy(() -> fixture.undo("s")).hasMessageContaining("already taken back");
    fixture.load("s", false, List.of(new Row(CRAFTED, "new")));
    assertThat(fixture.read(fixture.current()))
        .isEqualTo(Map.of(OLD, "first", CRAFTED, "new", "t:1", "second"));
  }

  private void loadOlder(String source, boolean replaces, List<Row> rows) {
    MemoryFiles draft = new MemoryFiles();
    Batch batch = TestSnapshots.batch(draft, scratch, source, replaces, rows, 1000);
    fixture.load(
        sink ->
            CraftedIds.unchecked(batch, draft, draft)
                .withFiles(file -> sink.save(draft.read(file), file.size())));
  }
}
