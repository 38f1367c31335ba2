package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.Member;
import org.junit.jupiter.api.Test;

/** A node's zone is the first letter of its name. */
final class VoterSelectorTest {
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
  void vacancyGoesToANodeThatFailedOnlyIfThereIsNoOtherAndItHasRested() {
    assertThat(next("a1 a2 a3 a4", "b1 a5", "b1")).isEqualTo("null -> a5");
    assertThat(next("a1 a2 a3 a4", "b1", "b1")).isEqualTo("null -> b1");
    assertThat(choice("a1 a2 a3 a4", "b1").next(5, Set.of("b1"), Set.of("b1"), "a1")).isEmpty();
  }

  @Test
  void zonesAreEvenedOutWithoutMovingTheLeader() {
    assertThat(next("a1 a2 a3 b1 b2", "a4 c1")).isEqualTo("a2 -> c1");
    assertThat(next("a1 a2 b1 b2 c1", "a3 b3 c2")).isEmpty();
    assertThat(next("a1 a2 a3 b1 b2", "a4 b3")).isEmpty();
  }

  @Test
  void surplusIsAnAbsentVoterOrElseAnUnfitOneOrElseFromTheFullestZone() {
    VoterSelector choice = choice("a1 a2 a3 b1 b2 c1", "c2");
    List<String> followers = List.of("a2", "a3", "b1", "b2", "c1");

    assertThat(choice.surplus(Set.of("b1"), followers.subList(0, 4), "a1")).isEqualTo("c1");
    assertThat(choice.surplus(Set.of("a1", "b1"), followers, "a1")).isEqualTo("b1");
    assertThat(choice.surplus(Set.of(), followers, "a1")).isEqualTo("a2");
  }

  private static String next(String voters, String others, String... unfit) {
    return choice(voters, others)
        .next(5, Set.of(unfit), Set.of(), "a1")
        .map(change -> change.drop() + " -> " + change.add().member().name())
        .orElse("");
  }

  private static VoterSelector choice(String voters, String others) {
    List<Peer> peers =
        Stream.of((voters + " " + others).split(" "))
            .map(name -> new Member(name, name, name, name.substring(0, 1), 1, 1))
            .map(member -> new Peer(member, "", true, false, false, 1))
            .toList();
    return new VoterSelector(List.of(voters.split(" ")), peers);
  }
}
