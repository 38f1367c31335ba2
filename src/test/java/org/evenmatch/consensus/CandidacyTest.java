package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.evenmatch.consensus.Candidacy.Contact;
import org.junit.jupiter.api.Test;

final class CandidacyTest {
  private static final long TERM = 7;
  private static final Contact MISSES = new Contact(TERM, 100, 4000);

  @Test
  void longestLogStandsFirst() {
    Contact longer = new Contact(TERM, 101, 3900);
    assertThat(Candidacy.order(Map.of("a", MISSES, "b", MISSES, "c", longer), TERM, 5))
        .containsExactly("c", "a", "b");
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
            "other seat",
            Contact.NONE);
    assertThat(Candidacy.order(answers, TERM, 5)).isEmpty();
  }
}
