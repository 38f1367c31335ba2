package org.evenmatch.dataset.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.dataset.index.CraftedIds.colliding;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.dataset.write.EffectCounter;
import org.evenmatch.dataset.write.FirstIds;
import org.evenmatch.files.MemoryFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CraftedIdsTest {
  private static final String ONE = colliding(0, 0);
  private static final String OTHER = colliding(0, 1);

  private final MemoryFiles files = new MemoryFiles();
  @TempDir private Path scratch;

  @Test
  void theyHaveOneHashAndDifferentChecks() {
    List<IdHash> hashes = IntStream.range(0, 10).mapToObj(i -> hash(colliding(0, i))).toList();
    assertThat(hashes).doesNotHaveDuplicates().allMatch(hashes.getFirst()::hasHashOf);
  }

  @Test
  void aShortIdIsCheckedByItsLength() {
    assertThat(IntStream.range(0, 18).map(length -> hash("x".repeat(length)).kind()))
        .doesNotHaveDuplicates()
        .doesNotContain(0);
  }

  @Test
  void theRightOneIsNamedAsUnknown() {
    FirstIds named = FirstIds.of(List.of(ONE, OTHER));
    Batch deletions = batch(new Row(ONE, null), new Row(OTHER, null));

    new EffectCounter(files, new Snapshot(List.of(batch(new Row(ONE, "a")))), deletions)
        .count(named::mark);

    assertThat(named.takeMarked(2)).containsExactly(OTHER);
  }

  @Test
  void anUncheckedDeletionHoldsWhenAnotherIdHasItsHash() {
    for (List<String> ids : List.of(List.of(ONE, OTHER), List.of(OTHER, ONE))) {
      assertThat(
              read(
                  batch(new Row(ids.getFirst(), "compacted")),
                  unchecked(new Row(ids.getFirst(), null)),
                  batch(new Row(ids.getLast(), "new"))))
          .isEqualTo(Map.of(ids.getLast(), "new"));
    }
  }

  private Map<String, String> read(Batch... batches) {
    return TestSnapshots.read(files, new Snapshot(List.of(batches)), 1);
  }

  private Batch batch(Row... rows) {
    return TestSnapshots.batch(files, scratch, null, false, List.of(rows), 10);
  }

  private Batch unchecked(Row row) {
    // The deletions widen its range of ids, so that it is settled with the other batches.
    return CraftedIds.unchecked(batch(row, new Row("a", null), new Row("z", null)), files, files);
  }

  private static IdHash hash(String id) {
    return IdHash.of(id.getBytes(StandardCharsets.UTF_8), 0, id.length());
  }
}
