package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.metadata.batch.DatasetFields;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source's oldest MARC reader stays known for as long as a record of it is live. */
class MarcReaderTest {
  private static final int WHOLE = 1 << 20;

  @TempDir private Path scratch;

  private CompactionFixture fixture;

  @BeforeEach
  void start() {
    fixture = new CompactionFixture(scratch);
  }

  @Test
  void aMergeKeepsTheOldestReaderOfItsLiveRows() {
    load("s", false, 3, "1");
    load("s", false, 4, "1", "2");
    load("s", false, Batch.NO_MARC, "3");
    load("s", false, 6, "2");
    load("s", false, Batch.NO_MARC, "4");
    assertThat(readers()).containsOnlyKeys(3, 4, 6);

    fixture.compact(WHOLE);
    fixture.restart();

    assertThat(fixture.current().batches()).hasSize(2);
    assertThat(readers()).isEqualTo(Map.of(4, Set.of("s")));
  }

  @Test
  void packsAndUndosKeepIt() {
    List<String> sources = List.of("a", "b", "c", "d", "e");
    for (String source : sources) {
      load(source, true, 6, "1");
      load(source, false, 5, "2");
    }
    fixture.compact(WHOLE);
    assertThat(fixture.current().batches().getLast().parts()).allMatch(p -> p.extent() != null);

    load("a", true, 6, "1", "2");
    assertThat(readers()).containsEntry(5, Set.of("b", "c", "d", "e"));
    fixture.undo("a");
    fixture.undo("b");
    assertThat(readers()).containsEntry(5, Set.of("a", "c", "d", "e"));
  }

  @Test
  void deletionsHaveNoFieldsToRead() {
    List<Row> deletion = List.of(new Row("s:1", null));
    fixture.load(
        sink -> TestSnapshots.batch(sink, scratch, "s", false, deletion, 7).withMarcReader(3));

    assertThat(readers()).isEmpty();
  }

  private void load(String source, boolean replaces, int reader, String... ids) {
    List<Row> rows = Stream.of(ids).map(id -> new Row(source + ":" + id, "v")).toList();
    fixture.load(
        sink ->
            TestSnapshots.batch(sink, scratch, source, replaces, rows, 7).withMarcReader(reader));
  }

  private Map<Integer, Set<String>> readers() {
    return new DatasetFields(CompactionFixture.DATASET).read(fixture.state).marcSources();
  }
}
