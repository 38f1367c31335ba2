package org.evenmatch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TaskRangeTest {
  private static final int NODES = 40;

  @Test
  void tablesThatDifferHaveDifferentVersions() {
    List<Long> versions = new ArrayList<>();
    for (int first = 0; first < NODES; first++) {
      for (int second = 0; second < NODES; second++) {
        versions.add(
            version(IntStream.concat(IntStream.range(0, NODES), IntStream.of(first, second))));
      }
    }

    assertThat(versions.stream().distinct().count()).isEqualTo(NODES * NODES);
  }

  private static long version(IntStream holders) {
    StageState stage = new StageState("keys", 0);
    List<TaskState> tasks = new ArrayList<>();
    holders.forEach(
        node -> {
          WorkerState worker = new WorkerState("node" + node, node, new ThroughputEstimator());
          TaskPlan plan = new TaskPlan(() -> new byte[0], List.of(), worker.id, 0, 1);
          TaskState task = new TaskState(stage, tasks.size(), plan, new WorkerQueue(worker));
          task.holder = worker;
          tasks.add(task);
        });
    return new TaskRange(stage, tasks).version();
  }
}
