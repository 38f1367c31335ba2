package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.batch.ReleaseBatches;
import org.evenmatch.metadata.file.FindFiles;
import org.evenmatch.metadata.file.MarkCheckpoint;
import org.evenmatch.metadata.legacy.DropDataset;
import org.evenmatch.metadata.legacy.TidyDatasets;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HeldFilesTest {
  private CompactionFixture fixture;
  private List<String> first;

  @BeforeEach
  void loadTheFirstDump(@TempDir Path scratch) {
    fixture = new CompactionFixture(scratch);
    replace();
    first = List.copyOf(fixture.files.names());
  }

  @Test
  void replacedFilesWaitForACheckpointThatCoversThem() {
    replace();
    replace();
    release();
    fixture.restart();
    assertThat(find().garbage()).isEqualTo(first);
    assertThat(find().held()).isEqualTo(first);
    assertThat(find().deletable()).as("other garbage").isTrue();
    assertThat(fixture.state.files().retention().checkpointProgress()).isEqualTo(1);

    new MarkCheckpoint(0, List.of(), 0L).apply(fixture.state);
    assertThat(find().held()).isEqualTo(first);
    new MarkCheckpoint(0, List.of(), 1L).apply(fixture.state);
    assertThat(find().held()).isEmpty();
  }

  @Test
  void filesThatAreHeldAfterAQuestionCountToo() {
    release();
    assertThat(find().held()).isEmpty();
    replace();
    replace();
    release();
    assertThat(find().held()).isEqualTo(first);
  }

  @Test
  void aDropOfAnEarlierLogFreesAllWithoutACheckpoint() {
    fixture.state.files().retention().stamp(6);
    replace();
    replace();
    release();
    new DropDatasetOnce(CompactionFixture.DATASET, "key").apply(fixture.state);

    assertThat(fixture.storedFiles()).isZero();
    assertThat(fixture.state.files().held().names()).isEmpty();
  }

  @Test
  void droppingAnotherDatasetFreesNone() {
    release();
    replace();
    replace();
    new DropDataset("other", Long.MAX_VALUE).apply(fixture.state);

    assertThat(find().held()).isEqualTo(first);
  }

  @Test
  void anEarlierLogHoldsNothing() {
    replace();
    replace();
    new TidyDatasets(List.of()).apply(fixture.state);

    assertThat(find().garbage()).isEqualTo(first);
    assertThat(find().held()).isEmpty();
    assertThat(fixture.state.files().retention().checkpointProgress()).isZero();
  }

  private void replace() {
    fixture.load("s", true, List.of(new Row("a", "v" + fixture.state.datasets().sequence())));
  }

  private void release() {
    new ReleaseBatches(List.of()).apply(fixture.state);
  }

  private FindFiles.Found find() {
    return new FindFiles(first).read(fixture.state);
  }
}
