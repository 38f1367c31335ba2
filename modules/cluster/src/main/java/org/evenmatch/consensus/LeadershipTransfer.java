package org.evenmatch.consensus;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Address;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.HeartbeatRequest;
import org.evenmatch.membership.MembershipTracker.Contact;
import org.evenmatch.membership.Threads;
import org.evenmatch.rpc.Operation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the leader gives way. Raft is content while a majority answers on its own port,
 * however slowly. Jobs need more: prompt calls both ways between the leader and the members.
 */
final class LeadershipTransfer {
  /**
   * Addresses to probe.
   *
   * @param withEcho whether full packets must pass too, which a bare connection does not show
   */
  record Sample(List<String> addresses, int limitMillis, boolean withEcho) {
    private static final Duration ECHO_LIMIT = Duration.ofSeconds(3);

    /** How many of them this node reaches in time. */
    int reached(BiPredicate<String, Duration> echo) {
      Map<String, Boolean> answers =
          Threads.askAll(
              addresses,
              address ->
                  Address.parse(address).probe(limitMillis) == Address.Reach.ACCEPTS
                      && (!withEcho || echo.test(address, ECHO_LIMIT)));
      return Collections.frequency(answers.values(), true);
    }
  }

  static final Operation<Sample, Integer> REACH =
      new Operation<>("leader.reach", Sample.class, Integer.class);

  private static final Logger LOG = LoggerFactory.getLogger(LeadershipTransfer.class);
  private static final int PERIODS_OF_DOUBT = 2;
  private static final int SAMPLE = 16;

  /** Between comparisons, which a cluster that has lost half of its machines makes for ever. */
  private static final Duration REST = Duration.ofSeconds(10);

  private final String self;
  private final BiFunction<String, Sample, Integer> reach;

  /** How often each voter was chosen in vain in this term. One with a full disk cannot stand. */
  private final Map<Voter, Integer> offers = new HashMap<>();

  private long fitAt;
  private long comparedAt;

  /** Takes the leader's address, and a way to call {@link #REACH}. */
  LeadershipTransfer(String self, BiFunction<String, Sample, Integer> reach, long now) {
    this.self = self;
    this.reach = reach;
    fitAt = now;
    comparedAt = now - REST.toNanos();
  }

  /**
   * The voter to hand the lead to now, if any.
   *
   * @param following the other voters that Raft hears
   */
  Optional<Voter> successor(Map<Peer, Contact> contacts, List<Voter> following, long now) {
    Map<Peer, Contact> voters = new HashMap<>();
    contacts.entrySet().stream()
        .filter(its -> its.getKey().voter())
        .forEach(its -> voters.put(its.getKey(), its.getValue()));
    boolean reachesMost = most(voters, Contact.PROMPT) && most(contacts, Contact.PROMPT);
    if (voters.isEmpty() || (reachesMost && !countsSeveralAsDown(contacts))) {
      fitAt = now;
    }
    if (now - fitAt < HeartbeatRequest.period(contacts.size()).toNanos() * PERIODS_OF_DOUBT) {
      return Optional.empty();
    }
    fitAt = now;
    List<String> lost =
        voters.keySet().stream()
            .filter(voter -> contacts.get(voter) == Contact.LOST)
            .map(voter -> voter.member().name())
            .toList();
    if (!most(voters, Contact.SLOW)) {
      // They cannot be asked, but they run, and are too many for the fault to be theirs.
      List<Voter> successors =
          following.stream().filter(voter -> lost.contains(voter.name())).toList();
      LOG.warn("this node leads, but cannot exchange calls with the voters {}", lost);
      return anyOf(successors);
    }
    if (now - comparedAt < REST.toNanos()) {
      return Optional.empty();
    }
    comparedAt = now;
    return betterPlaced(
        following.stream().filter(voter -> !lost.contains(voter.name())).toList(),
        contacts.keySet(),
        reachesMost);
  }

  /**
   * The leader never counts itself as down. If the dead links are its own, one fault has then cost
   * several nodes, and the cluster may not survive a second.
   */
  private static boolean countsSeveralAsDown(Map<Peer, Contact> contacts) {
    return contacts.entrySet().stream()
            .filter(
                its ->
                    its.getValue() != Contact.PROMPT
                        && !its.getKey().up()
                        && its.getKey().member().stores())
            .count()
        > 1;
  }

  /**
   * The others may really be dead or far away, and then a change of leader would gain nothing.
   *
   * @param lacksFew whether the leader reaches most members, so that single links decide
   */
  private Optional<Voter> betterPlaced(
      List<Voter> successors, Set<Peer> members, boolean lacksFew) {
    List<String> addresses =
        members.stream()
            .sorted(
                Comparator.comparing((Peer peer) -> !peer.voter())
                    .thenComparing(peer -> peer.member().id()))
            .limit(SAMPLE)
            .map(peer -> peer.member().address())
            .toList();
    Sample sample = new Sample(addresses, HeartbeatRequest.promptMillis(members.size()), lacksFew);
    int margin = lacksFew ? 1 : addresses.size() / 4;
    Map<String, Integer> reached =
        Threads.askAll(
            Stream.concat(Stream.of(self), successors.stream().map(Voter::address)).toList(),
            address -> reach.apply(address, sample));
    int own = reached.getOrDefault(self, addresses.size());
    Optional<Voter> best =
        successors.stream()
            .filter(successor -> reached.getOrDefault(successor.address(), 0) > own + margin)
            .min(
                Comparator.comparing((Voter successor) -> offers.getOrDefault(successor, 0))
                    .thenComparingInt(successor -> -reached.getOrDefault(successor.address(), 0)));
    best.ifPresent(successor -> offers.merge(successor, 1, Integer::sum));
    return best;
  }

  static Optional<Voter> anyOf(List<Voter> voters) {
    return voters.isEmpty()
        ? Optional.empty()
        : Optional.of(voters.get(ThreadLocalRandom.current().nextInt(voters.size())));
  }

  private boolean most(Map<Peer, Contact> contacts, Contact worst) {
    long count =
        contacts.entrySet().stream()
            .filter(
                its ->
                    its.getValue().compareTo(worst) <= 0
                        || its.getKey().member().address().equals(self))
            .count();
    return 2 * count > contacts.size();
  }
}
