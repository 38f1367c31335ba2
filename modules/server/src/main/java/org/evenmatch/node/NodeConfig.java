package org.evenmatch.node;

import java.nio.file.Path;
import java.util.List;
import org.evenmatch.metadata.Member;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one node.
 *
 * @param data its data folder; each service keeps to a folder of its own inside
 * @param credentials the folder with the cluster's credentials
 * @param listen the host and port to listen on; voters use the next port too
 * @param advertise the host and port that others call
 * @param probePort for plain probes, or 0 for none
 * @param seeds addresses of nodes to ask for the leader
 * @param role null for the one that the folder has
 * @param moved whether a copied folder is meant to stay in its cluster
 * @param threads compute threads
 * @param crowded whether other nodes need the same cores
 */
public record NodeConfig(
    String name,
    Path data,
    Path credentials,
    String listen,
    String advertise,
    int probePort,
    List<String> seeds,
    String zone,
    Member.@Nullable Role role,
    boolean moved,
    int threads,
    boolean crowded) {}
