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
   * @param slow what is slow about it
   */
  record Peer(
      Member member,
      String boot,
      boolean up,
      boolean voter,
      boolean draining,
      long freeBytes,
      @Nullable String diskFault,
      @Nullable Slowness slow,
      Departure departure) {

    /** A member with no known fault of its disk. */
    public Peer(
        Member member, String boot, boolean up, boolean voter, boolean draining, long freeBytes) {
      this(member, boot, up, voter, draining, freeBytes, null, null, Departure.NONE);
    }

    /** Whether it should get no task, lead or read that another member can take. */
    public boolean avoided() {
      return slow != null || departure.leaving();
    }

    /** Whether new work should go to it. */
    public boolean preferred() {
      return up && !draining && !avoided();
    }

    /**
     * Whether it stopped cleanly a short while ago, with its disk whole, and is not ready again
     * yet. Its copies still count for the files that a commit inherits.
     */
    public boolean resting() {
      return departure.restsUntil() > 0;
    }

    /** The same member, as it is now. */
    public Peer with(boolean isUp, Departure now) {
      return new Peer(member, boot, isUp, voter, draining, freeBytes, diskFault, slow, now);
    }

    /** Those that are up, without the avoided ones if others are left. */
    public static List<Peer> best(List<Peer> peers) {
      boolean choice = peers.stream().anyMatch(peer -> peer.up && !peer.avoided());
      return peers.stream().filter(peer -> peer.up && !(choice && peer.avoided())).toList();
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

  /** Why this node is not through with its start, or is stopping; or else empty. */
  default String transition() {
    return "";
  }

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

  /** Where the store notes the times of its probes. */
  default Vitals vitals() {
    return new Vitals();
  }

  Metadata metadata();

  /** This node's copy of the state, if it votes. No answer may rest on it. */
  default Optional<StateReader> voterState() {
    return Optional.empty();
  }

  /**
   * Calls the leader, and tries again after every NOT_NOW failure until the time is up. So the
   * operation is idempotent, and its handler throws NOT_NOW on a node that does not lead.
   */
  <Q, A> A callLeader(Operation<Q, A> operation, Q request, Duration timeout);

  /** Runs a duty on its own thread whenever this node leads, and interrupts it when that ends. */
  void whileLeading(String name, Consumer<Leadership> duty);
}
