package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.evenmatch.base.Waits;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AttendanceTest {
  private static final Map<String, String> BOOTS = Map.of("a", "1", "b", "1");
  private static final List<String> ROUND = List.of("job-1");
  private static final long MILLIS = 1_000_000;

  private final AtomicLong clock = new AtomicLong();
  private final Set<String> alive = new CopyOnWriteArraySet<>(BOOTS.keySet());
  private final Semaphore answers = new Semaphore(100);
  private final List<Set<String>> rolls = new CopyOnWriteArrayList<>();
  private final Map<String, CompletableFuture<Boolean>> slow = new ConcurrentHashMap<>();
  private final Attendance attendance =
      new Attendance(
          asked -> {
            Waits.acquire(answers, 1);
            rolls.add(Set.copyOf(asked));
            Map<String, CompletableFuture<Boolean>> each = new HashMap<>();
            asked.forEach(
                node ->
                    each.put(
                        node,
                        slow.getOrDefault(
                            node, CompletableFuture.completedFuture(alive.contains(node)))));
            return each;
          },
          Duration.ofSeconds(1),
          clock::get);

  @BeforeEach
  void aNodeDiesDuringARound() {
    attendance.begin("job-1", BOOTS);
    assertThat(present(ROUND, BOOTS)).hasSize(2);
    alive.remove("b");
    clock.addAndGet(MILLIS);
  }

  @Test
  void theCommitsOfThatRoundShareItsRoll() {
    assertThat(present(ROUND, BOOTS)).hasSize(2);
  }

  @Test
  void theyDoNotWaitForTheRollOfTheNextRound() {
    answers.drainPermits();
    attendance.begin("job-2", BOOTS);

    assertThat(present(ROUND, BOOTS)).hasSize(2);

    answers.release();
    assertThat(present(List.of("job-2"), BOOTS)).containsExactly("a");
  }

  @Test
  void noEarlierRollVouchesForALaterRun() {
    attendance.begin("job-2", BOOTS);

    assertThat(present(List.of("job-1", "job-2"), BOOTS)).containsExactly("a");
  }

  @Test
  void norForACommitOfNoKnownRun() {
    assertThat(present(List.of("job-9"), BOOTS)).containsExactly("a");
  }

  @Test
  void norForARoundThatLasts() {
    clock.addAndGet(2_000 * MILLIS);

    assertThat(present(ROUND, BOOTS)).containsExactly("a");
  }

  @Test
  void anAbsenceCountsUntilTheNextRollOrForAFewSeconds() {
    assertThat(attendance.absent().keySet()).isEmpty();
    var _ = present(List.of(), BOOTS);
    assertThat(attendance.absent().keySet()).containsExactly("b");

    clock.addAndGet(5_001 * MILLIS);
    assertThat(attendance.absent().keySet()).isEmpty();

    var _ = present(List.of(), BOOTS);
    alive.add("b");
    clock.addAndGet(MILLIS);
    var _ = present(List.of(), BOOTS);
    assertThat(attendance.absent().keySet()).isEmpty();
  }

  @Test
  void norForAnotherProcess() {
    assertThat(present(ROUND, Map.of("a", "1", "b", "2"))).containsExactly("a");
    assertThat(rolls.getLast()).as("the others are not called again").containsExactly("b");
  }

  @Test
  void theLateCommitsOfARoundFindTheRollCalled() {
    alive.add("b");
    for (int called = 2; called <= 4; called++) {
      clock.addAndGet(800 * MILLIS);
      attendance.refresh(BOOTS);
      attendance.refresh(BOOTS);
      assertThat(present(List.of(), BOOTS)).hasSize(2);
      assertThat(rolls).hasSize(called);
    }
    answers.drainPermits();
    clock.addAndGet(500 * MILLIS);

    assertThat(present(ROUND, BOOTS)).hasSize(2);
  }

  @Test
  void nobodyIsCalledOnceRoundsHaveEnded() {
    clock.addAndGet(3_000 * MILLIS);
    attendance.refresh(BOOTS);
    clock.addAndGet(MILLIS);

    assertThat(present(List.of(), BOOTS)).containsExactly("a");
    assertThat(rolls).hasSize(2);
  }

  @Test
  void aSlowNodeHoldsUpOnlyThoseWhoNeedItAndCountsOnceItAnswers() {
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    slow.put("b", answer);
    Attendance.Roll roll = attendance.since(List.of(), BOOTS);
    assertThat(roll.afterMost()).doesNotContain("b");
    assertThat(roll.after(List.of("a"))).containsExactly("a");
    assertThat(attendance.absent()).isEmpty();

    clock.addAndGet(1_500 * MILLIS);
    assertThat(roll.after(List.of("b"))).containsExactly("a");
    assertThat(attendance.absent()).containsEntry("b", Duration.ofMillis(1_500));
    assertThat(present(ROUND, BOOTS)).as("its earlier answer").containsExactly("a");

    answer.complete(true);
    StoreFixture.eventually("it counts", () -> roll.after(List.of("b")).size() == 2);
  }

  private Set<String> present(List<String> runs, Map<String, String> boots) {
    return attendance.since(runs, boots).after(boots.keySet());
  }
}
