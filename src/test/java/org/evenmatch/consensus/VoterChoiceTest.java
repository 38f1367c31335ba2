package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.cluster.Cluster.Peer;
import org.evenmatch.metadata.Member;
import org.junit.jupiter.api.Test;

/** A node's zone is the first letter of its name. */
final class VoterChoiceTest {
  @Test
  void deadVoterIsReplacedFromTheZoneWithFewestVoters() {
    assertThat(next("a1 a2 b1 b2 c1", "a3 b3 c2", "c1")).isEqualTo("c1 -> c2");
  }

  @Test
  void deadVoterStaysIfNoNodeCanTakeItsPlace() {
    assertThat(next("a1 a2 a3 a4 a5", "a6", "a5", "a6")).isEmpty();
  }

  @Test
  void missingVotersAreAddedBeforeAnyIsDropped() {
    assertThat(next("a1 a2 a3", "a4", "a3")).isEqualTo("null -> a4");
  }

  @Test
  void zonesAreEvenedOutWithoutMovingTheLeader() {
    assertThat(next("a1 a2 a3 b1 b2", "a4 c1")).isEqualTo("a2 -> c1");
    assertThat(next("a1 a2 b1 b2 c1", "a3 b3 c2")).isEmpty();
    assertThat(next("a1 a2 a3 b1 b2", "a4 b3")).isEmpty();
  }

  private static String next(String voters, String others, String... unfit) {
    List<Peer> peers =
        Stream.of((voters + " " + others).split(" "))
            .map(name -> new Member(name, name, name, name.substring(0, 1), 1, 1))
            .map(member -> new Peer(member, "", true, false, false, 1))
            .toList();
    return new VoterChoice(List.of(voters.split(" ")), peers)
        .next(5, Set.of(unfit), "a1")
        .map(change -> change.drop() + " -> " + change.add().member().name())
        .orElse("");
  }
}
