package org.evenmatch.consensus;

import java.util.List;
import org.evenmatch.cluster.Cluster.Peer;
import org.evenmatch.cluster.LeaderRef;

/**
 * What one node says about itself, with or without a leader.
 *
 * @param serving whether it has joined and started its services
 * @param voting whether it holds a seat among the committed voters, and has caught up
 * @param holdsLog whether it has a Raft log on its disk
 * @param blocked whether it finds too few voters for a safe start
 * @param trouble why it has no leader, or empty
 * @param leader the newest leader that it has heard of
 */
public record NodeStatus(
    Peer self,
    boolean serving,
    boolean leading,
    boolean voting,
    boolean holdsLog,
    boolean blocked,
    String trouble,
    int tolerate,
    LeaderRef leader,
    List<Peer> peers) {}
