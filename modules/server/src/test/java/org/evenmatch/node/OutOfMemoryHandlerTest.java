package org.evenmatch.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.runtime.MemoryPlan;
import org.evenmatch.runtime.TaskMemory;
import org.junit.jupiter.api.Test;

class OutOfMemoryHandlerTest {
  @Test
  void aNodeOutlivesATaskThatFillsTheHeap() throws IOException, InterruptedException {
    assertThat(exitCode(false)).isZero();
  }

  @Test
  @KnownIssue(
      value =
          "a node exits if its own thread allocates while a task far beyond its reservation holds all of the heap",
      failsAt = "exit code")
  void aNodeOutlivesATaskThatLeavesItsThreadsNoHeap() throws IOException, InterruptedException {
    assertThat(exitCode(true)).as("exit code").isZero();
  }

  private static int exitCode(boolean meanwhile) throws IOException, InterruptedException {
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                FullHeap.class.getName(),
                String.valueOf(meanwhile))
            .redirectErrorStream(true)
            .start();
    String output = new String(node.getInputStream().readAllBytes(), UTF_8);
    if (node.waitFor() != 0 && node.exitValue() != 3) {
      throw new IllegalStateException(output);
    }
    return node.exitValue();
  }

  /** A task fills the heap between two checks. A node's thread allocates meanwhile, or after. */
  static final class FullHeap {
    private static final int MIB = 1 << 20;
    private static final List<byte[]> HELD = new ArrayList<>(100);

    private FullHeap() {}

    public static void main(String[] args) throws InterruptedException {
      boolean meanwhile = Boolean.parseBoolean(args[0]);
      OutOfMemoryHandler.haltsThisProcess();
      Thread own = new Thread(() -> HELD.add(new byte[8 * MIB]));
      new TaskMemory(MemoryPlan.of(64 << 20, 1).libraryBudget(1)).lease().begin(Runnable::run);
      try {
        while (HELD.size() < 100) {
          HELD.add(new byte[MIB]);
        }
      } catch (OutOfMemoryError _) {
        // What is freed is enough to start a thread and to log.
        HELD.removeLast();
        HELD.removeLast();
      }
      if (!meanwhile) {
        HELD.clear();
      }
      own.start();
      own.join();
    }
  }
}
