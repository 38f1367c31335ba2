package org.evenmatch.consensus;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FrameParts;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.rpc.Rpc;

/** The two phases of one round of Paxos, whose ballot is the generation that it starts. */
record GenerationStarter(Rpc rpc, long generation) {
  private static final long CLOCK_SLACK_MILLIS = 60_000;

  /** A ballot above the nodes' promises. */
  static long nextBallot(Collection<RaftNodeReport> nodes) {
    long promised = nodes.stream().mapToLong(RaftNodeReport::promised).max().orElse(0);
    return ballotAfter(promised, System.currentTimeMillis(), ThreadLocalRandom.current());
  }

  /**
   * Two starts from one promise, as from folders that were put back, must not share a number. A
   * clock that has passed the promise parts them. Chance must, after a forced start or a fast
   * clock.
   */
  static long ballotAfter(long promised, long millis, RandomGenerator random) {
    long spread = promised - millis > CLOCK_SLACK_MILLIS ? Ancestry.FORCED_STEP : 1000;
    return Math.max(promised + random.nextLong(1, spread), millis);
  }

  /** Has the nodes stop and promise, and returns the final reports of those that did. */
  Collection<RaftNodeReport> seal(Hello hello, List<RaftNodeReport> nodes) {
    RaftNodeManager.Seal seal = new RaftNodeManager.Seal(hello, generation);
    return Threads.askAll(
            nodes,
            node -> rpc.call(node.address(), RaftNodeManager.SEAL, seal, RaftNodeManager.TIMEOUT))
        .values();
  }

  /** Starts the sealed ones among the voters on a first snapshot. It fails without a majority. */
  void start(
      Hello hello, Voters voters, Collection<RaftNodeReport> sealed, Supplier<FrameParts> state) {
    ByteBuffer snapshot = ByteBuffer.wrap(RaftSnapshot.file(voters, state));
    List<Voter> present =
        voters.all().filter(voter -> sealed.stream().anyMatch(node -> node.is(voter))).toList();
    Map<Voter, RaftNodeReport> started =
        Threads.askAll(
            present,
            voter ->
                rpc.upload(
                    voter.address(),
                    RaftNodeManager.BOOTSTRAP,
                    new RaftNodeManager.Bootstrap(
                        hello, new LogName(generation, voter.id()), voters),
                    snapshot,
                    RaftNodeManager.TIMEOUT));
    if (started.size() < Voters.majority(voters.current())) {
      throw Failure.notNow(
          "only %d of %d voters started; their logs say why"
              .formatted(started.size(), voters.current().size()));
    }
  }
}
