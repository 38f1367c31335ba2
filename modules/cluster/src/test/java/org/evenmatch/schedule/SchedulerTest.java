package org.evenmatch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.evenmatch.metadata.AcceptedAttempt;
import org.evenmatch.task.Input;
import org.junit.jupiter.api.Test;

class SchedulerTest {
  private static final int EACH = 40;
  private static final int FOREVER = 1000;

  @Test
  void equalWorkersRunTheirOwnTasksInOrder() {
    UniformStage cluster = new UniformStage(5);
    assertThat(cluster.play(cluster.submit("run", EACH), FOREVER)).isLessThan(EACH + 0.1);
    assertThat(cluster.machines.get(2).done)
        .extracting(TaskKey::index)
        .isEqualTo(IntStream.range(2 * EACH, 3 * EACH).boxed().toList());
  }

  @Test
  void aShortRunOvertakesLongOnesOnFullWorkers() {
    UniformStage cluster = new UniformStage(4);
    List<RunSchedule> longRuns =
        IntStream.range(0, 8).mapToObj(i -> cluster.submit("long" + i, EACH)).toList();
    cluster.play(longRuns.getFirst(), 3);
    assertThat(cluster.play(cluster.submit("short", 1), FOREVER)).isLessThan(3 + 1.1);
  }

  @Test
  void runsThatGiveWayShareOnePlaceOnASmallWorkerAndStillEnd() {
    UniformStage cluster = new UniformStage(2);
    List<RunSchedule> upkeep = new ArrayList<>();
    for (String name : List.of("fold", "compaction")) {
      upkeep.add(cluster.scheduler.open(new RunKey(name, 0)));
      upkeep.getLast().giveWay();
      upkeep
          .getLast()
          .submit("stage", Collections.nCopies(4, task("w0", List.of())), List.of(), false);
    }
    cluster.play(upkeep.getFirst(), 1);

    assertThat(cluster.machines.getFirst().queue)
        .hasSize(1)
        .noneMatch(assignment -> assignment.priority().urgent());
    upkeep.forEach(run -> assertThat(cluster.play(run, FOREVER)).isLessThan(10));
  }

  @Test
  void anEarlierStageReachesAWorkerThatIsFullOfFillers() {
    UniformStage cluster = new UniformStage(1);
    RunSchedule run = cluster.scheduler.open(new RunKey("run", 0));
    run.submit("stage", Collections.nCopies(EACH, task("w0", List.of())), List.of(), true);
    cluster.play(run, 1);
    cluster.machines.getFirst().speed = 0.001;
    cluster.play(run, 2);
    run.submit("first", Collections.nCopies(EACH, task("w0", List.of())), List.of(), false);
    cluster.play(run, 3);
    assertThat(
            cluster.machines.getFirst().queue.stream()
                .sorted(Comparator.comparing(Assignments.Assignment::priority)))
        .extracting(assignment -> assignment.task().stage())
        .startsWith("first", "first", "first", "stage", "stage", "stage");
  }

  @Test
  void aWorkerHoldsEnoughToOutlastAnElectionUnlessAnotherRunWouldWait() {
    for (int runs = 1; runs <= 2; runs++) {
      UniformStage cluster = new UniformStage(2);
      List<RunSchedule> all =
          IntStream.range(0, runs).mapToObj(i -> cluster.submit("run" + i, EACH)).toList();
      cluster.play(all.getFirst(), 3);
      assertThat(cluster.machines.getFirst().queue.size() > 5).isEqualTo(runs == 1);
    }
  }

  @Test
  void lostPartitionsAreRemadeSideBySide() {
    UniformStage cluster = new UniformStage(4);
    cluster.machines.getFirst().speed = 0;
    cluster.machines.getFirst().up = false;
    cluster.announce();
    RunSchedule run = cluster.scheduler.open(new RunKey("run", 0));
    run.submit(
        "make",
        Collections.nCopies(3, task("w0", List.of())),
        IntStream.range(0, 3)
            .mapToObj(i -> new AcceptedAttempt("make", i, "w0", "boot", new byte[0], 0, List.of()))
            .toList(),
        false);
    run.submit(
        "stage", List.of(task("w1", List.of(new Input("make", 0, 3, 0, 1)))), List.of(), false);
    assertThat(cluster.play(run, FOREVER)).isLessThan(2.1);
  }

  @Test
  void partitionsLostWhileTheirStageRunsAreRemadeBeforeAnyReaderComes() {
    UniformStage cluster = new UniformStage(3);
    RunSchedule run = cluster.scheduler.open(new RunKey("run", 0));
    AcceptedAttempt made =
        new AcceptedAttempt("stage", 0, "w0", "earlier boot", new byte[0], 1, List.of());
    run.submit(
        "stage", List.of(task("w0", List.of()), task("w1", List.of())), List.of(made), false);
    cluster.machines.getFirst().speed = 0.5;
    cluster.play(run, FOREVER);
    assertThat(cluster.machines.getFirst().queue)
        .extracting(held -> held.task().index())
        .containsExactly(0);
  }

  @Test
  void aRunSaysWhyItWaitsWhileFetchesFailAndGoesOnAfterwards() {
    UniformStage cluster = new UniformStage(1);
    cluster.machines.getFirst().cutOffFrom = "w0";
    RunSchedule run = cluster.scheduler.open(new RunKey("run", 0));
    run.submit("make", List.of(task("w0", List.of())), List.of(), false);
    run.submit(
        "stage", List.of(task("w0", List.of(new Input("make", 0, 1, 0, 1)))), List.of(), false);
    for (int second = 5; second < 100; second++) {
      cluster.play(run, second);
      assertThat(run.obstacle()).isEqualTo("task 0 of stage could not read from w0: no route");
    }
    cluster.machines.getFirst().cutOffFrom = "";
    cluster.play(run, FOREVER);
    assertThat(run.complete("stage")).isTrue();
    assertThat(run.obstacle()).isNull();
  }

  @Test
  void aRunThatExpectsMuchWorkIsLongFromItsFirstStage() {
    RunSchedule run = new UniformStage(4).scheduler.open(new RunKey("run", 0));
    assertThat(run.reserve(UniformStage.SECOND, false)).isTrue();
    run.expect(100.0 * UniformStage.SECOND);
    assertThat(run.reserve(UniformStage.SECOND, false)).isFalse();
    assertThat(run.reserve(UniformStage.SECOND, true)).isTrue();
  }

  @Test
  void aHalfSpeedWorkerCostsLittleMoreThanItsShare() {
    UniformStage cluster = new UniformStage(8);
    cluster.machines.getFirst().speed = 0.5;
    assertThat(cluster.play(cluster.submit("run", EACH), FOREVER))
        .isLessThan(1.05 * EACH * 8 / 7.5);
    assertThat(cluster.maxOverMean()).isLessThan(1.1);
  }

  @Test
  void aTaskStaysWithItsDataUnlessMovingThatPays() {
    for (int seconds : new int[] {1, 100}) {
      UniformStage cluster = new UniformStage(2);
      RunSchedule run = cluster.scheduler.open(new RunKey("run", 0));
      TaskPlan local = new TaskPlan(() -> new byte[0], List.of(), "w0", 0, 1e9, seconds * 1e9);
      run.submit("stage", Collections.nCopies(10, local), List.of(), false);
      cluster.play(run, FOREVER);
      assertThat(cluster.machines.getLast().done.isEmpty()).isEqualTo(seconds == 100);
    }
  }

  @Test
  void fastWorkersStayUnderTheLimit() {
    UniformStage cluster = new UniformStage(8);
    cluster.machines.subList(0, 6).forEach(machine -> machine.speed = 0.3);
    cluster.play(cluster.submit("run", EACH), FOREVER);
    assertThat(cluster.maxOverMean()).isBetween(1.15, 1.25);
  }

  @Test
  void deadWorkersTasksSpreadOverAllSurvivors() {
    UniformStage cluster = new UniformStage(10);
    RunSchedule run = cluster.submit("run", EACH);
    cluster.play(run, 10);
    cluster.machines.subList(0, 2).forEach(machine -> machine.up = false);
    cluster.machines.subList(0, 2).forEach(machine -> machine.speed = 0);
    cluster.announce();
    assertThat(cluster.play(run, FOREVER)).isLessThan(10 + 30 * 10 / 8.0 + 1.5);
    assertThat(cluster.machines.subList(2, 10))
        .allMatch(machine -> machine.done.stream().anyMatch(task -> task.index() < 2 * EACH));
  }

  @Test
  void aPausedWorkersTailIsRedoneBeforeAnyoneCallsItDown() {
    UniformStage cluster = new UniformStage(10);
    RunSchedule run = cluster.submit("run", EACH);
    cluster.play(run, EACH - 5);
    cluster.machines.getFirst().speed = 0;
    assertThat(cluster.play(run, FOREVER)).isLessThan(EACH + 3);
  }

  @Test
  void aLateLossGoesToWorkersWithRoom() {
    UniformStage cluster = unequalCluster();
    RunSchedule run = cluster.submit("run", EACH);
    cluster.machines.getLast().speed = 0.1;
    cluster.play(run, 30);
    cluster.machines.getLast().speed = 0;
    cluster.machines.getLast().up = false;
    cluster.announce();
    assertThat(cluster.play(run, FOREVER)).isLessThan(EACH + 5);
    assertThat(cluster.maxOverMean()).isBetween(1.15, 1.25);
  }

  @Test
  void aStuckWorkersTasksGoToWorkersWithRoom() {
    UniformStage cluster = unequalCluster();
    RunSchedule run = cluster.submit("run", EACH);
    cluster.play(run, 5);
    cluster.machines.getLast().speed = 0;
    assertThat(cluster.play(run, FOREVER)).isLessThan(EACH + 5);
    assertThat(cluster.maxOverMean()).isBetween(1.15, 1.25);
  }

  @Test
  void theLimitGivesWayWhenNobodyHasRoom() {
    UniformStage cluster = new UniformStage(3);
    RunSchedule run = cluster.submit("run", 5);
    cluster.play(run, 1);
    cluster.machines.subList(0, 2).forEach(machine -> machine.speed = 0);
    assertThat(cluster.play(run, FOREVER)).isLessThan(1 + 15 + 10 + 1);
  }

  @Test
  void theLimitGivesWayWhenTheWorkerWithRoomTakesNothing() {
    UniformStage cluster = new UniformStage(4);
    RunSchedule run = cluster.submit("run", 10);
    cluster.machines.get(0).speed = 0.001;
    cluster.machines.get(1).speed = 0;
    cluster.machines.get(1).up = false;
    cluster.announce();
    cluster.play(run, 30);
    assertThat(cluster.machines.stream().flatMap(machine -> machine.done.stream()))
        .extracting(TaskKey::index)
        .containsAll(IntStream.range(13, 20).boxed().toList());
  }

  /** Twenty workers, of which two are fast enough to reach the limit early. */
  private static UniformStage unequalCluster() {
    UniformStage cluster = new UniformStage(20);
    cluster.machines.subList(0, 2).forEach(machine -> machine.speed = 3);
    return cluster;
  }

  @Test
  void aNewLeaderDoesNotWaitForWorkersThatNeverReport() {
    UniformStage cluster = new UniformStage(20);
    cluster.machines.subList(0, 2).forEach(machine -> machine.speed = 0);
    assertThat(cluster.play(cluster.submit("run", 10), FOREVER)).isLessThan(12.5);
  }

  @Test
  void aNewLeaderRemakesThePartitionsOfAWorkerThatNeverReports() {
    UniformStage cluster = new UniformStage(3);
    cluster.machines.getFirst().speed = 0;
    RunSchedule run = cluster.scheduler.open(new RunKey("run", 0));
    AcceptedAttempt made = new AcceptedAttempt("make", 0, "w0", "boot", new byte[0], 0, List.of());
    run.submit("make", List.of(task("w0", List.of())), List.of(made), false);
    run.submit(
        "stage", List.of(task("w1", List.of(new Input("make", 0, 1, 0, 1)))), List.of(), false);
    cluster.machines.get(1).speed = 0.1;
    cluster.play(run, 5);
    assertThat(cluster.machines.get(2).done).extracting(TaskKey::stage).contains("make");
  }

  @Test
  void theAnswerToAnOlderMessageDoesNotEndAPause() {
    UniformStage cluster = new UniformStage(1);
    WorkerAttempts<?> attempts = cluster.machines.getFirst().attempts;
    WorkerReport older = attempts.report(Map.of());
    WorkerReport newer = attempts.report(Map.of());
    cluster.scheduler.receive(older, 0);
    cluster.scheduler.receive(newer, 0);
    cluster.scheduler.assignments(newer, 2000);
    cluster.scheduler.assignments(older, 0);
    assertThat(cluster.scheduler.workers.get("w0").quietUntil).isEqualTo(2 * UniformStage.SECOND);
  }

  private static TaskPlan task(String worker, List<Input> inputs) {
    return new TaskPlan(() -> new byte[0], inputs, worker, 0, UniformStage.SECOND);
  }

  @Test
  void aSmallRunDoesNotWaitForALongOne() {
    UniformStage cluster = new UniformStage(5);
    cluster.play(cluster.submit("long", 500), 10);
    assertThat(cluster.play(cluster.submit("small", 1), FOREVER)).isLessThan(10 + 8);
  }
}
