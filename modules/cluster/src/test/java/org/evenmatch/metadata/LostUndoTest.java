package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.metadata.file.FindKeepers;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source's first dump has a file that no node holds. */
final class LostUndoTest {
  private CompactionFixture fixture;
  private String lost;

  @BeforeEach
  void start(@TempDir Path scratch) {
    fixture = new CompactionFixture(scratch);
    dump(1);
    lost = fixture.current().batches().getFirst().files().getFirst().name();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theNextDumpLetsItGo(boolean keptForUndo) {
    if (keptForUndo) {
      dump(2);
    }
    lose();
    assertThat(new FindKeepers(List.of(lost)).read(fixture.state))
        .isEqualTo(
            "; this concerns "
                + (keptForUndo ? "earlier records of " : "")
                + "source s of data set d");

    dump(2);

    assertThat(fixture.state.files().holdable(BackupTable.HOLD_PREFIX)).doesNotContain(lost);
    assertThat(fixture.read(fixture.current())).isEqualTo(Map.of("s:1", "v2"));
    assertThatThrownBy(() -> fixture.undo("s")).hasMessageContaining("what it replaced was lost");
  }

  @Test
  void anEntryOfAnEarlierFormatKeepsItsUndo() {
    lose();
    fixture.state.requests().stamp(7);
    dump(2);

    fixture.undo("s");

    assertThat(fixture.read(fixture.current())).isEqualTo(Map.of("s:1", "v1"));
  }

  private void lose() {
    MemoryFiles.HOLDERS.forEach(node -> fixture.state.files().locations().removeHolder(lost, node));
  }

  private void dump(int content) {
    fixture.fingerprint = BatchFingerprint.of(content, 1).number();
    fixture.load("s", true, List.of(new Row("s:1", "v" + content)));
    fixture.tidy();
  }
}
