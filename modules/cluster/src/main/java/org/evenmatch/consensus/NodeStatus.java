package org.evenmatch.consensus;

import java.util.List;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.LeaderRef;
import org.evenmatch.metadata.Ancestry;

/**
 * What one node says about itself, with or without a leader.
 *
 * @param hello its cluster and versions
 * @param serving whether it has joined and started its services
 * @param voting whether it is among the committed voters
 * @param holdsLog whether it has a Raft log on its disk
 * @param blocked whether it waits for the operator, or for more voters
 * @param trouble why it has no leader, or empty
 * @param caughtUp if it leads, the names of the other voters that have all committed entries
 * @param leader the newest leader that it has heard of
 * @param ancestry that of the latest leader that it has followed
 * @param leftBehind the addresses of nodes that it has heard from, and that missed a recovery
 */
public record NodeStatus(
    Peer self,
    Hello hello,
    boolean serving,
    boolean leading,
    boolean voting,
    boolean holdsLog,
    boolean blocked,
    String trouble,
    int tolerate,
    List<String> caughtUp,
    LeaderRef leader,
    Ancestry ancestry,
    List<Peer> peers,
    List<String> leftBehind) {
  public String cluster() {
    return hello.cluster();
  }
}
