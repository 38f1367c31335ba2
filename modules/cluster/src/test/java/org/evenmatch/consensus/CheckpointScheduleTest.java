package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.CompactionFixture;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.batch.ReleaseBatches;
import org.evenmatch.metadata.file.MarkCheckpoint;
import org.evenmatch.metadata.legacy.JoinMember;
import org.evenmatch.metadata.member.DrainMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CheckpointScheduleTest {
  @Test
  void oneIsDueOnceAHolderIsNoMember(@TempDir Path scratch) {
    ClusterState state = new CompactionFixture(scratch).state();
    CheckpointSchedule schedule = new CheckpointSchedule();
    new JoinMember(new Member("old", "n1", "n1:1", "", 1, 1)).apply(state);
    new MarkCheckpoint(0, List.of("old"), 0L).apply(state);
    assertThat(schedule.isDue(state, 0)).isFalse();
    assertThat(schedule.isDue(state, Duration.ofMinutes(1).toNanos())).isFalse();

    new JoinMember(new Member("wiped", "n1", "n1:1", "", 1, 1)).apply(state);

    assertThat(schedule.isDue(state, Duration.ofMinutes(2).toNanos())).isTrue();
  }

  @Test
  void oneIsDueOnceAHolderIsDrained(@TempDir Path scratch) {
    ClusterState state = new CompactionFixture(scratch).state();
    CheckpointSchedule schedule = new CheckpointSchedule();
    new JoinMember(new Member("id0", "n1", "n1:1", "", 1, 1)).apply(state);
    new MarkCheckpoint(0, List.of("id0"), 0L).apply(state);
    assertThat(schedule.isDue(state, 0)).isFalse();

    new DrainMember("id0", true).apply(state);

    assertThat(schedule.isDue(state, Duration.ofMinutes(1).toNanos())).isTrue();
  }

  @Test
  void aLargeStateRestsBetweenCompactions() {
    ClusterState state = ClusterState.tolerating(2);
    new LargeState(state, 5, 30_000);
    state.files().retention().countCompaction();
    CheckpointSchedule schedule = new CheckpointSchedule();

    assertThat(
            IntStream.range(0, 6)
                .filter(second -> schedule.isDue(state, Duration.ofSeconds(second).toNanos())))
        .containsExactly(0, 2, 4);
  }

  @Test
  void aNightOfReplacementsTakesOneCheckpointAtItsEnd(@TempDir Path scratch) {
    CompactionFixture fixture = new CompactionFixture(scratch);
    CheckpointSchedule schedule = new CheckpointSchedule();

    assertThat(
            IntStream.range(0, 104)
                .filter(
                    second -> {
                      if (second < 100) {
                        fixture.load("s", true, List.of(new Row("a", "v" + second)));
                        new ReleaseBatches(List.of()).apply(fixture.state());
                      }
                      return schedule.isDue(fixture.state(), Duration.ofSeconds(second).toNanos());
                    }))
        .as("the seconds of the first attempt, and of the next if that fails")
        .containsExactly(101, 103);
  }
}
