package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.membership.LeaderClient.LeaderHint;
import org.evenmatch.metadata.Ancestry;
import org.junit.jupiter.api.Test;

final class SeedsTest {
  private static final long MOVE = 7;

  private final Seeds seeds = new Seeds("self", List.of("self", "a", "b", "c"));

  @Test
  void oneSeedShowsAMoveOnlyIfItNamesMostOthers() {
    assertThat(leads("a", hint("c", MOVE, "a", "x", "y"), true)).isFalse();
    assertThat(leads("a", hint("c", MOVE, "a", "b"), true)).isTrue();
    assertThat(leads("a", hint("c", MOVE, "a", "b"), false)).isFalse();
    assertThat(leads("a", hint("c", MOVE, "a", "b", "c"), false)).isTrue();
  }

  @Test
  void aNewNodeCountsTheSeedsThatHaveMovedAlike() {
    assertThat(leads("b", hint("c", MOVE + 1), true)).isFalse();
    assertThat(leads("a", hint("c", MOVE), true)).isFalse();
    assertThat(leads("c", hint("c", MOVE), true)).isTrue();
    assertThat(leads("c", hint("c", MOVE), false)).isFalse();
  }

  @Test
  void seedsThatAreNewThemselvesHoldBackOnlyAMember() {
    seeds.note("b", hint("", 0));
    seeds.note("c", hint("", 0));

    assertThat(leads("a", hint("c", MOVE), true)).isTrue();
    assertThat(leads("a", hint("c", MOVE), false)).isFalse();
  }

  @Test
  @KnownIssue("after a move, a new node with half of its seeds dead takes its cluster for a copy")
  void aNewNodeNeedsOnlyOneLiveSeed() {
    Seeds two = new Seeds("self", List.of("a", "dead"));
    LeaderHint answer = hint("c", MOVE, "a", "b", "c");

    assertThat(two.leadTo(answer, two.note("a", answer), true)).isTrue();
  }

  private boolean leads(String seed, LeaderHint answer, boolean isNew) {
    return seeds.leadTo(answer, seeds.note(seed, answer), isNew);
  }

  private static LeaderHint hint(String cluster, long moved, String... named) {
    Ancestry ancestry = new Ancestry(List.of(), 0, moved);
    return new LeaderHint(Hello.of(cluster), LeaderRef.NONE, ancestry, "", Set.of(named));
  }
}
