package org.evenmatch.durability;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.Grid;
import org.evenmatch.membership.HeartbeatRequest;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.MembershipTracker;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's duty of expiring dead members. Only silence within one term counts, and expiry takes
 * a log entry. So neither a stopped cluster nor a minority of its voters expires anyone.
 */
public final class MemberExpiry {
  public static final Duration GAP = Duration.ofSeconds(1);

  private static final Logger LOG = LoggerFactory.getLogger(MemberExpiry.class);
  private static final int MISSED_HEARTBEATS = 10;

  /**
   * Any change of members gives most nodes of a grid new neighbours, which a job should not pay.
   */
  private static final Duration IN_A_BUSY_GRID = Duration.ofMinutes(10);

  private final Leadership leadership;
  private final MembershipTracker membership;
  private final Consumer<String> announce;
  private int turn;

  /** The duty for one term. {@code announce} tells the node at an address who leads. */
  public MemberExpiry(
      Leadership leadership, MembershipTracker membership, Consumer<String> announce) {
    this.leadership = leadership;
    this.membership = membership;
    this.announce = announce;
  }

  /** Expires all members that are due in one entry. */
  public void step() {
    callExpired();
    List<Peer> peers = membership.view().peers();
    ExpireMembers command =
        leadership.read(
            state -> {
              Duration patience = patience(state, peers.size());
              return ExpireMembers.of(state, peers, id -> membership.isSilentFor(id, patience));
            });
    if (command.dead().isEmpty() || leadership.read(command::due).isEmpty()) {
      return;
    }
    List<String> expired = Threads.get(leadership.propose(command)).ids();
    peers.stream()
        .map(Peer::member)
        .filter(member -> expired.contains(member.id()))
        .forEach(member -> LOG.info("node {} has expired, as no file needs it", member.name()));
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

  private static Duration patience(ClusterState state, int members) {
    return Grid.isOneRow(members) || state.runs().unfinished().isEmpty()
        ? HeartbeatRequest.period(members).multipliedBy(MISSED_HEARTBEATS)
        : IN_A_BUSY_GRID;
  }
}
