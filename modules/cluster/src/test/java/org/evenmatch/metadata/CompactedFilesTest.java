package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.evenmatch.base.Wire;
import org.evenmatch.metadata.file.FindFiles;
import org.evenmatch.metadata.file.MarkCheckpoint;
import org.junit.jupiter.api.Test;

final class CompactedFilesTest {
  private final ClusterState state = ClusterState.empty();

  @Test
  void onlyWhatCompactionsHaveFreedWaitsForTheirCheckpoint() {
    state.files().retention().countCompaction(Set.of("first"));
    state.files().retention().countCompaction(Set.of("second"));
    new MarkCheckpoint(1, List.of(), null).apply(state);
    assertThat(find().deletable()).isTrue();
    assertThat(find().held()).contains("second").doesNotContain("dropped");

    new MarkCheckpoint(2, List.of(), null).apply(state);
    assertThat(find().held()).isEmpty();
  }

  @Test
  void allGarbageWaitsAfterACompactionWhoseFilesWereNotNoted() {
    state.files().retention().countCompaction();
    state.files().retention().countCompaction(Set.of("second"));

    assertThat(find().deletable()).isFalse();
  }

  private FindFiles.Found find() {
    return new FindFiles(List.of("first", "second", "dropped"))
        .read(Wire.decode(Wire.encode(state), ClusterState.class));
  }
}
