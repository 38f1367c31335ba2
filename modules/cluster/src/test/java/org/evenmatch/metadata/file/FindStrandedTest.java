package org.evenmatch.metadata.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.CompactionFixture;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.run.CommitRun;
import org.evenmatch.metadata.run.StartRun;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FindStrandedTest {
  @Test
  void namesWhatNeedsAFileWithoutARunningHolder(@TempDir Path scratch) {
    CompactionFixture fixture = new CompactionFixture(scratch);
    fixture.load("s", false, List.of(new Row("1", "x")));
    String job = fixture.startJob();
    List<String> holders =
        fixture.state.datasets().pinnedFiles(job, fixture.state.files()).getFirst().holders();
    FindStranded allDown = new FindStranded(List.of("other"), holders.getFirst());

    assertThat(new FindStranded(List.of(holders.getLast()), holders.getFirst()).read(fixture.state))
        .isEqualTo(new FindStranded.Answer(List.of(), List.of(), List.of()));
    assertThat(allDown.read(fixture.state))
        .isEqualTo(
            new FindStranded.Answer(List.of(CompactionFixture.DATASET), List.of(job), List.of()));

    new DropDatasetOnce(CompactionFixture.DATASET, "key").apply(fixture.state);
    assertThat(allDown.read(fixture.state))
        .isEqualTo(new FindStranded.Answer(List.of(), List.of(job), List.of()));

    fixture.commitJob(job);
    String child =
        new StartRun("k", "entities", job, true, new byte[0], 0).apply(fixture.state).id();
    FileRef file = fixture.files.sink(child).save(new byte[] {1}, 1);
    new CommitRun(
            child,
            0,
            Map.of(),
            List.of(file),
            List.of(file.name()),
            new byte[0],
            RunFigures.NONE,
            0)
        .apply(fixture.state);
    assertThat(allDown.read(fixture.state).runs()).containsExactly(job);
  }
}
