package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.consensus.ReplicaGroup.await;
import static org.evenmatch.consensus.ReplicaGroup.write;

import java.nio.file.Path;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.evenmatch.consensus.Voters.Voter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Six real replicas. The only faults are cut links: no message is made up or late. */
@Timeout(120)
final class TwoLeadersIT {
  private final FaultyLinks links = new FaultyLinks(0, Runnable::run, (_, _) -> {});

  @Test
  void voterThatCatchesUpFromASnapshotKnowsWhoVotes(@TempDir Path dir) {
    ReplicaGroup.Sizes sizes = new ReplicaGroup.Sizes(1, 512, 1 << 14, 1000, 0);
    try (var group = new ReplicaGroup(dir, ReplicaGroup.keys(dir), sizes, links::connect)) {
      List<Voter> voters = Stream.of("a", "b", "c", "d", "e", "f").map(group::newVoter).toList();
      Voters first = Voters.of(voters.subList(0, 5));
      first.current().reversed().forEach(voter -> group.start(voter, first));
      RaftReplica a = group.replica(voters.get(0));
      RaftReplica b = group.replica(voters.get(1));
      RaftReplica c = group.replica(voters.get(2));
      await(() -> !group.leaders().isEmpty());
      group.leaders().getFirst().handOver(voters.get(0));
      await(() -> a.leadingTerm().isPresent());

      // C and E are cut off, F replaces E, and B trims its log past C.
      links.open(sides("abdf"));
      group.start(voters.get(5), Voters.NONE);
      first.stepsTo(voters.get(5), "e").forEach(next -> a.changeVoters(next.current()));
      for (int i = 0; i < 20; i++) {
        write(a, "mark" + i);
      }
      await(() -> ReplicaGroup.has(b.state(), "mark19"));
      b.takeSnapshot();
      long snapshot = b.summary().index();

      // D is cut off, two entries are confirmed, and B writes the list again as the new leader.
      links.open(sides("abf"));
      write(a, "seen by c");
      write(a, "missed by c");
      a.handOver(voters.get(1));
      await(() -> b.leadingTerm().isPresent());

      // C gets the snapshot and one entry. Then it reaches only a majority of the first list.
      links.open(
          (from, to) ->
              (c.summary().index() > snapshot ? sides("abf", "cde") : sides("abcf"))
                  .test(from, to));
      await(() -> c.summary().index() > snapshot);
      await(() -> c.followed().isEmpty());
      await(() -> !c.isCandidate());

      assertThat(c.division().getInfo().isLeader()).as("a second leader").isFalse();
      assertThat(c.voters()).isEqualTo(b.voters());
    } finally {
      links.disconnectAll();
    }
  }

  private static BiPredicate<String, String> sides(String... sides) {
    return (from, to) ->
        Stream.of(sides)
            .anyMatch(side -> side.indexOf(from.charAt(0)) >= 0 && side.indexOf(to.charAt(0)) >= 0);
  }
}
