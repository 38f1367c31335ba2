package org.evenmatch.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.consensus.LargeState;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.FileLocations;
import org.junit.jupiter.api.Test;

final class LocatedBatchesTest {
  private final ClusterState state = ClusterState.tolerating(2);
  private final LargeState large = new LargeState(state, 10, 2_000);
  private final FileLocations table = state.files().locations();
  private final LocatedBatches batches = new LocatedBatches();

  @Test
  void onlyTheBatchesOfMovedFilesAreLocatedAgain() {
    List<Batch> before = snapshot();
    FileRef lost = before.get(2).files().getLast();
    table.removeHolder(lost.name(), lost.holders().getFirst());
    table.addHolder(large.kept.getFirst(), "another");
    table.addHolder(before.get(5).files().getFirst().name(), "another");

    List<Batch> after = snapshot();

    assertThat(IntStream.range(0, before.size()).filter(at -> differ(before, after, at)))
        .containsExactly(2, 5);
  }

  @Test
  void aMoveIsNoticedAfterMoreOthersThanTheTableRemembers() {
    table.addHolder(snapshot().getFirst().files().getFirst().name(), "another");
    for (int move = 0; move < 20_000; move++) {
      table.addHolder(large.kept.getFirst(), "another");
    }

    assertThat(snapshot().getFirst().files().getFirst().holders()).contains("another");
  }

  @SuppressWarnings("ReferenceEquality") // A batch that was not located again is the same object.
  private static boolean differ(List<Batch> before, List<Batch> after, int at) {
    return before.get(at) != after.get(at);
  }

  private List<Batch> snapshot() {
    Snapshot located = batches.snapshot(state, LargeState.PIN);
    assertThat(located).isEqualTo(state.datasets().snapshot(LargeState.PIN, state.files()));
    return located.batches();
  }
}
