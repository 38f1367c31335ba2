package org.evenmatch.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.schedule.UniformStage.PAIRS;
import static org.evenmatch.schedule.UniformStage.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.evenmatch.task.Task;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The limit of 1.25 times the mean, where no worker fails and the first is far the fastest. */
class ComparisonQuotaTest {
  private static final int EACH = 40;
  private static final int FOREVER = 1000;

  @ParameterizedTest
  @ValueSource(ints = {12, 100})
  void aLaterStageDoesNotTakeAHelperPastTheLimit(int workers) {
    UniformStage cluster = oneFast(workers);
    RunSchedule run = cluster.scheduler.open(new RunKey("run", 0));
    run.submit("tiles", even(cluster, EACH), List.of(), true);
    cluster.playAll(run, 10);
    // By the plan alone, the first worker gets about 1.1 times the mean.
    List<TaskPlan> later = even(cluster, 1);
    later.addAll(Collections.nCopies(4, task("w0", PAIRS)));
    run.submit("light", later, List.of(), false);
    cluster.playAll(run, FOREVER);
    assertThat(run.complete("light") && run.complete("tiles")).isTrue();
    assertThat(cluster.maxOverMean()).isBetween(1.15, 1.25);
  }

  /** A later job plans for fewer workers than it may use, and reports the mean of those it used. */
  @ParameterizedTest
  @CsvSource({"2,false", "4,false", "2,true", "4,true"})
  void workersOutsideThePlanDoNotLowerTheMean(int planned, boolean widened) {
    UniformStage cluster = new UniformStage(5);
    List<UniformStage.Machine> scorers = cluster.machines.subList(0, planned);
    RunSchedule run = cluster.scheduler.open(new RunKey("run", 0));
    if (widened) {
      run.confine(scorers.stream().map(machine -> machine.id).collect(Collectors.toSet()));
    }
    for (long pairs : new long[] {PAIRS, Task.UNCOUNTED}) {
      List<TaskPlan> tasks = new ArrayList<>();
      scorers.forEach(m -> tasks.addAll(Collections.nCopies(EACH, task(m.id, pairs))));
      run.submit("stage " + pairs, tasks, List.of(), false);
      run.confine(Set.of());
    }
    cluster.playAll(run, FOREVER);

    DoubleSummaryStatistics used =
        cluster.machines.stream().mapToDouble(m -> m.pairs).filter(p -> p > 0).summaryStatistics();
    assertThat(used.getCount()).isEqualTo(planned);
    assertThat(used.getSum()).isGreaterThanOrEqualTo(0.99 * 2 * planned * EACH * PAIRS);
    assertThat(used.getMax() / used.getAverage()).isLessThan(1.25);
  }

  @Test
  void aWorkerOutsideThePlanTakesOverAfterAFailure() {
    UniformStage cluster = new UniformStage(2);
    RunSchedule run = cluster.scheduler.open(new RunKey("run", 0));
    run.submit("stage", Collections.nCopies(10, task("w0", PAIRS)), List.of(), false);
    cluster.play(run, 2);
    cluster.machines.getFirst().speed = 0;

    cluster.play(run, FOREVER);

    assertThat(run.complete("stage")).isTrue();
  }

  @Test
  void aTaskMovesOnlyOnceItsPairsAreCounted() {
    UniformStage cluster = oneFast(12);
    cluster.machines.forEach(
        m -> m.pairsOf = key -> key.stage().equals("early") ? 2 * PAIRS : PAIRS);
    RunSchedule run = cluster.scheduler.open(new RunKey("run", 0));
    List<TaskPlan> early = new ArrayList<>();
    cluster.machines.forEach(
        m -> early.addAll(Collections.nCopies(EACH, task(m.id, Task.UNCOUNTED))));
    run.submit("early", early, List.of(), false);
    cluster.playAll(run, 10);
    assertThat(cluster.machines.getFirst().done).hasSize(EACH);

    long[] pairs = new long[early.size()];
    Arrays.fill(pairs, 2 * PAIRS);
    run.counted("early", pairs);
    cluster.playAll(run, FOREVER);
    assertThat(cluster.maxOverMean()).isBetween(1.15, 1.25);
    assertThat(run.progress().getFirst().comparisonsDone()).isEqualTo(Arrays.stream(pairs).sum());
  }

  @Test
  void aWorkerInALongTaskWithoutPairsIsNotStuck() {
    UniformStage cluster = oneFast(3);
    UniformStage.Machine busy = cluster.machines.getLast();
    busy.pairsOf = _ -> 0;
    busy.speed = 0.01;
    RunSchedule run = cluster.submit("run", 10);
    cluster.play(run, 60);
    assertThat(cluster.machines.getFirst().pairs).isLessThan(1.25 * 10 * PAIRS);
  }

  @Test
  void aHelperIsChargedForATaskThatItsWorkerFinishedJustBefore() {
    UniformStage cluster = oneFast(2);
    UniformStage.Machine helper = cluster.machines.getFirst();
    UniformStage.Machine slow = cluster.machines.getLast();
    slow.speed = 0.1;
    RunSchedule run = cluster.submit("run", 10);
    WorkerQueue queue = run.queues.of(cluster.scheduler.workers.get(helper.id));
    while (queue.gained == 0) {
      cluster.step(run);
    }
    TaskKey taken = helper.queue.getLast().task();
    AttemptResult done = new AttemptResult.Done(new byte[0], 0, List.of(), PAIRS);
    WorkerReport.Report late =
        new WorkerReport.Report(-1, taken, WorkerReport.Step.COMPUTING, 0, done);
    long charged = queue.charged;
    cluster.scheduler.receive(
        new WorkerReport(slow.id, "boot", 1_000_000, List.of(late), Map.of()), cluster.now);
    assertThat(queue.charged).isEqualTo(charged);
  }

  private static UniformStage oneFast(int workers) {
    UniformStage cluster = new UniformStage(workers);
    cluster.machines.getFirst().speed = 20;
    return cluster;
  }

  private static List<TaskPlan> even(UniformStage cluster, int each) {
    List<TaskPlan> plans = new ArrayList<>();
    cluster.machines.forEach(m -> plans.addAll(Collections.nCopies(each, task(m.id, PAIRS))));
    return plans;
  }

  private static TaskPlan task(String worker, long pairs) {
    return new TaskPlan(() -> new byte[0], List.of(), worker, pairs, SECOND);
  }
}
