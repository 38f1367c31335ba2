package org.evenmatch.membership;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.rpc.Operation;
import org.jspecify.annotations.Nullable;

/** One node's view of the cluster. Liveness affects speed only, never an answer. */
public interface Cluster {
  /**
   * A member as last heard of.
   *
   * @param boot new with every start of its process
   * @param draining whether it is being emptied, and so takes no new files or tasks
   * @param diskFault what is wrong with its disk, if its process runs and is not up for that reason
   */
  record Peer(
      Member member,
      String boot,
      boolean up,
      boolean voter,
      boolean draining,
      long freeBytes,
      @Nullable String diskFault) {
    /** A member with no known fault of its disk. */
    public Peer(
        Member member, String boot, boolean up, boolean voter, boolean draining, long freeBytes) {
      this(member, boot, up, voter, draining, freeBytes, null);
    }

    /** Leaves out the compute nodes. */
    public static List<Peer> storage(List<Peer> peers) {
      return peers.stream().filter(peer -> peer.member().stores()).toList();
    }
  }

  /**
   * The voters, as the leader knows them.
   *
   * @param seats how many there are
   * @param caughtUp the names of those that could confirm a write now
   */
  record Votes(int seats, List<String> caughtUp) {}

  /** The cluster's id. A forced recovery changes it while the node runs. */
  String id();

  Peer self();

  /** All members, ordered by name. The same list object until something changes. */
  List<Peer> peers();

  /**
   * The members, each up if it answers now. It serves while no leader keeps {@link #peers} true.
   */
  default List<Peer> probedPeers() {
    return peers();
  }

  /** The members that may hold copies and votes, ordered by name. */
  default List<Peer> storage() {
    return Peer.storage(peers());
  }

  Optional<Peer> peer(String id);

  /** The leader as last heard of. Empty while this node has no contact with one. */
  Optional<Peer> leader();

  /** Asks the leader for its voters, since one that is up may still be catching up. */
  Votes votes();

  /** The number of machines whose loss the cluster survives. Files have one copy more. */
  int tolerate();

  /**
   * Tries a write in this node's data folder, and throws NOT_NOW if it fails or is not there. A
   * copy on that disk may then return.
   */
  void requireDisk();

  /** Throws NOT_NOW if this node's data folder is no longer at its path. It writes nothing. */
  void requireFolder();

  Metadata metadata();

  /**
   * Calls the leader, and tries again after every NOT_NOW failure until the time is up. So the
   * operation is idempotent, and its handler throws NOT_NOW on a node that does not lead.
   */
  <Q, A> A callLeader(Operation<Q, A> operation, Q request, Duration timeout);

  /** Runs a duty on its own thread whenever this node leads, and interrupts it when that ends. */
  void whileLeading(String name, Consumer<Leadership> duty);
}
