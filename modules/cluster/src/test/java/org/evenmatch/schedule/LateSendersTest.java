package org.evenmatch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evenmatch.task.Input;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LateSendersTest {
  private final UniformStage cluster = new UniformStage(8);

  @ParameterizedTest
  @CsvSource({"3, false, 1", "4, false, 2", "7, true, 1"})
  void aScanRunsAgainElsewhereOnceSeveralReadersFindItLate(
      int witnesses, boolean hasInput, int runs) {
    RunSchedule run = cluster.scheduler.open(new RunKey("run", 0));
    run.submit("first", tasks(List.of()), List.of(), false);
    run.submit("make", tasks(hasInput ? allOf("first") : List.of()), List.of(), false);
    run.submit("stage", tasks(allOf("make")), List.of(), false);
    cluster.machines.subList(1, 1 + witnesses).forEach(machine -> machine.lateSource = "w0");

    assertThat(cluster.play(run, 20)).isLessThan(10);

    TaskKey made = new TaskKey(run.key(), "make", 0);
    assertThat(cluster.machines).filteredOn(machine -> machine.done.contains(made)).hasSize(runs);
    assertThat(run.takeRetries()).hasSize(runs - 1);
  }

  private List<TaskPlan> tasks(List<Input> inputs) {
    return cluster.machines.stream()
        .map(machine -> new TaskPlan(() -> new byte[0], inputs, machine.id, 0, UniformStage.SECOND))
        .toList();
  }

  private List<Input> allOf(String stage) {
    return List.of(new Input(stage, 0, cluster.machines.size(), 0, 1));
  }
}
