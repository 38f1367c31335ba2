package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.dataset.index.CraftedIds;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An older release has deleted a record of a large holding, whose index now has checks. */
class OlderDeletionsTest {
  private static final int WHOLE = 1 << 20;
  private static final String DELETED = "s:" + CraftedIds.colliding(2, 0);
  private static final String CRAFTED = "s:" + CraftedIds.colliding(2, 1);

  @TempDir private Path scratch;
  private CompactionFixture fixture;

  @BeforeEach
  void loadAndDelete() {
    start(false);
  }

  private void start(boolean unchecked) {
    fixture = new CompactionFixture(scratch);
    List<Row> holding = new ArrayList<>(rows(20_000, "dump"));
    holding.add(new Row(DELETED, "deleted"));
    if (unchecked) {
      loadUnchecked(holding);
    } else {
      fixture.load(sink -> TestSnapshots.batch(sink, scratch, null, false, holding, 30_000));
    }
    loadUnchecked(List.of(new Row(DELETED, null), new Row("!", null), new Row("~", null)));
  }

  private void loadUnchecked(List<Row> rows) {
    fixture.load(
        sink ->
            CraftedIds.unchecked(
                TestSnapshots.batch(sink, scratch, null, false, rows, 30_000),
                fixture.files,
                sink));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, WHOLE})
  void itOutlivesAnIdWithItsHash(int maxEntries) {
    fixture.load(null, false, List.of(new Row(CRAFTED, "other")));

    mergeTwice(maxEntries, Map.of(CRAFTED, "other"));
  }

  @Test
  void itOutlivesTheDeletionOfAnIdWithItsHash() {
    fixture.load(null, false, List.of(new Row(CRAFTED, null)));

    mergeTwice(WHOLE, Map.of());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, WHOLE})
  void itSparesItsRecordOnceThatIsLoadedAgain(int maxEntries) {
    fixture.load(null, false, List.of(new Row(DELETED, "again")));

    mergeTwice(maxEntries, Map.of(DELETED, "again"));
  }

  @Test
  void itSparesItsRecordInABatchThatItIsMovedPast() {
    loadAsASource(DELETED);

    mergeTwice(WHOLE, Map.of(DELETED, "of a source"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, WHOLE})
  void itOutlivesAnIdWithItsHashInABatchThatItIsMovedPast(int maxEntries) {
    loadAsASource(CRAFTED);

    mergeTwice(maxEntries, Map.of(CRAFTED, "of a source"));
  }

  @Test
  void andSparesItsRecordThereToo() {
    fixture.load("s", false, List.of(new Row(DELETED, "again")));
    loadAsASource(CRAFTED);

    mergeTwice(WHOLE, Map.of(CRAFTED, "of a source", DELETED, "again"));
  }

  @Test
  void alsoIfItsRecordHasNoCheckYet() {
    start(true);
    loadAsASource(CRAFTED);

    mergeTwice(WHOLE, Map.of(CRAFTED, "of a source"));
  }

  @Test
  void itOutlivesAnIdWithItsHashThatTheOlderReleaseLoaded() {
    loadUnchecked(List.of(new Row(CRAFTED, "other")));

    mergeTwice(WHOLE, Map.of(CRAFTED, "other"));
  }

  /** The next batch of the source, which no undo can then pass, comes after a mergeable one. */
  private void loadAsASource(String id) {
    fixture.load("s", false, List.of(new Row(id, "of a source")));
    fixture.load(null, false, rows(8, "between"));
    fixture.load("s", false, List.of(new Row("s:last", "undoable")));
  }

  private void mergeTwice(int maxEntries, Map<String, String> expected) {
    for (int night = 0; night < 2; night++) {
      fixture.load(null, false, rows(8, "later"));
      fixture.load(null, false, rows(8, "latest"));
      Map<String, String> before = fixture.read(fixture.current());
      int batches = fixture.current().batches().size();

      fixture.compact(maxEntries);

      assertThat(maxEntries < WHOLE || fixture.current().batches().size() < batches).isTrue();
      assertThat(fixture.lookUp(fixture.current(), List.of(DELETED, CRAFTED)))
          .as("live records")
          .isEqualTo(expected);
      assertThat(fixture.read(fixture.current()).equals(before)).isTrue();
    }
  }

  private static List<Row> rows(int count, String value) {
    return IntStream.range(0, count).mapToObj(i -> new Row("r" + i, value)).toList();
  }
}
