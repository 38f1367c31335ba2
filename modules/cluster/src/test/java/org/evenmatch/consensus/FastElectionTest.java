package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.evenmatch.consensus.FastElection.Contact;
import org.junit.jupiter.api.Test;

final class FastElectionTest {
  private static final long TERM = 7;
  private static final Contact MISSES = new Contact(TERM, 100, 4000);

  @Test
  void longestLogStandsFirst() {
    Contact longer = new Contact(TERM, 101, 3900);
    assertThat(FastElection.order(Map.of("a", MISSES, "b", MISSES, "c", longer), TERM, 5))
        .containsExactly("c", "a", "b");
  }

  @Test
  void ofThreeSurvivorsNoneStandsAgainstACandidateOrALongerLog() {
    Contact candidate = new Contact(TERM + 1, 100, 0);
    Contact longer = new Contact(TERM, 101, 4000);
    assertThat(FastElection.mayWin(MISSES, List.of(MISSES, candidate), 3, 5)).isFalse();
    assertThat(FastElection.mayWin(MISSES, List.of(MISSES, longer), 3, 5)).isFalse();
    assertThat(FastElection.mayWin(longer, List.of(MISSES), 3, 5)).isTrue();
    assertThat(FastElection.mayWin(MISSES, List.of(MISSES, MISSES, longer), 4, 5)).isTrue();
  }

  @Test
  void aNewLeaderAndOneThatWasSlowGetLonger() {
    long second = 1_000_000_000;
    LeaderTimeout timeout = new LeaderTimeout();
    timeout.restart(0);
    assertThat(timeout.at(0)).hasSeconds(4);
    assertThat(timeout.at(30 * second)).hasSeconds(2);
    timeout.answered(Duration.ofMillis(1500), 40 * second);
    timeout.answered(Duration.ofMillis(1), 40 * second);
    assertThat(timeout.at(40 * second)).hasSeconds(3);
    assertThat(timeout.at(55 * second)).hasSeconds(2);
    timeout.answered(Duration.ofSeconds(3), 60 * second);
    assertThat(timeout.at(61 * second)).hasSeconds(4);
  }

  @Test
  void nobodyStandsUnlessAMajorityMissesTheSameLeader() {
    Map<String, Contact> answers =
        Map.of(
            "a",
            MISSES,
            "b",
            MISSES,
            "hears it",
            new Contact(TERM, 100, 1900),
            "later term",
            new Contact(TERM + 1, 100, 4000),
            "other id",
            Contact.NONE);
    assertThat(FastElection.order(answers, TERM, 5)).isEmpty();
  }
}
