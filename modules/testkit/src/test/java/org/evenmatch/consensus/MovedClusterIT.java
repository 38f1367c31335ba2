package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.membership.LeaderRef;
import org.evenmatch.membership.Retry;
import org.evenmatch.membership.SeedPoll;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Mark;
import org.evenmatch.node.AdminClient;
import org.evenmatch.rpc.Rpc;
import org.junit.jupiter.api.Test;

/** Nodes on new addresses, and which seeds take a node to them or to a copy. */
final class MovedClusterIT extends LiveClusterFixture {
  @Test
  void leaderOfACopyDoesNotCarryItIntoItsOriginal() throws IOException {
    create(1);
    start(3);
    Threads.get(node(3).joined());
    List<String> original = seeds;
    stopAll();
    for (int node = 0; node < 3; node++) {
      copy(data(node), data(COPY + node));
    }
    seeds = List.of(address(COPY), address(COPY + 1), address(COPY + 2));
    start(COPY, COPY + 1, COPY + 2);
    await("three voters", () -> voters(COPY) == 3);
    metadata(COPY).submit(Mark.of("drill"));
    stop(COPY);
    seeds = List.of(original.get(0), original.get(1), address(3));
    start(COPY);
    await("the lead to move", () -> takesTheLead(COPY, COPY + 1, COPY + 2));

    start(3);
    await("the copy's call", () -> trouble(3, "copy") || node(3).joined().isDone());

    assertThat(node(3).trouble()).contains("copy");
  }

  /** Asks whichever of the nodes leads to hand over, and tells whether the voter now leads. */
  private boolean takesTheLead(int voter, int... others) {
    for (int node : others) {
      RaftReplica replica = node(node).replica().orElse(null);
      if (replica != null) {
        List<Voters.Voter> successor =
            new Followers(replica)
                .caughtUp().stream().filter(it -> it.address().equals(address(voter))).toList();
        // A refusal is tried again.
        Threads.askAll(
            successor,
            it -> {
              replica.handOver(it);
              return true;
            });
      }
    }
    return leads(voter);
  }

  @Test
  void voterUnderANewNameIsNoWitnessOfTheOtherMembers() throws IOException {
    namedByAddress = true;
    create(1);
    start(3, 4);
    Threads.get(node(3).joined());
    Threads.get(node(4).joined());
    metadata(3).submit(Mark.of("before"));
    stopAll();
    Files.move(data(2), data(COPY));

    start(0, 1, COPY);
    await(
        "their decision",
        () -> IntStream.of(0, 1, COPY).anyMatch(n -> leads(n) || trouble(n, "may have gone on")));

    assertThat(IntStream.of(0, 1, COPY).filter(n -> trouble(n, "2 silent members"))).isNotEmpty();
    start(3);
    assertThat(has(3, "before")).isTrue();
  }

  private boolean trouble(int node, String words) {
    return node(node).trouble().contains(words);
  }

  @Test
  void memberFollowsOnceTheSeedsOfAMoveAreCorrected() throws IOException {
    moveTheVoter();
    start(COPY);
    assertThat(has(COPY, "before")).isTrue();
    stop(COPY);

    seeds = List.of(address(COPY), address(1));
    start(COPY, 1);

    assertThat(has(1, "before")).isTrue();
  }

  @Test
  void newNodeJoinsThoughAMemberAmongItsTwoSeedsHasDied() throws IOException {
    moveTheVoter();
    seeds = List.of(address(COPY));
    start(COPY, 1);
    assertThat(has(1, "before")).isTrue();
    await("both nodes", () -> node(COPY).peers().stream().filter(it -> it.up()).count() == 2);
    stop(1);

    seeds = List.of(address(COPY), address(1));
    start(2);
    await("its decision", () -> trouble(2, "copy") || node(2).joined().isDone());

    assertThat(node(2).trouble()).doesNotContain("copy");
    assertThat(has(2, "before")).isTrue();
  }

  @Test
  void commandsTakeNoCopyOnALearnedAddressForItsOriginal() throws IOException {
    create(1);
    String cluster = admin(0).report().cluster();
    AdminClient throughLearned = admin(3).withFallback(cluster, "0", seeds);
    assertThat(throughLearned.awaitLeader().cluster()).isEqualTo(cluster);
    assertThat(throughLearned.recover(true).needed()).isFalse();
    stopAll();
    for (int node = 0; node < 3; node++) {
      copy(data(node), data(COPY + node));
    }
    seeds = List.of(address(COPY), address(COPY + 1), address(COPY + 2));
    AdminClient original = admin(0).withFallback(cluster, "0", seeds);

    assertThatThrownBy(() -> original.recover(true)).hasMessageContaining("no node answers");
    start(COPY);
    assertThatThrownBy(() -> original.recover(true))
        .hasMessageContainingAll(address(COPY), "list one of them in the connection file");
    start(COPY + 1, COPY + 2);
    admin(COPY).await(TIMEOUT, report -> report.shortfall(3));
    assertThat(original.report().answers()).isEmpty();
    assertThat(original.report().trouble()).contains(seeds);
  }

  @Test
  @KnownIssue("a learned node without a leader since its start looks like a restored copy")
  void commandsReachARestartedLearnedNodeOfTheOriginal() {
    create(1);
    String cluster = admin(0).report().cluster();
    stopAll();
    start(1);

    assertThat(admin(0).withFallback(cluster, "0", seeds).report().answers()).isNotEmpty();
  }

  @Test
  void recoveryNamesTheMoveThatItMakes() throws IOException {
    create(1);
    stopAll();
    Files.move(data(0), data(COPY));
    seeds = List.of(address(COPY), address(COPY + 1), address(COPY + 2));
    start(COPY, COPY + 1, COPY + 2);

    long moved = admin(COPY).recover(false).moved();

    assertThat(admin(COPY).awaitLeader().leader().orElseThrow().moved())
        .isPositive()
        .isEqualTo(moved);
  }

  @Test
  void votersThatListOnlyEachOtherVouchForThemselves() {
    create(1);
    stopAll();
    List<String> all = seeds;
    for (int node = 0; node < 3; node++) {
      seeds = List.of(address((node + 1) % 3), address((node + 2) % 3));
      start(node);
    }
    admin(0).await(TIMEOUT, report -> report.shortfall(3));
    stop(2);

    assertThat(poll(all).shared()).containsExactlyInAnyOrderElementsOf(all);
  }

  @Test
  void twoOfFiveVotersDoNotSpeakForMost() {
    create(2);
    stopAll();
    List<String> common = seeds;
    start(2, 3, 4);
    seeds = List.of(address(0), address(COPY));
    start(0, 1);
    admin(0).await(TIMEOUT, report -> report.shortfall(5));
    stop(3, 4);

    assertThat(poll(seeds).shared()).containsExactly(common.getFirst());
  }

  private SeedPoll.Result poll(List<String> asked) {
    return Retry.call(
        TIMEOUT,
        () -> {
          LeaderRef leader = admin(0, 1, 2).awaitLeader().leader().orElseThrow().leader();
          SeedPoll poll = new SeedPoll(leader.generation(), Set.copyOf(asked));
          Rpc rpc = Objects.requireNonNull(running.get(0)).rpc();
          return rpc.call(leader.address(), SeedPoll.OPERATION, poll, TIMEOUT);
        });
  }

  private void moveTheVoter() throws IOException {
    create(0);
    start(1);
    Threads.get(node(1).joined());
    metadata(1).submit(Mark.of("before"));
    stopAll();
    Files.move(data(0), data(COPY));
  }
}
