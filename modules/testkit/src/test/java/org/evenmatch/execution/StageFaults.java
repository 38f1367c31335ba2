package org.evenmatch.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.evenmatch.base.Waits;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;

/**
 * Runs a flow on five {@link TestNodes} again and again, with a fault at the start and at the end
 * of each of its stages. Most stages are too short for the fault harness to hit.
 *
 * @param memory each node's
 * @param check is given the encoded result of every run
 */
public record StageFaults(
    Path folder, MemoryFiles files, long memory, Flow flow, Consumer<byte[]> check) {
  /** What happens to the nodes. Each that it hits loses its partitions. */
  public enum Fault {
    TWO_WORKERS_DIE(
        nodes -> {
          nodes.kill("b");
          nodes.kill("d");
        }),
    THE_LEADER_AND_A_WORKER_DIE(
        nodes -> {
          nodes.kill("a");
          nodes.kill("e");
          nodes.cluster.setLeader("b");
        }),
    ALL_RESTART(nodes -> List.of("e", "d", "c", "b", "a").forEach(nodes::start));

    @SuppressWarnings("ImmutableEnumChecker")
    private final Consumer<TestNodes> strike;

    Fault(Consumer<TestNodes> strike) {
      this.strike = strike;
    }
  }

  /** Returns the names of the stages. */
  public Set<String> inEveryStage(Fault fault) {
    Set<String> names = ConcurrentHashMap.newKeySet();
    try (TestNodes nodes = start()) {
      finish(nodes, nodes.submit(watched(stage -> names.add(stage.name()))), "no fault");
    }
    for (String name : names) {
      run(fault, name, false);
      run(fault, name, true);
    }
    return names;
  }

  private void run(Fault fault, String name, boolean atEnd) {
    var reached = new CompletableFuture<Boolean>();
    var struck = new CompletableFuture<Boolean>();
    Flow held =
        watched(
            stage -> {
              if (stage.name().equals(name) && !reached.isDone()) {
                if (atEnd) {
                  stage.await();
                }
                reached.complete(true);
                Waits.result(struck);
              }
            });
    try (TestNodes nodes = start()) {
      String id = nodes.submit(held);
      assertThat(reached)
          .as(() -> "the stage " + name + " is reached: " + nodes.runs.status(id))
          .succeedsWithin(Duration.ofSeconds(60));
      fault.strike.accept(nodes);
      struck.complete(true);
      finish(nodes, id, fault + (atEnd ? " at the end of " : " at the start of ") + name);
    }
  }

  private TestNodes start() {
    return new TestNodes(folder, 5, 0, memory, files);
  }

  private void finish(TestNodes nodes, String id, String what) {
    RunInfo run = nodes.await(id);
    assertThat(run.state())
        .as(() -> what + ": " + nodes.runs.status(id))
        .isEqualTo(RunInfo.State.COMMITTED);
    try {
      check.accept(run.result());
    } catch (AssertionError wrong) {
      throw new AssertionError(what, wrong);
    }
  }

  /** The same flow, which shows each stage to a watcher as soon as it is submitted. */
  private Flow watched(Consumer<Stage<?>> watcher) {
    return context ->
        flow.run(
            (FlowContext)
                Proxy.newProxyInstance(
                    FlowContext.class.getClassLoader(),
                    new Class<?>[] {FlowContext.class},
                    (_, method, arguments) -> {
                      try {
                        Object answer = method.invoke(context, arguments);
                        if (answer instanceof Stage<?> stage) {
                          watcher.accept(stage);
                        }
                        return answer;
                      } catch (InvocationTargetException e) {
                        throw e.getCause();
                      }
                    }));
  }
}
