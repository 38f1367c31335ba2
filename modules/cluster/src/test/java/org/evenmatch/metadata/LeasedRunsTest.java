package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.metadata.run.AgeReaders;
import org.evenmatch.metadata.run.CommitRun;
import org.evenmatch.metadata.run.DropRun;
import org.evenmatch.metadata.run.HoldRun;
import org.evenmatch.metadata.run.ListRuns;
import org.evenmatch.metadata.run.ReleaseRun;
import org.evenmatch.metadata.run.StartLeased;
import org.evenmatch.metadata.run.StartRun;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LeasedRunsTest {
  private CompactionFixture fixture;

  @BeforeEach
  void load(@TempDir Path scratch) {
    fixture = new CompactionFixture(scratch);
    fixture.load("s", true, List.of(new Row("a", "first")));
  }

  @Test
  void anUnfinishedRunGoesWithItsLastReader() {
    String run = start("a 1");
    new HoldRun(run, "other", true).apply(fixture.state);
    fixture.restart();

    new ReleaseRun(run, "reader").apply(fixture.state);
    assertThat(fixture.state.runs().unfinished()).containsExactly(run);
    new ReleaseRun(run, "other").apply(fixture.state);

    assertThat(fixture.state.runs().all()).isEmpty();
    assertThat(fixture.state.runs().idle()).isTrue();
  }

  @Test
  void anUnfinishedRunStaysOnlyWhileItsHoldIsRenewed() {
    String renewed = start("a 1");
    start("a 2");

    for (int tick = 0; tick <= ReaderTable.SILENT_TICKS; tick++) {
      new HoldRun(renewed, "reader", true).apply(fixture.state);
      new AgeReaders(tick).apply(fixture.state);
    }

    assertThat(fixture.state.runs().unfinished()).containsExactly(renewed);
  }

  @Test
  void heldRunsAreListedAndCountOnlyInTheirOwnGroup() {
    String read = start("a 1");
    String running = start("a 2");
    new CommitRun(read, 0, Map.of(), List.of(), List.of(), new byte[0], RunFigures.NONE, 0)
        .apply(fixture.state);
    new DropRun(read).apply(fixture.state);

    assertThatThrownBy(() -> start("a 3")).hasMessageContaining("under way");
    assertThat(start("a 2")).isEqualTo(running);
    String other = start("b 1");
    assertThat(new ListRuns().read(fixture.state))
        .extracting(RunInfo::id)
        .containsExactly(read, running, other);
  }

  private String start(String key) {
    StartRun run =
        new StartRun(
            RunTable.LEASED + key, "export", CompactionFixture.DATASET, false, new byte[0], 0);
    StartLeased.Limit limit = new StartLeased.Limit(RunTable.LEASED + key.charAt(0), 2);
    return new StartLeased(run, List.of(), "reader", List.of(limit)).apply(fixture.state).id();
  }
}
