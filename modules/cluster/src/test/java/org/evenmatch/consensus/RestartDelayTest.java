package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evenmatch.consensus.LogSummary.Health;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Hello;
import org.junit.jupiter.api.Test;

final class RestartDelayTest {
  private static final Voters THREE =
      Voters.of(Stream.of("a", "b", "c").map(name -> new Voter(name + ".1", name)).toList());

  private long nanos;
  private final RestartDelay delay = new RestartDelay(() -> nanos);

  @Test
  void eachGenerationWithoutALeaderGivesTheNextLongerToElect() {
    assertThat(secondsUntilOver(quorum(1, ""))).as("after a power cut").isZero();

    assertThat(LongStream.range(2, 6).map(next -> secondsUntilOver(quorum(next, "abc"))))
        .containsExactly(20L, 40L, 80L, 80L);

    delay.reset();
    assertThat(secondsUntilOver(quorum(5, "abc"))).isEqualTo(20);
  }

  @Test
  void theFirstVoterToStartWaitsForTheOthers() {
    assertThat(LongStream.range(1, 4).map(next -> secondsUntilOver(quorum(next, "a"))))
        .containsExactly(4L, 8L, 16L);
  }

  private long secondsUntilOver(RecoveryQuorum quorum) {
    long seconds = 0;
    for (; !delay.isOver(quorum); seconds++) {
      nanos += Duration.ofSeconds(1).toNanos();
    }
    return seconds;
  }

  /** All answer with the generation's first log, and the named ones run it. */
  private static RecoveryQuorum quorum(long generation, String running) {
    return RecoveryQuorum.of(
            THREE.all().map(it -> report(it, generation, running.contains(it.name()))).toList())
        .orElseThrow();
  }

  private static RaftNodeReport report(Voter voter, long generation, boolean runs) {
    LogName log = new LogName(generation, voter.id());
    return new RaftNodeReport(
        Hello.of("1"),
        voter.name(),
        voter.address(),
        generation,
        0,
        false,
        runs ? log : null,
        runs,
        runs,
        List.of(new LogSummary(log, 1, 1, THREE, Health.WHOLE)),
        true);
  }
}
