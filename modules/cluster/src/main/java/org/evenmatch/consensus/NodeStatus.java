package org.evenmatch.consensus;

import java.util.List;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.LeaderRef;
import org.jspecify.annotations.Nullable;

/**
 * What one node says about itself, with or without a leader.
 *
 * @param hello its cluster and versions, which releases before 0.5.0 do not tell
 * @param serving whether it has joined and started its services
 * @param voting whether it is among the committed voters
 * @param holdsLog whether it has a Raft log on its disk
 * @param blocked whether it finds too few voters for a safe start
 * @param trouble why it has no leader, or empty
 * @param caughtUp if it leads, the names of the other voters that have all committed entries
 * @param leader the newest leader that it has heard of
 * @param moved the latest move that it has followed, or 0
 */
public record NodeStatus(
    Peer self,
    @Nullable Hello hello,
    boolean serving,
    boolean leading,
    boolean voting,
    boolean holdsLog,
    boolean blocked,
    String trouble,
    int tolerate,
    List<String> caughtUp,
    LeaderRef leader,
    long moved,
    List<Peer> peers) {}
