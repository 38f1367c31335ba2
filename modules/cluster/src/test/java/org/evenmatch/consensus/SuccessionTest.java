package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.Departure;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.Release;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SuccessionTest {
  @ParameterizedTest
  @CsvSource({
    "ooooo, ''",
    "Ooooo, 1234",
    "OOOOo, 4",
    "OOOOO, ''",
    // A roll, in which the leader is last.
    "oonnn, ''",
    "onnnn, 1234",
    "Oonnn, 2341"
  })
  void theLeadGoesToAVoterThatStaysAndHasMostWorkers(String releases, String successors) {
    // The first leads, and those in upper case are leaving.
    List<Peer> peers = new ArrayList<>();
    for (int i = 0; i < releases.length(); i++) {
      char letter = releases.charAt(i);
      String name = "" + peers.size();
      Release release = new Release("" + Character.toLowerCase(letter), 8, 8);
      Member member = new Member(name, name, name, "", 1, 1, Member.Role.STORAGE, release);
      peers.add(
          new Peer(member, "boot", true, true, false, 0)
              .with(true, new Departure(Character.isUpperCase(letter), 0)));
    }

    assertThat(String.join("", Succession.better(peers.getFirst(), peers))).isEqualTo(successors);
  }
}
