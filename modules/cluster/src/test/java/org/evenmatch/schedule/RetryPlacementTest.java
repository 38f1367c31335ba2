package org.evenmatch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.evenmatch.schedule.UniformStage.Machine;
import org.junit.jupiter.api.Test;

/** A run fails only if no node could do its task. All in simulated time. */
class RetryPlacementTest {
  private static final int FOREVER = 500;

  private final UniformStage cluster = new UniformStage(0);
  private final Machine small = cluster.join(1, 10).getFirst();

  @Test
  void sparedNodesTakeOverFromAFullDisk() {
    List<Machine> spared = spared(3, 10);
    small.full = _ -> true;

    assertCompletes(submit(12));
    assertThat(spared).allMatch(machine -> !machine.done.isEmpty());
  }

  @Test
  void sparedNodesTakeWhatOutgrowsTheOthers() {
    spared(2, 100);
    small.outOfMemory = true;

    assertCompletes(submit(4));
  }

  @Test
  void sparedNodesStayIdleWhileAnotherCanDoTheWork() {
    List<Machine> spared = spared(2, 100);
    cluster.join(1, 20);
    small.outOfMemory = true;

    assertCompletes(submit(4));
    assertThat(spared).allMatch(machine -> machine.pairs == 0);
  }

  @Test
  void aSlowNodeKeepsWhatOnlyItCanHoldThoughItStandsStillAtTimes() {
    Machine slow = spared(1, 100).getFirst();
    avoid(slow);
    small.outOfMemory = true;
    RunSchedule run = submit(1);
    while (slow.queue.isEmpty() && cluster.now < 5 * UniformStage.SECOND) {
      cluster.step(run);
    }
    List<Assignments.Assignment> held = List.copyOf(slow.queue);

    slow.speed = Double.MIN_VALUE;
    cluster.play(run, 10);
    assertThat(slow.queue).isNotEmpty().isEqualTo(held);

    slow.speed = 1;
    assertCompletes(run);
  }

  @Test
  void aSlowNodeComesAfterTheOtherSparedOnes() {
    Machine slow = spared(2, 100).getFirst();
    avoid(slow);
    small.outOfMemory = true;

    assertCompletes(submit(4));
    assertThat(slow.pairs).isZero();
  }

  @Test
  void aSparedNodeThatTurnsSlowIsSparedAgain() {
    Machine slow = spared(1, 100).getFirst();
    small.outOfMemory = true;
    RunSchedule run = submit(1);
    assertCompletes(run);

    small.outOfMemory = false;
    avoid(slow);
    run.submit("next", Collections.nCopies(30, cluster.plans(1).getFirst()), List.of(), false);
    cluster.step(run);
    cluster.step(run);

    assertThat(run.queues.of(cluster.scheduler.workers.get(slow.id)).usable()).isFalse();
    assertThat(slow.queue).isEmpty();
  }

  @Test
  void aConfinedRunGetsTheLargerNodeThatItNeeds() {
    cluster.join(1, 100);
    small.outOfMemory = true;
    RunSchedule run = submit(2);
    run.confine(Set.of(small.id));

    assertCompletes(run);
  }

  @Test
  void twoFullDisksDoNotPassALongTaskBackAndForth() {
    Machine other = cluster.join(2, 10).getFirst();
    for (Machine machine : List.of(small, other)) {
      machine.full = _ -> true;
      machine.speed = 0.2;
    }

    assertCompletes(submitUnstolen());
  }

  @Test
  void faultyNodesDoNotUseAllTriesOfATask() {
    Machine other = cluster.join(2, 10).getFirst();
    small.faulty = true;
    other.faulty = true;

    assertCompletes(submitUnstolen());
  }

  @Test
  void oneFaultyNodeDoesNotTakeBackWhatWaitsForABusyOne() {
    small.faulty = true;
    cluster.join(1, 10).getFirst().speed = 0.25;

    assertCompletes(cluster.submit("run", 30));
  }

  @Test
  void aTaskThatFailsEverywhereFailsItsRun() {
    spared(1, 10);
    cluster.machines.forEach(machine -> machine.faulty = true);
    RunSchedule run = submit(1);

    cluster.play(run, FOREVER);

    assertThat(run.failure()).hasMessageContaining("failed 4 times");
  }

  @Test
  void aTaskWaitsForTheOnlyLargeNodeToRestart() {
    Machine large = away();
    RunSchedule run = submit(2);
    cluster.play(run, 30);

    large.up = true;
    cluster.announce();

    assertCompletes(run);
    assertThat(small.pairs).isLessThan(3 * UniformStage.PAIRS);
  }

  @Test
  void butNotForEver() {
    var _ = away();
    RunSchedule run = submit(2);

    assertThat(cluster.play(run, FOREVER)).isBetween(60.0, 70.0);
    assertThat(run.failure()).hasMessage("too little memory");
  }

  private void avoid(Machine spared) {
    spared.unreliable = true;
    cluster.announce();
  }

  private Machine away() {
    Machine large = cluster.join(1, 100).getFirst();
    large.up = false;
    cluster.announce();
    small.outOfMemory = true;
    return large;
  }

  private List<Machine> spared(int count, long heap) {
    List<Machine> spared = cluster.join(count, heap);
    spared.forEach(machine -> machine.spare = true);
    cluster.announce();
    return spared;
  }

  /** Starts a run whose tasks are all planned for the small node. */
  private RunSchedule submit(int tasks) {
    return submit(Collections.nCopies(tasks, cluster.plans(1).getFirst()));
  }

  /** The same with one task that is too dear to move for speed. */
  private RunSchedule submitUnstolen() {
    return submit(
        List.of(
            new TaskPlan(() -> new byte[0], List.of(), small.id, 0, UniformStage.SECOND, 1e13)));
  }

  private RunSchedule submit(List<TaskPlan> plans) {
    RunSchedule run = cluster.scheduler.open(new RunKey("run", 0));
    run.submit("stage", plans, List.of(), false);
    return run;
  }

  private void assertCompletes(RunSchedule run) {
    cluster.play(run, FOREVER);
    assertThat(run.failure()).isNull();
    assertThat(run.complete("stage")).isTrue();
  }
}
