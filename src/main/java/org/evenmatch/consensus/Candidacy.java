package org.evenmatch.consensus;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.evenmatch.cluster.Address;
import org.evenmatch.cluster.Threads;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.evenmatch.consensus.Voters.Voter;

/**
 * Calls an election early when the leader's process is gone. Such an election skips Raft's pre-vote,
 * and Ratis repeats it for as long as it times out. A candidate that reaches only a minority would
 * so take that minority's votes for ever, and must be stopped.
 */
final class Candidacy {
  private static final Logger LOG = LoggerFactory.getLogger(Candidacy.class);
  private static final Duration STAGGER = Duration.ofMillis(300);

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
    List<Voter> voters = replica.voters().all().distinct().toList();
    Map<Voter, Address.Reach> reach =
        Threads.askAll(voters, voter -> Address.parse(voter.address()).probe());
    List<String> alive =
        voters.stream()
            .filter(v -> reach.get(v) == Address.Reach.ACCEPTS || v.id().equals(replica.name().id()))
            .map(Voter::id)
            .sorted()
            .toList();
    if (2 * alive.size() <= voters.size()) {
      Threads.sleep(STAGGER);
      return;
    }
    // The voters that are alive stand one after another, so that they do not split the vote.
    Threads.sleep(STAGGER.multipliedBy(alive.indexOf(replica.name().id())));
    if (replica.followed().filter(leader::equals).isPresent()) {
      LOG.info("the leader {} is gone, so this node stands for election", leader.name());
      replica.succeed(leader);
    }
  }
}
