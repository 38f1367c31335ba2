package org.evenmatch.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.execution.TestNodes;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.runtime.ShuffleFlow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TaskFaultsTest {
  @Test
  void aLackOfDescriptorsDoesNotCountAgainstATask(@TempDir Path folder) {
    AtomicInteger faults = new AtomicInteger(4);
    ShuffleFlow flow =
        ShuffleFlow.of(
            4,
            100,
            (stage, task) -> {
              if (stage.equals("hash") && task == 5 && faults.getAndDecrement() > 0) {
                throw new UncheckedIOException(new IOException("Too many open files"));
              }
            });
    try (TestNodes nodes = new TestNodes(folder, 5, 0, 1L << 30)) {
      RunInfo run = nodes.await(nodes.submit(flow));
      assertThat(run.state()).as(run.error()).isEqualTo(RunInfo.State.COMMITTED);
    }
    assertThat(faults).hasValueLessThan(0);
  }
}
