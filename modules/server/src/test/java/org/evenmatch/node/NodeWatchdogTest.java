package org.evenmatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evenmatch.base.Supervisor;
import org.evenmatch.membership.Threads;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NodeWatchdogTest {
  private static final String WORK = "the test's work";

  private final List<String> ends = new ArrayList<>();
  private final Supervisor.Watch watch = Supervisor.watch(WORK);
  private boolean diskFault;
  private final NodeWatchdog watchdog = new NodeWatchdog(() -> diskFault, ends::add);

  @AfterEach
  void close() {
    watch.close();
  }

  @Test
  void workEndsTheNodeOnlyOnceItHasStoodStillForTheWholeLimit() {
    tick(NodeWatchdog.STILL_TICKS - 1, NodeWatchdog.TICK);
    watch.progress();
    tick(NodeWatchdog.STILL_TICKS - 1, NodeWatchdog.TICK);
    assertThat(ends).noneMatch(why -> why.contains(WORK));

    tick(1, NodeWatchdog.TICK);

    assertThat(ends.getLast()).contains(WORK, "has stood still for 5 minutes");
  }

  @Test
  void pausesOfTheProcessAndStallsOfItsDiskDoNotCount() {
    tick(1, Duration.ofDays(1));
    tick(10 * NodeWatchdog.STILL_TICKS, NodeWatchdog.TICK.multipliedBy(2));
    tick(NodeWatchdog.STILL_TICKS - 1, NodeWatchdog.TICK);
    diskFault = true;
    tick(10 * NodeWatchdog.STILL_TICKS, NodeWatchdog.TICK);
    diskFault = false;
    tick(NodeWatchdog.STILL_TICKS - 1, NodeWatchdog.TICK);

    assertThat(ends).noneMatch(why -> why.contains(WORK));
  }

  @Test
  void aDumpReplacesTheLastAndHasVirtualThreads(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("threads.txt"), "earlier");
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    Thread stuck =
        Thread.ofVirtual()
            .name("a-stuck-call")
            .start(
                () -> {
                  started.complete(true);
                  Threads.await(new CompletableFuture<>(), Duration.ofDays(1));
                });
    started.join();

    NodeWatchdog.dumpThreads(file);
    stuck.interrupt();

    assertThat(file).content().contains("a-stuck-call");
  }

  private void tick(int times, Duration slept) {
    for (int i = 0; i < times; i++) {
      watchdog.tick(slept);
    }
  }
}
