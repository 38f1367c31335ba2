package org.evenmatch.durability;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.GatewaySelector;
import org.evenmatch.membership.Grid;
import org.evenmatch.membership.HeartbeatRequest;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.member.ForgetComputeNodes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's duty of expiring dead storage nodes and forgetting dead compute nodes. Only silence
 * within one term counts, and expiry takes a log entry. So neither a stopped cluster nor a minority
 * of its voters expires anyone.
 */
public final class MemberExpiry {
  public static final Duration GAP = Duration.ofSeconds(1);

  /**
   * Any change of members gives most nodes of a grid new neighbours, which a job should not pay. So
   * the dead wait until one has been silent for this long, and then all go together.
   */
  static final Duration IN_A_BUSY_GRID = Duration.ofMinutes(10);

  /** A removed compute node must have heard of its removal by then, or it joins again. */
  static final Duration DISMISSED_FOR = Duration.ofMinutes(1);

  private static final Logger LOG = LoggerFactory.getLogger(MemberExpiry.class);
  private static final int MISSED_HEARTBEATS = 10;

  private final Leadership leadership;
  private final Supplier<List<Peer>> view;
  private final BiPredicate<String, Duration> silentFor;
  private final Consumer<String> announce;
  private final Map<String, Long> dismissedAt = new HashMap<>();
  private int turn;

  /**
   * The duty for one term.
   *
   * @param silentFor whether a node has sent no heartbeat for so long. A node that is down for its
   *     links or its disk still sends them, and would expire and join in turns.
   * @param announce tells the node at an address who leads
   */
  public MemberExpiry(
      Leadership leadership,
      Supplier<List<Peer>> view,
      BiPredicate<String, Duration> silentFor,
      Consumer<String> announce) {
    this.leadership = leadership;
    this.view = view;
    this.silentFor = silentFor;
    this.announce = announce;
  }

  /** Drops all members that are due. {@code now} is in nanoseconds. */
  public void step(long now) {
    callExpired();
    forget(dismissedLongAgo(now));

    List<Peer> peers = view.get();
    Duration patience = HeartbeatRequest.period(peers.size()).multipliedBy(MISSED_HEARTBEATS);
    Predicate<String> silent = id -> silentFor.test(id, patience);
    ExpireMembers command = leadership.read(state -> ExpireMembers.of(state, peers, silent));
    List<String> storage = command.dead().isEmpty() ? List.of() : leadership.read(command::due);
    List<String> compute =
        peers.stream()
            .filter(peer -> !peer.member().stores() && !peer.up())
            .map(peer -> peer.member().id())
            .filter(silent)
            .toList();
    if (isBusyGrid(peers)
        && Stream.concat(storage.stream(), compute.stream())
            .noneMatch(id -> silentFor.test(id, IN_A_BUSY_GRID))) {
      return;
    }
    forget(compute);
    if (!storage.isEmpty()) {
      expire(command, peers);
    }
  }

  /** After a mass loss the few that are left need no grid, and gain from shorter heartbeats. */
  private boolean isBusyGrid(List<Peer> peers) {
    return !Grid.isOneRow(GatewaySelector.clusterSize(peers))
        && leadership.read(state -> !state.runs().unfinished().isEmpty());
  }

  private void expire(ExpireMembers command, List<Peer> peers) {
    List<String> expired = Threads.get(leadership.propose(command)).ids();
    peers.stream()
        .map(Peer::member)
        .filter(member -> expired.contains(member.id()))
        .forEach(member -> LOG.info("node {} has expired, as no file needs it", member.name()));
  }

  private void forget(List<String> computeNodes) {
    if (!computeNodes.isEmpty()) {
      Threads.get(leadership.propose(new ForgetComputeNodes(computeNodes)));
    }
  }

  private List<String> dismissedLongAgo(long now) {
    List<String> dismissed = new ArrayList<>(leadership.read(state -> state.members().dismissed()));
    dismissedAt.keySet().retainAll(Set.copyOf(dismissed));
    dismissed.removeIf(
        id -> now - dismissedAt.computeIfAbsent(id, _ -> now) < DISMISSED_FOR.toNanos());
    return dismissed;
  }

  /**
   * Calls one in turn, so that a node that returns finds the cluster even if its seeds are gone.
   */
  private void callExpired() {
    List<Member> expired = leadership.read(state -> state.members().expired());
    if (!expired.isEmpty()) {
      announce.accept(expired.get(Math.floorMod(turn++, expired.size())).address());
    }
  }
}
