package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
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
  private final Attendance attendance =
      new Attendance(
          _ -> {
            Waits.acquire(answers, 1);
            return Set.copyOf(alive);
          },
          clock::get);

  @BeforeEach
  void aNodeDiesDuringARound() {
    attendance.begin("job-1", BOOTS);
    assertThat(attendance.since(ROUND, BOOTS)).hasSize(2);
    alive.remove("b");
    clock.addAndGet(MILLIS);
  }

  @Test
  void theCommitsOfThatRoundShareItsRoll() {
    assertThat(attendance.since(ROUND, BOOTS)).hasSize(2);
  }

  @Test
  void theyDoNotWaitForTheRollOfTheNextRound() {
    answers.drainPermits();
    attendance.begin("job-2", BOOTS);

    assertThat(attendance.since(ROUND, BOOTS)).hasSize(2);

    answers.release();
    assertThat(attendance.since(List.of("job-2"), BOOTS)).containsExactly("a");
  }

  @Test
  void noEarlierRollVouchesForALaterRun() {
    attendance.begin("job-2", BOOTS);

    assertThat(attendance.since(List.of("job-1", "job-2"), BOOTS)).containsExactly("a");
  }

  @Test
  void norForACommitOfNoKnownRun() {
    assertThat(attendance.since(List.of("job-9"), BOOTS)).containsExactly("a");
  }

  @Test
  void norForARoundThatLasts() {
    clock.addAndGet(2_000 * MILLIS);

    assertThat(attendance.since(ROUND, BOOTS)).containsExactly("a");
  }

  @Test
  void anAbsenceCountsUntilTheNextRollOrForAFewSeconds() {
    assertThat(attendance.absent()).isEmpty();
    var _ = attendance.since(List.of(), BOOTS);
    assertThat(attendance.absent()).containsExactly("b");

    clock.addAndGet(5_001 * MILLIS);
    assertThat(attendance.absent()).isEmpty();

    var _ = attendance.since(List.of(), BOOTS);
    alive.add("b");
    clock.addAndGet(MILLIS);
    var _ = attendance.since(List.of(), BOOTS);
    assertThat(attendance.absent()).isEmpty();
  }

  @Test
  void norForAnotherProcess() {
    assertThat(attendance.since(ROUND, Map.of("a", "1", "b", "2"))).containsExactly("a");
  }
}
