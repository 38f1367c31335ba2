package org.evenmatch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.evenmatch.metadata.Acceptance;
import org.evenmatch.task.Input;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader hears a message from when a reader still fetched, and the reader has got further. */
class AdoptionTest implements Holdings.Hands<Orders.Assignment>, Scheduler.Listener {
  private final Holdings<Orders.Assignment> holdings = new Holdings<>("reader", "boot", this);
  private final List<Orders.Assignment> started = new ArrayList<>();
  private final List<Orders.Assignment> cancelled = new ArrayList<>();
  private Sync.Step step = Sync.Step.WAITING;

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
    exchange(scheduler, holdings.sync(Map.of()));
    Sync stale = holdings.sync(Map.of());
    step = Sync.Step.COMPUTING;
    Result done = new Result.Done(new byte[0], 0, List.of(), 0);
    if (ended) {
      holdings.finish(100, done);
    }

    scheduler = newLeader ? new Scheduler(200, this) : scheduler;
    scheduler.setNodes(nodes(!makerLost), 0);
    run = newLeader ? open(scheduler) : run;
    assertThat(exchange(scheduler, stale)).isEqualTo(makerLost);
    exchange(scheduler, holdings.sync(Map.of()));
    holdings.finish(100, done);
    exchange(scheduler, holdings.sync(Map.of()));

    assertThat(run.takeUnlogged(9)).extracting(Acceptance::stage).containsExactly("read");
    assertThat(started).filteredOn(attempt -> attempt.task().stage().equals("read")).hasSize(1);
    assertThat(cancelled).noneMatch(attempt -> attempt.task().stage().equals("read"));
  }

  private boolean exchange(Scheduler scheduler, Sync sync) {
    assertThat(scheduler.receive(sync, 0)).isTrue();
    scheduler.dispatch(0);
    return holdings.obey(scheduler.orders(sync, 0));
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
        List.of(new Acceptance("make", 0, "maker", "boot", new byte[0], 1, List.of())),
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
  public void keepRuns(List<Orders.LiveRun> runs) {}

  @Override
  public Orders.Assignment start(Orders.Assignment assignment) {
    started.add(assignment);
    return assignment;
  }

  @Override
  public void cancel(Orders.Assignment attempt) {
    cancelled.add(attempt);
  }

  @Override
  public Sync.Step step(Orders.Assignment attempt) {
    return attempt.inputs().isEmpty() ? Sync.Step.FETCHED : step;
  }

  @Override
  public void ordersChanged(String worker) {}

  @Override
  public void runChanged(String run) {}
}
