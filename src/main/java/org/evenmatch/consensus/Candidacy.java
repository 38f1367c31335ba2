package org.evenmatch.consensus;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.evenmatch.cluster.Address;
import org.evenmatch.cluster.Threads;
import org.evenmatch.consensus.Voters.Voter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls an election early when the leader's process is gone. Such an election skips Raft's
 * pre-vote, and Ratis repeats it for as long as it times out. A candidate that reaches only a
 * minority would so take that minority's votes for ever, and must be stopped.
 */
final class Candidacy {
  private static final Logger LOG = LoggerFactory.getLogger(Candidacy.class);
  private static final Duration STAGGER = Duration.ofMillis(500);
  private static final int PROBE_MILLIS = 200;

  /** A new term this long after the last means that an election has timed out. */
  private static final Duration ROUND = Duration.ofSeconds(3);

  private long term;
  private boolean standing;
  private long stoodAt;

  /** Takes this node's voting server, and whether the leader answers its heartbeats. */
  void step(Replica replica, boolean led) {
    withdrawIfUnheard(replica);
    if (!led) {
      replica
          .followed()
          .filter(leader -> Address.parse(leader.address()).refuses())
          .ifPresent(leader -> succeed(replica, leader));
    }
  }

  private void withdrawIfUnheard(Replica replica) {
    long latest = replica.term();
    if (!replica.isCandidate()) {
      standing = false;
    } else if (latest != term) {
      if (standing && Threads.passed(ROUND, stoodAt)) {
        LOG.info("too few voters answer, so this node withdraws from the election");
        replica.withdraw(latest);
      }
      standing = true;
      stoodAt = System.nanoTime();
    }
    term = latest;
  }

  private static void succeed(Replica replica, Voter leader) {
    long start = System.nanoTime();
    List<Voter> voters = replica.voters().all().distinct().toList();
    Map<Voter, Address.Reach> reach =
        Threads.askAll(voters, voter -> Address.parse(voter.address()).probe(PROBE_MILLIS));
    String self = replica.name().id();
    long reached =
        voters.stream()
            .filter(voter -> reach.get(voter) == Address.Reach.ACCEPTS || voter.id().equals(self))
            .count();
    if (2 * reached <= voters.size()) {
      Threads.sleep(STAGGER);
      return;
    }
    // Voters stand one after another, so that they do not split the vote. A silent one keeps its
    // turn, since others may hear it, and all must count alike.
    long ahead =
        voters.stream()
            .filter(voter -> voter.id().compareTo(self) < 0)
            .filter(voter -> reach.get(voter) != Address.Reach.REFUSES)
            .count();
    Threads.sleep(STAGGER.multipliedBy(ahead).minus(Threads.since(start)));
    if (replica.followed().filter(leader::equals).isPresent()) {
      LOG.info("the leader {} is gone, so this node stands for election", leader.name());
      replica.succeed(leader);
    }
  }
}
