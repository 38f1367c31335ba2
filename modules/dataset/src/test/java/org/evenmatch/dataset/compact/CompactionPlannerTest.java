package org.evenmatch.dataset.compact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.FakeBatches;
import org.evenmatch.dataset.compact.CompactionPlanner.Candidate;
import org.evenmatch.dataset.compact.CompactionPlanner.State;
import org.evenmatch.files.FileRef;
import org.junit.jupiter.api.Test;

/** When rewriting a source that came in parts pays. */
class CompactionPlannerTest {
  private final List<Candidate> batches = new ArrayList<>();
  private int files;
  private IntUnaryOperator fileBytes = _ -> 1 << 20;

  @Test
  void theLargePartsOfOneDumpStayAsTheyAre() {
    load(900_000, 3, 0);
    load(5_000, 9);
    load(900_000, 7, 1, 4);
    assertThat(merged()).isEmpty();
  }

  @Test
  void smallPartsOfChangesAreJoinedWithoutTheDump() {
    load(900_000, 3, 0, 7, 1);
    load(9_000, 0, 1, 7, 3);
    assertThat(merged()).containsExactly("4", "5", "6", "7");
  }

  @Test
  void aDumpIsRewrittenOnceItsChangesReachAQuarterOfIt() {
    load(900_000, 3, 0, 7, 1);
    load(230_000, 0, 1, 7);
    assertThat(merged()).isEmpty();
    load(230_000, 3);
    assertThat(merged()).hasSize(8);
  }

  @Test
  void aFewSmallFilesAmongManyLargeOnesAreNotPacked() {
    fileBytes = number -> number % 20 == 19 ? 1000 : 1 << 20;
    load(900_000, 0, 1, 2, 3, 4, 5, 6, 7);
    assertThat(CompactionPlanner.plan(batches, file -> file).hasWork()).isFalse();
    fileBytes = _ -> 1000;
    load(900_000, 8);
    assertThat(CompactionPlanner.plan(batches, file -> file).loose()).isNotEmpty();
  }

  private void load(int rows, int... parts) {
    for (int part : parts) {
      Batch batch =
          FakeBatches.part(
              "s",
              part,
              rows,
              () -> new FileRef("u." + files, fileBytes.applyAsInt(files++), List.of()));
      batches.add(
          new Candidate("" + batches.size(), batches.size(), batch, State.FINAL, true, false, 0));
    }
  }

  private List<String> merged() {
    return CompactionPlanner.plan(batches, file -> file).merges().stream()
        .flatMap(merge -> merge.names().stream())
        .toList();
  }
}
