package org.evenmatch.consensus;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.KnownAncestry;
import org.evenmatch.membership.LeaderRef;
import org.evenmatch.membership.MemberView;
import org.evenmatch.membership.MembershipTracker;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.metadata.Member;
import org.evenmatch.rpc.Rpc;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains the voters, on the leader: it gives restarted ones new Raft ids, replaces dead ones,
 * and has obsolete logs deleted.
 */
final class VoterReconciler {
  private static final Logger LOG = LoggerFactory.getLogger(VoterReconciler.class);
  private static final Duration ANSWER = Duration.ofSeconds(2);

  /** Spares a quick restart the cost of a replacement. */
  private static final Duration REPLACE_AFTER = Duration.ofSeconds(4);

  /** After a node has failed to become a voter, others are preferred for so long. */
  private static final Duration SHUN = Duration.ofSeconds(30);

  private static final Duration RETRY_VOTER = Duration.ofSeconds(2);

  /** Far longer than a voter takes to learn of a change. */
  static final Duration STALE_AFTER = Duration.ofSeconds(20);

  /** A follower that lags for so long may be waiting for a file that the leader cannot send. */
  private static final Duration SCRUB_AFTER = Duration.ofSeconds(5);

  /** Between inspections, while all voters answer and no member changes. */
  private static final Duration CALM = Duration.ofSeconds(2);

  private final Rpc rpc;
  private final Hello hello;
  private final KnownAncestry ancestry;
  private final LeaderRef self;
  private final RaftReplica replica;
  private final LeaderSession session;
  private final MembershipTracker membership;
  private final LogScrubber scrubber;
  private final Map<String, Long> seenAt = new HashMap<>();
  private final Map<String, Long> failedAt = new HashMap<>();
  private final Map<Voter, Long> staleSince = new HashMap<>();
  private MemberView calmView = MemberView.EMPTY;
  private long inspectedAt;

  VoterReconciler(
      Rpc rpc,
      DataFolder folder,
      LeaderRef self,
      RaftReplica replica,
      LeaderSession session,
      MembershipTracker membership) {
    this.rpc = rpc;
    this.hello = folder.hello();
    this.ancestry = folder.ancestry();
    this.self = self;
    this.replica = replica;
    this.session = session;
    this.membership = membership;
    scrubber = new LogScrubber(replica, SCRUB_AFTER);
  }

  void step() {
    Voters voters = replica.settledVoters().orElse(null);
    if (voters == null) {
      staleSince.clear();
      return;
    }
    MemberView view = membership.view();
    List<Peer> peers = view.peers();
    if (view.sameButForSpace(calmView) && !Threads.passed(CALM, inspectedAt)) {
      return;
    }
    calmView = MemberView.EMPTY;
    inspectedAt = System.nanoTime();
    Map<String, RaftNodeReport> reports = inspect(voters, peers);
    if (scrubber.step(followers(voters, reports))) {
      return;
    }
    tidy(voters, reports.values());
    Set<String> unfit = unfit(voters, peers, reports);
    List<String> names = voters.all().map(Voter::name).toList();
    int wanted = 2 * session.read(state -> state.members().tolerate()) + 1;
    String leader = new Voter(replica.name().id(), self.address()).name();
    VoterSelector choice = new VoterSelector(names, peers);
    if (names.size() > wanted) {
      List<Voter> fit = new ArrayList<>(followers(voters, reports));
      fit.removeIf(voter -> unfit.contains(voter.name()));
      if (unfit.contains(leader) && !fit.isEmpty()) {
        LeadershipTransfer.anyOf(fit).ifPresent(replica::handOver);
        return;
      }
      List<String> active = followers(voters, reports).stream().map(Voter::name).toList();
      String surplus = choice.surplus(unfit, active, leader);
      replica.changeVoters(voters.without(surplus).current());
      LOG.info("{} no longer votes, which ends an interrupted replacement", surplus);
      return;
    }
    Set<String> resting = failedWithin(RETRY_VOTER);
    Optional<VoterSelector.Change> change = choice.next(wanted, unfit, resting, leader);

    List<Voter> renewed = new ArrayList<>();
    for (Voter voter : voters.current()) {
      RaftNodeReport report = reports.get(voter.name());
      if (report != null
          && !report.runs(self.generation(), voter.id())
          && !resting.contains(voter.name())
          && change.filter(planned -> voter.name().equals(planned.drop())).isEmpty()) {
        renewed.add(Voter.fresh(voter.name(), report.address()));
      }
    }
    Optional<Voter> stale = stale(voters, reports);
    if (!renewed.isEmpty()) {
      install(voters, renewed, null);
    } else if (change.isPresent()) {
      replace(voters, change.get(), leader, followers(voters, reports));
    } else if (stale.isPresent()) {
      LOG.warn("{} stays out of date on who votes, so it gets a new Raft id", stale.get().name());
      install(voters, List.of(Voter.fresh(stale.get().name(), stale.get().address())), null);
    } else if (reports.keySet().containsAll(names)) {
      calmView = view;
    }
  }

  private void replace(
      Voters voters, VoterSelector.Change change, String leader, List<Voter> successors) {
    // A Ratis leader that removes itself stalls, so it leaves that to a successor.
    boolean leaves = leader.equals(change.drop());
    if (leaves && !successors.isEmpty()) {
      LeadershipTransfer.anyOf(successors).ifPresent(replica::handOver);
    } else {
      Member added = change.add().member();
      install(
          voters,
          List.of(Voter.fresh(added.name(), added.address())),
          leaves ? null : change.drop());
    }
  }

  /**
   * A voter that answers under its Raft id but never agrees on who votes. Giving it a new id takes
   * its vote away for a moment, so all others must be within Raft's reach, and a majority without
   * it.
   */
  private Optional<Voter> stale(Voters voters, Map<String, RaftNodeReport> reports) {
    List<Voter> answering = followers(voters, reports);
    boolean canSpare = answering.size() >= 2 && answering.size() == voters.current().size() - 1;
    List<Voter> unheard = unheard(answering);
    List<Voter> behind =
        answering.stream()
            .filter(
                voter -> canSpare && !Objects.requireNonNull(reports.get(voter.name())).upToDate())
            .filter(voter -> unheard.stream().allMatch(voter::equals))
            .toList();
    staleSince.keySet().retainAll(behind);
    behind.forEach(voter -> staleSince.putIfAbsent(voter, System.nanoTime()));
    return staleSince.entrySet().stream()
        .filter(since -> Threads.passed(STALE_AFTER, since.getValue()))
        .map(Map.Entry::getKey)
        .findAny();
  }

  /** Reports by name, from the voters and from other nodes that still have a log. */
  private Map<String, RaftNodeReport> inspect(Voters voters, List<Peer> peers) {
    Map<String, String> addresses = new HashMap<>();
    voters.all().forEach(voter -> addresses.put(voter.name(), voter.address()));
    for (Peer peer : peers) {
      Member member = peer.member();
      if (membership.holdsLog(member.id()) || (peer.up() && addresses.containsKey(member.name()))) {
        addresses.put(member.name(), member.address());
      }
    }
    Map<String, RaftNodeReport> reports = new HashMap<>();
    Threads.askAll(
            addresses.values(), address -> rpc.call(address, RaftNodeManager.STATUS, hello, ANSWER))
        .values()
        .forEach(report -> reports.put(report.name(), report));
    return reports;
  }

  /** The other voters that answer under their Raft ids. */
  private List<Voter> followers(Voters voters, Map<String, RaftNodeReport> reports) {
    return voters
        .all()
        .filter(voter -> !voter.id().equals(replica.name().id()))
        .filter(
            voter -> {
              RaftNodeReport report = reports.get(voter.name());
              return report != null
                  && report.voting()
                  && report.runs(self.generation(), voter.id());
            })
        .toList();
  }

  private Set<String> unfit(Voters voters, List<Peer> peers, Map<String, RaftNodeReport> reports) {
    Set<String> unfit = new HashSet<>(failedWithin(SHUN));
    List<Voter> unheard = unheard(followers(voters, reports));
    for (Voter voter : voters.current()) {
      Optional<Peer> peer =
          peers.stream().filter(other -> other.member().name().equals(voter.name())).findAny();
      if (peer.filter(node -> node.up() || reports.containsKey(voter.name())).isPresent()
          && peer.map(Peer::diskFault).isEmpty()
          && !unheard.contains(voter)) {
        seenAt.remove(voter.id());
      }
      long seen = seenAt.computeIfAbsent(voter.id(), _ -> System.nanoTime());
      if (Threads.passed(REPLACE_AFTER, seen) || peer.filter(Peer::draining).isPresent()) {
        unfit.add(voter.name());
      }
    }
    return unfit;
  }

  /** A voter whose node is well is still of no use if Raft cannot reach it. */
  private List<Voter> unheard(List<Voter> answering) {
    List<Voter> heard = new Followers(replica).heard();
    return answering.stream().filter(voter -> !heard.contains(voter)).toList();
  }

  private Set<String> failedWithin(Duration time) {
    return failedAt.entrySet().stream()
        .filter(failed -> !Threads.passed(time, failed.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Each new voter takes the place of the same node's old one, or else of {@code drop}. */
  private void install(Voters voters, List<Voter> newVoters, @Nullable String drop) {
    staleSince.clear();
    session.confirm();
    Ancestry committed = committed();
    scrubber.takeSnapshot();
    newVoters.forEach(voter -> failedAt.put(voter.name(), System.nanoTime()));
    Set<Voter> started =
        Threads.askAll(
                newVoters,
                voter ->
                    rpc.call(
                        voter.address(),
                        RaftNodeManager.RECRUIT,
                        new RaftNodeManager.Recruit(hello, committed, self, voter.id()),
                        RaftNodeManager.TIMEOUT))
            .keySet();
    if (started.isEmpty()) {
      throw Failure.notNow("could not start a voter at " + newVoters.getFirst().address());
    }
    Voters latest = voters;
    for (Voter voter : started) {
      for (Voters next : latest.stepsTo(voter, drop == null ? voter.name() : drop)) {
        replica.changeVoters(next.current());
        latest = next;
      }
      failedAt.remove(voter.name());
      LOG.info("{} became a voter{}", voter.name(), drop == null ? "" : " in place of " + drop);
    }
  }

  /**
   * Notes how far the log is committed. Nodes pass that on, and so refuse a generation that former
   * voters start from their old logs.
   */
  private Ancestry committed() {
    long index = replica.division().getRaftLog().getLastCommittedIndex();
    Ancestry committed =
        session
            .read(state -> state.members().ancestry())
            .reaching(new Ancestry.Position(self.generation(), index));
    ancestry.follow(committed);
    return committed;
  }

  private void tidy(Voters voters, Collection<RaftNodeReport> reports) {
    Map<String, List<LogName>> obsolete = new HashMap<>();
    for (RaftNodeReport report : reports) {
      List<LogName> logs =
          report.logs().stream()
              .map(LogSummary::name)
              .filter(log -> log.generation() <= self.generation())
              .filter(
                  log ->
                      !voters.has(log.id())
                          || (log.generation() < self.generation()
                              && report.runs(self.generation(), log.id())))
              .toList();
      if (!logs.isEmpty()) {
        obsolete.put(report.address(), logs);
      }
    }
    if (!obsolete.isEmpty()) {
      // The logs were seen before this entry, so no later leader can have made them.
      session.confirm();
      Ancestry committed = committed();
      Threads.askAll(
          obsolete.entrySet(),
          node ->
              rpc.call(
                  node.getKey(),
                  RaftNodeManager.DISCARD,
                  new RaftNodeManager.Discard(hello, committed, node.getValue()),
                  ANSWER));
    }
  }
}
