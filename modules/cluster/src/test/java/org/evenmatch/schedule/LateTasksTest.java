package org.evenmatch.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.schedule.UniformStage.SECOND;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.evenmatch.schedule.UniformStage.Machine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rounds of one stage, whose tasks take a tenth of a second, on the first few of many workers. */
final class LateTasksTest {
  private static final int SPARES = 3;

  private final UniformStage stage = new UniformStage(40);
  private final List<String> ids = stage.machines.stream().map(machine -> machine.id).toList();
  private final Machine victim = stage.machines.get(2);
  private int rounds;

  @BeforeEach
  void warmUp() {
    stage.machines.forEach(machine -> machine.speed = 10);
    millisOfRound(8);
  }

  @Test
  void aCalmRoundRepeatsNothing() {
    assertThat(millisOfRound(8)).isLessThan(150);
    assertThat(scorers()).hasSize(8);
  }

  @Test
  void aPausedWorkerCostsOneRoundATaskAndTheNextNothing() {
    victim.speed = 0;
    assertThat(millisOfRound(8)).isLessThan(300);
    assertThat(millisOfRound(8)).isLessThan(150);

    victim.speed = 10;
    millisOfRound(8);
    assertThat(ranked()).isEqualTo(ids);
  }

  @Test
  void aTaskThatStandsStillIsRepeatedWithinThePromisedBalance() {
    victim.speed = 0.01;
    assertThat(millisOfRound(8)).isLessThan(450);
    assertThat(scorers()).hasSize(9);
    assertThat(maxOverMean()).isLessThan(1.25);
  }

  @Test
  void amongFewWorkersTheBalanceComesFirst() {
    victim.speed = 1;
    assertThat(millisOfRound(3)).isGreaterThan(1000);
    assertThat(maxOverMean()).isLessThan(1.25);
  }

  @Test
  void butNotForASilentOne() {
    victim.speed = 0;
    assertThat(millisOfRound(3)).isBetween(1000L, 1300L);
  }

  @Test
  void onlyAWorkerThatStaysSlowLosesItsPlace() {
    victim.speed = 5;
    for (int round = 0; round < 5; round++) {
      millisOfRound(8);
    }
    assertThat(ranked()).isEqualTo(ids);

    for (int round = 0; round < 15; round++) {
      millisOfRound(8);
    }
    assertThat(ranked().getLast()).isEqualTo(victim.id);
    assertThat(ranked())
        .containsSubsequence(ids.stream().filter(id -> !id.equals(victim.id)).toList());
    assertThat(millisOfRound(8)).isLessThan(150);
  }

  @Test
  void aNewLeaderPassesOverAWorkerThatHasNotCalledOnceMostHave() {
    UniformStage term = new UniformStage(ids.size());
    term.machines.get(30).work();
    assertThat(term.scheduler.roster.rank(ids, term.now)).isEqualTo(ids);

    term.machines.stream().skip(1).forEach(Machine::work);
    assertThat(term.scheduler.roster.rank(ids, term.now)).endsWith(ids.getFirst());
  }

  @Test
  void upkeepLeavesTheRoundsWorkersAlone() {
    RunSchedule upkeep = stage.scheduler.open(new RunKey("upkeep", 0));
    upkeep.giveWay();
    TaskPlan plan = new TaskPlan(() -> new byte[0], List.of(), ids.getLast(), 0, SECOND);
    upkeep.submit("stage", Collections.nCopies(400, plan), List.of(), false);
    stage.machines.forEach(machine -> machine.done.clear());
    stage.play(upkeep, 100);

    assertThat(stage.machines.subList(0, 8)).allMatch(machine -> machine.done.isEmpty());
    assertThat(stage.machines.get(20).done).isNotEmpty();
  }

  private List<String> ranked() {
    return stage.scheduler.roster.rank(ids, stage.now);
  }

  private List<Machine> scorers() {
    return stage.machines.stream().filter(machine -> machine.pairs > 0).toList();
  }

  private double maxOverMean() {
    var pairs = scorers().stream().mapToDouble(machine -> machine.pairs).summaryStatistics();
    return pairs.getMax() / pairs.getAverage();
  }

  private long millisOfRound(int workers) {
    stage.machines.forEach(machine -> machine.pairs = 0);
    String id = "round" + rounds++;
    RunSchedule run = stage.scheduler.open(new RunKey(id, 0));
    Set<String> confined = ranked().stream().limit(workers + SPARES).collect(Collectors.toSet());
    run.confine(confined);
    run.submit(
        "stage",
        ranked().stream()
            .limit(workers)
            .map(it -> new TaskPlan(() -> new byte[0], List.of(), it, UniformStage.PAIRS, 1e8))
            .toList(),
        List.of(),
        false);
    long start = stage.now;
    stage.play(run, (int) (start / SECOND) + 20);
    long millis = (stage.now - start) / 1_000_000;
    stage.scheduler.close(id);
    stage.step(run);
    return millis;
  }
}
