package org.evenmatch.entity.component;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.task.FlowContext;
import org.junit.jupiter.api.Test;

class ContractionLimitsTest {
  @Test
  void theNightHasOneHomeAWorkerAndFewerTasksInLaterRounds() {
    int records = 900_000_000;
    Batch batch =
        new Batch(null, false, List.of(), List.of(), null, 20L * records, Map.of(), records, 0, 0);
    List<FlowContext.Worker> workers =
        Collections.nCopies(1000, new FlowContext.Worker("w", "w", 1, 200 << 20));
    ContractionLimits sizes = ContractionLimits.of(new Snapshot(List.of(batch)), workers, false);
    assertThat(sizes.homes(records).count()).isEqualTo(1000);
    assertThat(sizes.tasks(93_000_000, 222_000_000, 1000)).isBetween(200, 300);
    assertThat(sizes.tasks(4_400_000, 44_000_000, 1000)).isBetween(50, 150);
  }
}
