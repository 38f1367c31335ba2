package org.evenmatch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evenmatch.schedule.UniformStage.Machine;
import org.junit.jupiter.api.Test;

/** Workers that crawl, come late, leave, or have too little memory. */
class UnequalWorkersTest {
  @Test
  void aCrawlingWorkerDelaysAShortRunByOneTask() {
    UniformStage cluster = new UniformStage(15);
    cluster.machines.forEach(machine -> machine.speed = 5);
    cluster.machines.getLast().speed = 5.0 / 6;

    double seconds = cluster.play(cluster.submit("run", 8), 100);

    assertThat(seconds).isLessThan(9.5 / 5);
    assertThat(cluster.maxOverMean()).isLessThan(1.25);
  }

  @Test
  void aCrawlingWorkerDoesNotHoldUpAStageWhileTheOthersHaveLaterWork() {
    UniformStage cluster = new UniformStage(15);
    cluster.machines.getLast().speed = 1.0 / 6;
    RunSchedule run = cluster.submit("run", 2);
    run.submit("filler", cluster.plans(20), List.of(), true);

    assertThat(cluster.play(run, 100)).isLessThan(5);
    cluster.playAll(run, 100);
    assertThat(cluster.maxOverMean()).isLessThan(1.25);
  }

  @Test
  void joinersShareWhatIsLeftOfARun() {
    UniformStage cluster = new UniformStage(2);
    RunSchedule run = cluster.submit("run", 210);
    cluster.play(run, 10);

    List<Machine> joiners = cluster.join(38, 1);

    assertThat(cluster.play(run, 1000)).isLessThan(10 + 12);
    assertThat(joiners).allMatch(machine -> machine.done.size() >= 9);
  }

  @Test
  void workersThatHaveLeftAreForgottenAndTheOthersFinish() {
    UniformStage cluster = new UniformStage(20);
    RunSchedule run = cluster.submit("run", 10);
    cluster.play(run, 5);

    cluster.machines.subList(2, 20).clear();
    cluster.announce();

    assertThat(cluster.scheduler.workers.all()).hasSize(2);
    assertThat(cluster.play(run, 1000)).isLessThan(5 + 20 * 6 / 2);
  }

  @Test
  void joinersWithTooLittleMemoryDoNotFailARun() {
    UniformStage cluster = new UniformStage(0);
    cluster.join(2, 100);
    RunSchedule run = cluster.submit("run", 10);

    cluster.join(8, 10).forEach(machine -> machine.outOfMemory = true);
    cluster.play(run, 100);

    assertThat(run.failure()).isNull();
    assertThat(run.complete("stage")).isTrue();
  }

  @Test
  void aTaskThatFitsNoHeapFailsItsRun() {
    UniformStage cluster = new UniformStage(2);
    RunSchedule run = cluster.submit("run", 10);

    cluster.join(1, 100);
    cluster.machines.forEach(machine -> machine.outOfMemory = true);
    cluster.play(run, 100);

    assertThat(run.failure()).hasMessage("too little memory");
  }
}
