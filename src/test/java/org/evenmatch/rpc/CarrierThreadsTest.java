package org.evenmatch.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.node.NodeJvm;
import org.junit.jupiter.api.Test;

class CarrierThreadsTest {
  @Test
  void busyVirtualThreadsOnANodeDoNotKeepANewOneWaiting() throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(new NodeJvm(1, NodeJvm.LEAST_MEMORY).command(List.of()));
    command.set(command.size() - 1, Starvation.class.getName());
    ProcessBuilder child = new ProcessBuilder(command).redirectErrorStream(true);
    child.environment().putAll(NodeJvm.environment());
    Process process = child.start();
    List<String> output = process.inputReader().lines().toList();
    assertThat(process.waitFor()).as("%s", output).isZero();
  }

  /** Occupies the few carriers, and leaves a backlog from many threads in the pool's queues. */
  static final class Starvation {
    private Starvation() {}

    public static void main(String[] args) throws InterruptedException {
      CarrierThreads carriers = new CarrierThreads();
      for (int i = 0; i < 20; i++) {
        carriers.tick();
      }
      for (int i = 0; i < 3; i++) {
        Thread.startVirtualThread(Starvation::spin);
      }
      for (int i = 0; i < 12; i++) {
        Thread.ofPlatform().start(Starvation::startSome).join();
      }
      Thread waiting = Thread.startVirtualThread(() -> {});
      for (int i = 0; i < 300 && !waiting.join(Duration.ofMillis(100)); i++) {
        carriers.tick();
      }
      System.exit(waiting.isAlive() ? 1 : 0);
    }

    private static void startSome() {
      for (int i = 0; i < 5; i++) {
        Thread.startVirtualThread(() -> {});
      }
    }

    private static void spin() {
      while (!Thread.interrupted()) {
        Thread.onSpinWait();
      }
    }
  }
}
