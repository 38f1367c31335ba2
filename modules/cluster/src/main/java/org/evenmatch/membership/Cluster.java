package org.evenmatch.membership;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.rpc.Operation;

/** One node's view of the cluster. Liveness affects speed only, never an answer. */
public interface Cluster {
  /**
   * A member as last heard of.
   *
   * @param boot new with every start of its process
   * @param draining whether it is being emptied, and so takes no new files or tasks
   */
  record Peer(
      Member member, String boot, boolean up, boolean voter, boolean draining, long freeBytes) {}

  Peer self();

  /** All members, ordered by name. The same list object until something changes. */
  List<Peer> peers();

  Optional<Peer> peer(String id);

  /** The leader as last heard of. Empty while this node has no contact with one. */
  Optional<Peer> leader();

  /** The number of machines whose loss the cluster survives. Files have one copy more. */
  int tolerate();

  Metadata metadata();

  /**
   * Calls the leader, and tries again after every NOT_NOW failure until the time is up. So the
   * operation is idempotent, and its handler throws NOT_NOW on a node that does not lead.
   */
  <Q, A> A callLeader(Operation<Q, A> operation, Q request, Duration timeout);

  /** Runs a duty on its own thread whenever this node leads, and interrupts it when that ends. */
  void whileLeading(String name, Consumer<Leadership> duty);
}
