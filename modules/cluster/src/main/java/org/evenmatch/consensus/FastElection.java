package org.evenmatch.consensus;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Address;
import org.evenmatch.membership.Threads;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls an election early when a group is new, or the leader's process is gone or hangs. Such an
 * election skips Raft's pre-vote, and Ratis repeats it for as long as it times out. A candidate
 * that reaches only a minority would so take that minority's votes for ever, and must be stopped.
 */
final class FastElection {
  /** A voter's place in the log, and for how long it has not heard the leader that it follows. */
  record Contact(long term, long index, long silentMillis) {
    static final Contact NONE = new Contact(-1, -1, 0);
  }

  /** Takes the id of the voter that is asked, or none just to see that its process runs. */
  static final Operation<String, Contact> CONTACT =
      new Operation<>("seat.contact", String.class, Contact.class);

  private static final Logger LOG = LoggerFactory.getLogger(FastElection.class);
  private static final Duration STAGGER = Duration.ofMillis(500);
  private static final int PROBE_MILLIS = 200;

  /** A new term this long after the last means that an election has timed out. */
  private static final Duration ROUND = Duration.ofSeconds(3);

  /** Raft's own heartbeats are 2 s apart, so a leader that is quiet for this long is called. */
  private static final long QUIET_MILLIS = 400;

  private static final Duration ANSWER = Duration.ofMillis(300);

  /** A server that has just started is still loading its code. */
  private static final Duration FIRST_ANSWER = Duration.ofSeconds(1);

  private final Rpc rpc;
  private final LeaderTimeout timeout = new LeaderTimeout();
  private volatile long answeredAt = System.nanoTime();
  private long term;
  private boolean standing;
  private long stoodAt;

  FastElection(Rpc rpc, Supplier<Optional<RaftReplica>> currentReplica) {
    this.rpc = rpc;
    rpc.serve(
        CONTACT,
        id ->
            currentReplica
                .get()
                .filter(replica -> replica.voting() && replica.name().id().equals(id))
                .map(this::contact)
                .orElse(Contact.NONE));
  }

  /** Takes this node's voting server, and whether the leader answers its heartbeats. */
  void step(RaftReplica replica, boolean led) {
    withdrawIfUnheard(replica);
    if (replica.standsFirst()) {
      standOnceMostRun(replica);
    }
    Voter leader = replica.followed().orElse(null);
    if (leader == null || (led && contact(replica).silentMillis < QUIET_MILLIS)) {
      return;
    }
    long start = System.nanoTime();
    Duration timeLimit = timeout.at(start);
    try {
      rpc.call(leader.address(), CONTACT, "", timeLimit);
      answeredAt = System.nanoTime();
      timeout.answered(Threads.since(start), answeredAt);
    } catch (Failure e) {
      if (Threads.passed(timeLimit.plus(STAGGER), start)) {
        LOG.debug("this node was paused, which says nothing about the leader");
      } else if (Threads.passed(timeLimit, start)) {
        succeedIfMostMiss(replica, leader);
      } else if (Address.parse(leader.address()).probe(PROBE_MILLIS) == Address.Reach.REFUSES) {
        succeed(replica, leader);
      }
    }
  }

  /**
   * Calls a new group's first election, in which the voters would otherwise stand together and
   * split the vote. A short first time-out is no way to do that: Ratis also allows each round of
   * that election only so long, and a candidate whose votes take longer starts rounds for ever.
   */
  private void standOnceMostRun(RaftReplica replica) {
    List<Voter> voters = replica.voters().current();
    Collection<Contact> answers = contacts(voters, FIRST_ANSWER).values();
    if (answers.stream().noneMatch(it -> it.term > 0)
        && answers.stream().filter(it -> it.term == 0).count() >= Voters.majority(voters)) {
      replica.standFirst();
    }
  }

  private Contact contact(RaftReplica replica) {
    Contact raft = replica.contact();
    long silent = Math.min(raft.silentMillis, Threads.since(answeredAt).toMillis());
    return new Contact(raft.term, raft.index, silent);
  }

  /**
   * Ratis looks at its clock only once in each time-out, so it needs up to two. Silence may be one
   * dead link, so a majority must share it, as in a pre-vote.
   */
  private void succeedIfMostMiss(RaftReplica replica, Voter leader) {
    Contact own = contact(replica);
    Voters voters = replica.voters();
    if (!timedOut(own) || !voters.stable()) {
      return;
    }
    Map<String, Contact> answers =
        contacts(voters.current().stream().filter(voter -> !voter.equals(leader)).toList(), ANSWER);
    answers.put(replica.name().id(), own);
    int turn = order(answers, own.term, voters.current().size()).indexOf(replica.name().id());
    if (turn >= 0) {
      Threads.sleep(STAGGER.multipliedBy(2L * turn));
      if (timedOut(contact(replica))) {
        stand(replica, leader);
      }
    }
  }

  /** By id, the contacts of those voters that answer. */
  private Map<String, Contact> contacts(List<Voter> voters, Duration limit) {
    Map<String, Contact> answers = new HashMap<>();
    Threads.askAll(voters, voter -> rpc.call(voter.address(), CONTACT, voter.id(), limit))
        .forEach((voter, contact) -> answers.put(voter.id(), contact));
    return answers;
  }

  /** The ids of the voters that miss the leader, longest log first, if they are a majority. */
  static List<String> order(Map<String, Contact> answers, long term, int voters) {
    List<String> missing =
        answers.entrySet().stream()
            .filter(its -> its.getValue().term == term && timedOut(its.getValue()))
            .sorted(
                Comparator.comparingLong((Map.Entry<String, Contact> its) -> -its.getValue().index)
                    .thenComparing(Map.Entry::getKey))
            .map(Map.Entry::getKey)
            .toList();
    return 2 * missing.size() > voters ? missing : List.of();
  }

  private static boolean timedOut(Contact contact) {
    return contact.silentMillis >= LeaderTimeout.SHORTEST.toMillis();
  }

  private void withdrawIfUnheard(RaftReplica replica) {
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
    if (latest != term) {
      timeout.restart(System.nanoTime());
    }
    term = latest;
  }

  private void succeed(RaftReplica replica, Voter leader) {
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
    List<Voter> others =
        voters.stream()
            .filter(voter -> !voter.id().equals(self) && reach.get(voter) == Address.Reach.ACCEPTS)
            .toList();
    if (mayWin(replica.contact(), contacts(others, ANSWER).values(), reached, voters.size())) {
      stand(replica, leader);
    }
  }

  /**
   * Whether a majority of the voters could still vote for this one. A voter that already stands, or
   * has a longer log, will not. After the loss of a zone each vote is needed, so a second candidate
   * would cost everyone a whole time-out.
   *
   * @param reached the number of running voters, this one included
   */
  static boolean mayWin(Contact own, Collection<Contact> others, long reached, int voters) {
    long against = others.stream().filter(it -> it.term > own.term || it.index > own.index).count();
    return 2 * (reached - against) > voters;
  }

  private static void stand(RaftReplica replica, Voter leader) {
    if (replica.followed().filter(leader::equals).isPresent()) {
      LOG.info("the leader {} is gone, so this node stands for election", leader.name());
      replica.succeed(leader);
    }
  }
}
