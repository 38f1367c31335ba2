package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class DiskMonitorTest {
  private final AtomicReference<String> error = new AtomicReference<>("");
  private final DiskMonitor monitor =
      new DiskMonitor(
          () -> {
            if (!error.get().isEmpty()) {
              throw new IOException(error.get());
            }
          },
          Duration.ofSeconds(10));

  @Test
  void onlyErrorsInARowAreAFaultAndItEndsWithThem() {
    probe("Input/output error", DiskMonitor.FAILURES - 1);
    probe("", 1);
    probe("Input/output error", DiskMonitor.FAILURES - 1);
    assertThat(monitor.fault()).isNull();
    probe("Input/output error", 5);
    assertThat(monitor.fault()).contains("Input/output error");
    probe("", 1);
    assertThat(monitor.fault()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"No space left on device", "Disk quota exceeded", "Too many open files"})
  void aFullDiskWorks(String message) {
    probe(message, 10);
    assertThat(monitor.fault()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Too many open files", "Too many open files in system"})
  void aProbeThatGetsNoDescriptorShowsNothing(String message) {
    probe(message, 10);
    assertThat(monitor.fault()).isNull();
    assertThatThrownBy(monitor::require).hasMessageContaining(message);

    probe("Input/output error", DiskMonitor.FAILURES);
    probe(message, 1);
    assertThat(monitor.fault()).contains("Input/output error");
  }

  @Test
  void aWriteThatHangsIsAFaultUntilOneIsPrompt() {
    CompletableFuture<Boolean> thawed = new CompletableFuture<>();
    DiskMonitor stalling = new DiskMonitor(thawed::join, Duration.ofMillis(5));
    Thread thread = stalling.start();
    try {
      while (stalling.fault() == null) {
        Threads.sleep(Duration.ofMillis(5));
      }
      assertThat(stalling.fault()).contains("has not finished a write");
      thawed.complete(true);
      while (stalling.fault() != null) {
        Threads.sleep(Duration.ofMillis(5));
      }
    } finally {
      thread.interrupt();
    }
  }

  private void probe(String message, int times) {
    error.set(message);
    for (int i = 0; i < times; i++) {
      monitor.step();
    }
  }

  @Test
  void aSyncThatHangsOnlyInTheRaftLogIsAFault() {
    CompletableFuture<Boolean> thawed = new CompletableFuture<>();
    DiskMonitor stalling = new DiskMonitor(() -> {}, Duration.ofMillis(5));
    stalling.alsoAwait(thawed::join);

    assertFaultUntil(stalling, "a write of the Raft log", () -> thawed.complete(true));
  }

  @Test
  void aReadThatHangsIsAFaultAndNoOtherFollowsIt() throws IOException {
    Path file = Path.of("stuck");
    PendingRead read = PendingRead.begin(file);

    assertFaultUntil(
        new DiskMonitor(() -> {}, Duration.ofMillis(5)),
        "a read",
        () -> {
          assertThatThrownBy(() -> readUntilRefused(file)).hasMessageContaining("has not returned");
          read.close();
        });

    PendingRead.begin(file).close();
  }

  private static void readUntilRefused(Path file) throws IOException {
    while (true) {
      PendingRead.begin(file).close();
      Threads.sleep(Duration.ofMillis(5));
    }
  }

  /** A busy machine may make a probe stall in an earlier step first. */
  private static void assertFaultUntil(DiskMonitor stalling, String what, Runnable thaw) {
    Thread thread = stalling.start();
    try {
      while (!String.valueOf(stalling.fault()).contains("has not finished " + what)) {
        Threads.sleep(Duration.ofMillis(5));
      }
      thaw.run();
      while (stalling.fault() != null) {
        Threads.sleep(Duration.ofMillis(5));
      }
    } finally {
      thread.interrupt();
    }
  }
}
