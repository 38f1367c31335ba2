package org.evenmatch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** When full disks end a run, in simulated time. */
class DiskStallTest {
  private static final int FOREVER = 2000;

  private final UniformStage cluster = new UniformStage(5);

  @Test
  void aRunThatFillsAllDisksFailsWithTheNumbers() {
    RunSchedule run = cluster.submit("run", 40);
    cluster.play(run, 10);
    fill(cluster.machines, "run");
    assertThat(cluster.play(run, FOREVER)).isBetween(70.0, 80.0);
    assertThat(run.failure())
        .hasMessageContainingAll("does not fit", "45 of 200", "7 bytes are free");
  }

  @Test
  void itOutlastsDisksThatAreFullAgainAndAgain() {
    RunSchedule run = cluster.submit("run", 40);
    for (int start = 0; start < 180; start += 60) {
      fill(cluster.machines, "run");
      cluster.play(run, start + 50);
      fill(cluster.machines, "none");
      cluster.play(run, start + 60);
    }
    assertCompletes(run);
  }

  @Test
  void waitingForSomethingElseIsNoStall() {
    RunSchedule run = cluster.submit("run", 5);
    fill(cluster.machines, "run");
    cluster.play(run, 3);
    cluster.machines.forEach(machine -> machine.speed = 0);
    cluster.play(run, 300);
    cluster.machines.forEach(machine -> machine.speed = 1);
    cluster.play(run, 310);
    fill(cluster.machines, "none");
    assertCompletes(run);
  }

  @Test
  void longTasksThatNeverFitStillEndTheRun() {
    RunSchedule run = cluster.submit("run", 5);
    cluster.machines.forEach(machine -> machine.speed = 0.01);
    fill(cluster.machines, "run");
    assertThat(cluster.play(run, FOREVER)).isLessThan(600);
    assertThat(run.failure()).hasMessageContainingAll("does not fit");
  }

  @Test
  void oneFullDiskDoesNotEndLongTasksOnTheOthers() {
    RunSchedule run = cluster.submit("run", 3);
    cluster.machines.subList(1, 5).forEach(machine -> machine.speed = 0.01);
    fill(cluster.machines.subList(0, 1), "run");
    assertCompletes(run);
  }

  @Test
  void itWaitsForARunThatMayFreeSpaceButNotForLaterOnes() {
    RunSchedule earlier = cluster.submit("earlier", 100);
    RunSchedule run = cluster.submit("run", 5);
    fill(cluster.machines, "run");
    double ended = cluster.play(earlier, FOREVER);
    assertThat(ended).isGreaterThan(100);
    assertThat(run.failure()).isNull();

    cluster.submit("later", 500);
    assertThat(cluster.play(run, FOREVER)).isBetween(ended + 60, ended + 80);
    assertThat(run.failure()).hasMessageContainingAll("does not fit");
  }

  @Test
  void ofTwoRunsThatBlockEachOtherOneGetsTheRoomOfTheOther() {
    List<RunSchedule> runs = List.of(cluster.submit("a", 5), cluster.submit("b", 5));
    while (runs.stream().anyMatch(run -> run.progress().getFirst().tasksDone() == 0)) {
      runs.forEach(cluster::step);
    }
    cluster.machines.forEach(machine -> machine.full = _ -> true);
    for (long end = cluster.now + 100 * UniformStage.SECOND; cluster.now < end; ) {
      runs.forEach(cluster::step);
    }
    assertThat(runs).filteredOn(run -> run.failure() == null).hasSize(1);
  }

  @Test
  void eachRunFailsAfterItsOwnMinute() {
    assertThat(stallFourRuns(80)).as("the runs").allMatch(run -> run.failure() != null);
  }

  private List<RunSchedule> stallFourRuns(int seconds) {
    List<RunSchedule> runs =
        Stream.of("a", "b", "c", "d").map(id -> cluster.submit(id, 5)).toList();
    for (int second = 1; second <= seconds; second++) {
      for (RunSchedule run : runs) {
        run.diskFull("full", second * UniformStage.SECOND);
        if (run.failure() != null) {
          cluster.scheduler.close(run.key().id());
        }
      }
    }
    return runs;
  }

  private static void fill(List<UniformStage.Machine> machines, String run) {
    machines.forEach(machine -> machine.full = run::equals);
  }

  private void assertCompletes(RunSchedule run) {
    cluster.play(run, FOREVER);
    assertThat(run.failure()).isNull();
    assertThat(run.complete("stage")).isTrue();
  }
}
