package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.evenmatch.base.Wire;
import org.evenmatch.execution.coordinator.RunStatus;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.task.RunEvent;
import org.evenmatch.task.StageProgress;
import org.evenmatch.task.WorkerFigures;
import org.junit.jupiter.api.Test;

class JobStatusTest {
  private static final RunEvent MATCH = new RunEvent(0, RunEvent.Type.PHASE, "match");
  private static final RunEvent TAKEOVER =
      Wire.decode(Wire.encode(RunEvent.takeoverAt(0)), RunEvent.class);

  @Test
  void countsThePairsOfUnfinishedTasks() {
    assertThat(status(MATCH).comparisonsDone()).isEqualTo(800);
  }

  @Test
  void takesNoPaceFromAPhaseThatLostItsLeader() {
    assertThat(status(TAKEOVER, MATCH).secondsLeft()).isEqualTo(30);
    assertThat(status(MATCH, TAKEOVER).secondsLeft()).isNull();
  }

  private static JobStatus status(RunEvent... timeline) {
    RunInfo run =
        new RunInfo(
            "job-1",
            "job",
            "d",
            null,
            List.of(),
            new byte[0],
            RunInfo.State.RUNNING,
            null,
            null,
            0,
            0);
    return JobStatus.of(
        new RunStatus(
            run,
            null,
            "match",
            10,
            Map.of("match", 10.0),
            List.of(new StageProgress("tiles", 1, 4, 250, 1000, 1, 4)),
            List.of(new WorkerFigures("a", 800, 10, 0, null)),
            List.of(timeline)));
  }
}
