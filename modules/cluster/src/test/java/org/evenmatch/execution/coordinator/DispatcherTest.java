package org.evenmatch.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.evenmatch.schedule.Assignments;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.schedule.RunSchedule;
import org.evenmatch.schedule.Scheduler;
import org.evenmatch.schedule.TaskPlan;
import org.evenmatch.schedule.WorkerReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DispatcherTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWorkerWithALongQueuePausesItsCallsUnlessSmallRunsMayNeedIt(boolean onCall) {
    Dispatcher dispatcher = new Dispatcher();
    dispatcher.change(
        _ -> dispatcher.setNodes(List.of(new Scheduler.Node("a", "a", "boot", 1, true, true))));
    WorkerReport report = new WorkerReport("a", "boot", 1, List.of(), Map.of());
    CompletableFuture<Assignments> answer =
        dispatcher.sync(report, Duration.ofSeconds(1), () -> {});
    TaskPlan task = new TaskPlan(() -> new byte[0], List.of(), "a", 0, 1e10);

    dispatcher.change(
        scheduler -> {
          dispatcher.keepOnCall(onCall ? Set.of("a") : Set.of());
          scheduler
              .open(new RunKey("run", 0))
              .submit("long", Collections.nCopies(100, task), List.of(), false);
        });

    assertThat(answer.resultNow().start()).isNotEmpty();
    assertThat(answer.resultNow().pauseMillis()).isEqualTo(onCall ? 0 : 1000);
  }

  @Test
  void workersOutsideTheRoundsAreNotToldOfEach() {
    Dispatcher dispatcher = new Dispatcher(() -> 0);
    Polls polls = new Polls(dispatcher, 100);
    polls.settle();

    for (int round = 0; round < 10; round++) {
      RunKey key = new RunKey("round-" + round, 0);
      dispatcher.change(scheduler -> scheduler.open(key).confine(Set.of("0", "1")));
      assertThat(polls.settle()).containsOnlyKeys("0", "1");
      dispatcher.change(scheduler -> scheduler.close(key.id()));
      assertThat(polls.settle())
          .containsOnlyKeys("0", "1")
          .allSatisfy((_, answer) -> assertThat(answer.runs()).isEmpty());
    }

    RunSchedule grown = dispatcher.call(scheduler -> scheduler.open(new RunKey("grown", 0)));
    dispatcher.change(_ -> grown.confine(Set.of("0")));
    assertThat(polls.settle()).containsOnlyKeys("0");
    dispatcher.change(_ -> grown.confine(Set.of()));
    assertThat(polls.settle()).hasSize(99);
    dispatcher.change(scheduler -> scheduler.close("grown"));
    assertThat(polls.settle()).hasSize(100);
  }

  @Test
  void aRoundThatWaitsAsksItsWorkerForASignOfLife() {
    AtomicLong now = new AtomicLong();
    Dispatcher dispatcher = new Dispatcher(now::get);
    Polls polls = new Polls(dispatcher, 1);
    TaskPlan task = new TaskPlan(() -> new byte[0], List.of(), "0", 0, 1e7);
    dispatcher.change(
        scheduler -> {
          RunSchedule run = scheduler.open(new RunKey("round", 0));
          run.confine(Set.of("0"));
          run.submit("stage", List.of(task), List.of(), false);
        });
    Assignments.Assignment given = polls.held.get("0").resultNow().start().getFirst();
    WorkerReport.Report running =
        new WorkerReport.Report(
            given.attempt(), given.task(), WorkerReport.Step.COMPUTING, 0, null);
    CompletableFuture<Assignments> answer =
        dispatcher.sync(
            new WorkerReport("0", "boot", 2, List.of(running), Map.of()),
            Duration.ofSeconds(1),
            () -> {});

    now.set(50_000_000);
    dispatcher.tick();
    assertThat(answer).isNotDone();
    now.set(150_000_000);
    dispatcher.tick();
    assertThat(answer).isDone();
  }

  /** Workers without tasks, whose time never runs out. */
  private static final class Polls {
    private final Dispatcher dispatcher;
    private final List<String> workers;
    private final Map<String, CompletableFuture<Assignments>> held = new HashMap<>();
    private long sequence;

    Polls(Dispatcher dispatcher, int count) {
      this.dispatcher = dispatcher;
      workers = IntStream.range(0, count).mapToObj(String::valueOf).toList();
      List<Scheduler.Node> nodes =
          workers.stream().map(id -> new Scheduler.Node(id, id, "boot", 1, true, true)).toList();
      dispatcher.change(_ -> dispatcher.setNodes(nodes));
      workers.forEach(this::call);
    }

    /** The answers of some ticks. Their workers call again. */
    Map<String, Assignments> settle() {
      IntStream.range(0, 5).forEach(_ -> dispatcher.tick());
      Map<String, Assignments> answers = new HashMap<>();
      for (String worker : workers) {
        if (held.get(worker).isDone()) {
          answers.put(worker, held.get(worker).resultNow());
          call(worker);
        }
      }
      return answers;
    }

    private void call(String worker) {
      WorkerReport report = new WorkerReport(worker, "boot", ++sequence, List.of(), Map.of());
      held.put(worker, dispatcher.sync(report, Duration.ofSeconds(1), () -> {}));
    }
  }
}
