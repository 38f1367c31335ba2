package org.evenmatch.consensus;

import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.SeedPoll;
import org.evenmatch.membership.Threads;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;

/**
 * Answers a {@link SeedPoll} from the voters' seeds. No single node's count, as a member of a copy
 * may have been given those of its original.
 */
final class SeedPollService {
  record VoterSeeds(List<String> addresses) {}

  private static final Operation<SeedPoll, VoterSeeds> ASK_VOTER =
      new Operation<>("seat.seeds", SeedPoll.class, VoterSeeds.class);

  private static final Duration ANSWER = Duration.ofSeconds(3);

  private final Rpc rpc;
  private final List<String> seeds;
  private final Supplier<Optional<RaftReplica>> currentReplica;

  /** A voter counts as one of its own seeds, as its list may name only the others. */
  SeedPollService(
      Rpc rpc, String self, List<String> seeds, Supplier<Optional<RaftReplica>> currentReplica) {
    this.rpc = rpc;
    this.seeds = Stream.concat(seeds.stream(), Stream.of(self)).toList();
    this.currentReplica = currentReplica;
  }

  /** The supplier of the members fails unless this node leads. */
  void serve(Supplier<List<Peer>> members) {
    rpc.serve(
        ASK_VOTER,
        poll -> {
          replica(poll);
          return new VoterSeeds(seeds);
        });
    rpc.serve(SeedPoll.OPERATION, poll -> answer(poll, members.get()));
  }

  private SeedPoll.Result answer(SeedPoll poll, List<Peer> members) {
    RaftReplica replica = replica(poll);
    List<VoterSeeds> votes = new ArrayList<>(List.of(new VoterSeeds(seeds)));
    votes.addAll(
        Threads.askAll(
                new Followers(replica).heard(),
                voter -> rpc.call(voter.address(), ASK_VOTER, poll, ANSWER))
            .values());
    int majority = Voters.majority(replica.voters().current());
    if (votes.size() < majority) {
      throw Failure.notNow("too few voters answer");
    }
    Set<String> joined =
        members.stream()
            .filter(peer -> !peer.boot().isEmpty())
            .map(peer -> peer.member().address())
            .filter(poll.seeds()::contains)
            .collect(toSet());
    return new SeedPoll.Result(
        poll.seeds().stream().filter(seed -> having(votes, seed) >= majority).collect(toSet()),
        joined);
  }

  private static long having(List<VoterSeeds> votes, String seed) {
    return votes.stream().filter(vote -> vote.addresses().contains(seed)).count();
  }

  /** An address of a copy's voter may be that of its original's. */
  private RaftReplica replica(SeedPoll poll) {
    return currentReplica
        .get()
        .filter(replica -> replica.name().generation() == poll.generation())
        .orElseThrow(() -> Failure.notNow("this node is no voter of that generation"));
  }
}
