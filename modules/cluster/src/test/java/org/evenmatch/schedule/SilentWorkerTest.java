package org.evenmatch.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.schedule.UniformStage.SECOND;

import java.util.List;
import org.evenmatch.schedule.UniformStage.Machine;
import org.junit.jupiter.api.Test;

/** Workers that fall silent while the failure detector still counts them as up. */
final class SilentWorkerTest {
  private final UniformStage stage = new UniformStage(12);
  private final Machine victim = stage.machines.get(3);
  private final RunSchedule run = stage.submit("run", 30);

  @Test
  void anUnreliableWorkerIsGivenUpWithinHalfASecondAndTakenBack() {
    unreliable();
    assertThat(millisUntilGivenUp(victim)).isBetween(300L, 500L);
    assertThat(stage.scheduler.workers.get(victim.id).held).isEmpty();
    victim.speed = 1;
    assertThat(stage.play(run, 60)).isLessThan(34);
    assertThat(victim.done).hasSizeGreaterThan(20);
  }

  @Test
  void aReliableWorkerKeepsItsTasksThroughAPause() {
    stage.play(run, 2);
    assertThat(millisUntilGivenUp(victim)).isEqualTo(5000);
  }

  @Test
  void aWorkerThatCameBackGetsMoreTimeInItsNextPause() {
    unreliable();
    pause(List.of(victim), 1);
    assertThat(millisUntilGivenUp(victim)).isBetween(1500L, 2100L);
  }

  @Test
  void workersThatAreAllLateAreNotGivenUp() {
    unreliable();
    pause(stage.machines.subList(2, 12), 3);
    assertThat(run.queues.quota.disturbed).isFalse();
  }

  @Test
  void aPausedLeaderGivesNobodyUp() {
    unreliable();
    stage.now += 5 * SECOND;
    victim.speed = 0;
    stage.step(run);
    assertThat(stage.scheduler.workers.usable()).isEqualTo(12);
  }

  @Test
  void aSlowNodeKeepsItsTasksOnlyWhileItGetsOnWithThem() {
    stage.play(run, 2);
    stage.scheduler.setNodes(
        stage.machines.stream()
            .map(
                m ->
                    new Scheduler.Node(
                        m.id, m.id, "boot", 1, true, !m.equals(victim), 1, true, m.equals(victim)))
            .toList(),
        stage.now);
    stage.play(run, 5);
    assertThat(victim.done).hasSize(4);
    assertThat(victim.queue).isNotEmpty();

    // It goes on reporting, but its task stands still.
    victim.speed = Double.MIN_VALUE;
    stage.play(run, 8);
    assertThat(victim.queue).isEmpty();
  }

  private void unreliable() {
    stage.scheduler.setNodes(
        stage.machines.stream()
            .map(m -> new Scheduler.Node(m.id, m.id, "boot", 1, true, true, 1, true, false))
            .toList(),
        stage.now);
    stage.play(run, 2);
  }

  private void pause(List<Machine> machines, int seconds) {
    machines.forEach(machine -> machine.speed = 0);
    stage.play(run, (int) (stage.now / SECOND) + seconds);
    machines.forEach(machine -> machine.speed = 1);
    stage.play(run, (int) (stage.now / SECOND) + 1);
  }

  private long millisUntilGivenUp(Machine machine) {
    long start = stage.now;
    machine.speed = 0;
    while (stage.scheduler.workers.get(machine.id).usable() && stage.now < start + 5 * SECOND) {
      stage.step(run);
    }
    return (stage.now - start) / 1_000_000;
  }
}
