package org.evenmatch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.evenmatch.metadata.AcceptedAttempt;
import org.evenmatch.task.Input;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader hears a message from when a reader still fetched, and the reader has got further. */
class AdoptionTest
    implements WorkerAttempts.AttemptExecutor<Assignments.Assignment>, Scheduler.Listener {
  private final WorkerAttempts<Assignments.Assignment> attempts =
      new WorkerAttempts<>("reader", "boot", this);
  private final List<Assignments.Assignment> started = new ArrayList<>();
  private final List<Assignments.Assignment> cancelled = new ArrayList<>();
  private WorkerReport.Step step = WorkerReport.Step.WAITING;

  @ParameterizedTest
  @CsvSource({
    "true, true, true",
    "true, true, false",
    "true, false, true",
    "true, false, false",
    "false, true, true",
    "false, true, false"
  })
  void itsFetchIsNotRepeated(boolean newLeader, boolean makerLost, boolean ended) {
    Scheduler scheduler = new Scheduler(100, this);
    scheduler.setNodes(nodes(true), 0);
    RunSchedule run = open(scheduler);
    exchange(scheduler, attempts.report(Map.of()));
    WorkerReport stale = attempts.report(Map.of());
    step = WorkerReport.Step.COMPUTING;
    AttemptResult done = new AttemptResult.Done(new byte[0], 0, List.of(), 0);
    if (ended) {
      attempts.finish(100, done);
    }

    scheduler = newLeader ? new Scheduler(200, this) : scheduler;
    scheduler.setNodes(nodes(!makerLost), 0);
    run = newLeader ? open(scheduler) : run;
    assertThat(exchange(scheduler, stale)).isEqualTo(makerLost);
    exchange(scheduler, attempts.report(Map.of()));
    attempts.finish(100, done);
    exchange(scheduler, attempts.report(Map.of()));

    assertThat(run.takeUnlogged(9)).extracting(AcceptedAttempt::stage).containsExactly("read");
    assertThat(started).filteredOn(attempt -> attempt.task().stage().equals("read")).hasSize(1);
    assertThat(cancelled).noneMatch(attempt -> attempt.task().stage().equals("read"));
  }

  private boolean exchange(Scheduler scheduler, WorkerReport report) {
    assertThat(scheduler.receive(report, 0)).isTrue();
    scheduler.dispatch(0);
    return attempts.obey(scheduler.assignments(report, 0));
  }

  private static List<Scheduler.Node> nodes(boolean makerUp) {
    return List.of(
        new Scheduler.Node("maker", "maker", "boot", 1, makerUp, true),
        new Scheduler.Node("reader", "reader", "boot", 1, true, true));
  }

  private static RunSchedule open(Scheduler scheduler) {
    RunSchedule run = scheduler.open(new RunKey("run", 0));
    run.submit(
        "make",
        List.of(new TaskPlan(() -> new byte[0], List.of(), "maker", 0, 1e9)),
        List.of(new AcceptedAttempt("make", 0, "maker", "boot", new byte[0], 1, List.of())),
        false);
    Input made = new Input("make", 0, 1, 0, 1);
    run.submit(
        "read",
        List.of(new TaskPlan(() -> new byte[0], List.of(made), "reader", 0, 1e9)),
        List.of(),
        false);
    return run;
  }

  @Override
  public void keepRuns(List<Assignments.LiveRun> runs) {}

  @Override
  public Assignments.Assignment start(Assignments.Assignment assignment) {
    started.add(assignment);
    return assignment;
  }

  @Override
  public void cancel(Assignments.Assignment attempt) {
    cancelled.add(attempt);
  }

  @Override
  public WorkerReport.Step step(Assignments.Assignment attempt) {
    return attempt.inputs().isEmpty() ? WorkerReport.Step.FETCHED : step;
  }

  @Override
  public void assignmentsChanged(String worker) {}

  @Override
  public void runChanged(String run) {}
}
