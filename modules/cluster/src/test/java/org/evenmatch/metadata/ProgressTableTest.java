package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.batch.ConfirmBatch;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.batch.SourceProgress;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source's marks come and go with its batches. */
class ProgressTableTest {
  private static final List<Row> ROWS = List.of(new Row("1", "x"));

  @TempDir private Path temp;
  private CompactionFixture cluster;
  private int keys;

  @BeforeEach
  void start() {
    cluster = new CompactionFixture(temp);
  }

  @Test
  void aRivalsBatchIsRefusedAlsoAfterAnUndo() {
    load(false, 0, "a=1");
    assertThatThrownBy(() -> load(false, 0, "a=1")).hasMessageContaining("has changed since");
    assertThat(cluster.state.datasets().current("d")).hasSize(1);
    cluster.undo("s");
    assertThat(progress().marks()).isEmpty();
    assertThatThrownBy(() -> load(false, 0, "a=1")).hasMessageContaining("has changed since");
  }

  @Test
  void anUndoTakesBackTheLastStepAfterACompactionAndASnapshot() {
    for (int file = 0; file < 20; file++) {
      load(false, progress().version(), "a=" + file);
    }
    load(false, progress().version(), "a=", "b=1");
    cluster.compact(100);
    assertThat(cluster.state.datasets().current("d")).hasSizeLessThan(21);
    cluster.state = Wire.decode(Wire.encode(cluster.state), ClusterState.class);
    assertThat(progress().marks()).isEqualTo(Map.of("b", "1"));
    cluster.undo("s");
    assertThat(progress().marks()).isEqualTo(Map.of("a", "19"));
  }

  @Test
  void theUndoOfAnotherBatchLeavesThemAndADropEndsThem() {
    load(false, 0, "a=1");
    cluster.load("s", false, ROWS);
    cluster.undo("s");
    assertThat(progress().marks()).isEqualTo(Map.of("a", "1"));
    new DropDatasetOnce("d", "drop").apply(cluster.state);
    assertThat(progress()).isEqualTo(new SourceProgress.Answer(0, Map.of()));
  }

  @Test
  void theSameDumpUnderTwoNamesIsOneStep() {
    load(false, 0, "a=1");
    load(true, progress().version(), "a=2");
    load(true, progress().version(), "a=3");
    cluster.undo("s");
    assertThat(progress().marks()).isEqualTo(Map.of("a", "1"));
  }

  private SourceProgress.Answer progress() {
    return new SourceProgress("d", "s").read(cluster.state);
  }

  private void load(boolean dump, long after, String... marks) {
    String key = "marked" + keys++;
    long position = cluster.state.datasets().sequence();
    var upload = new DatasetTable.Upload(UploadIds.of(position, key), "d", key, "a");
    new BeginUpload(upload, null, false).apply(cluster.state);
    StagedBatch staged =
        new StagedBatch(
            upload,
            TestSnapshots.batch(cluster.files.sink(upload.id()), temp, "s", dump, ROWS, 7),
            false,
            100,
            0,
            BatchFingerprint.of(1, 1),
            null,
            List.of(),
            List.of(),
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            ProgressTable.Step.parse(after, List.of(marks)));
    new ConfirmBatch(staged, null, new BatchInfo(0, List.of(), null, null), position, false)
        .apply(cluster.state);
  }
}
