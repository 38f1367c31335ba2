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
  void seedsThatOnlyTheSenderHasDoNotCount() {
    LeaderHint answer = hint("c", MOVE, "a", "b", "c");

    assertThat(seeds.leadTo(answer, "a", false, () -> SeedPoll.Result.NONE)).isFalse();
    assertThat(seeds.leadTo(answer, "a", true, () -> SeedPoll.Result.NONE)).isFalse();
  }

  @Test
  void formerMembersCountOnlyForANewNodeAndWhileTheyAreSilent() {
    SeedPoll.Result side = new SeedPoll.Result(Set.of(), Set.of("b", "c"));
    LeaderHint answer = hint("c", MOVE, "a", "b", "c");

    assertThat(seeds.leadTo(answer, "a", true, () -> side)).isTrue();
    assertThat(seeds.leadTo(answer, "a", false, () -> side)).isFalse();
    seeds.note("b", hint("c", 0));
    seeds.note("c", hint("c", 0));
    assertThat(seeds.leadTo(answer, "a", true, () -> side)).isFalse();
  }

  @Test
  @KnownIssue(
      "after a move, a new node waits if half its seeds are dead and unknown to the cluster")
  void aNewNodeNeedsOnlyOneLiveSeed() {
    Seeds two = new Seeds("self", List.of("a", "dead"));
    SeedPoll.Result side = new SeedPoll.Result(Set.of("a"), Set.of("a"));

    assertThat(two.leadTo(hint("c", MOVE, "a", "b", "c"), "a", true, () -> side)).isTrue();
  }

  @Test
  @KnownIssue(
      "a member misses a move if its seeds are workers that the voters do not have as seeds")
  void aMemberFollowsTheWorkersThatAreItsSeeds() {
    Seeds workers = new Seeds("self", List.of("w1", "w2"));
    SeedPoll.Result side = new SeedPoll.Result(Set.of(), Set.of("w1", "w2"));
    LeaderHint answer = hint("c", MOVE, "a", "b", "c", "w1", "w2");
    workers.note("w1", answer);
    workers.note("w2", answer);

    assertThat(workers.leadTo(answer, "w1", false, () -> side)).isTrue();
  }

  /** The voters have the same seeds as the node that answers. */
  private boolean leads(String seed, LeaderHint answer, boolean isNew) {
    seeds.note(seed, answer);
    return seeds.leadTo(answer, seed, isNew, () -> new SeedPoll.Result(answer.seeds(), Set.of()));
  }

  private static LeaderHint hint(String cluster, long moved, String... named) {
    Ancestry ancestry = new Ancestry(List.of(), 0, moved);
    return new LeaderHint(Hello.of(cluster), LeaderRef.NONE, ancestry, "", Set.of(named));
  }
}
