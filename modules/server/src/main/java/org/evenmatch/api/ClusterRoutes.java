package org.evenmatch.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FormatVersion;
import org.evenmatch.durability.Survival;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.order.ListOrders;
import org.evenmatch.store.FileStore;
import org.jspecify.annotations.Nullable;

/** The state of this node and of the cluster. */
final class ClusterRoutes {
  private record Health(String node, String status) {}

  record NodeView(
      String name,
      String address,
      String zone,
      String role,
      String release,
      boolean up,
      boolean voter,
      boolean leader,
      boolean draining,
      @Nullable String slow,
      int threads,
      long memoryBytes,
      long freeBytes) {}

  /** Only a leader can tell what the cluster survives. */
  record ClusterView(
      String servedBy,
      int version,
      int tolerate,
      @Nullable Long underReplicated,
      Survival.@Nullable Losses survives,
      boolean healed,
      String problem,
      List<String> expired,
      List<OrderRoutes.Following> following,
      List<NodeView> nodes) {}

  private final Cluster cluster;
  private final FileStore store;
  private final Metrics metrics;

  ClusterRoutes(Cluster cluster, FileStore store, Metrics metrics) {
    this.store = store;
    this.cluster = cluster;
    this.metrics = metrics;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/health", Rights.EVERYONE, _ -> new Health(name(), "alive")),
        Route.get("/ready", Rights.EVERYONE, _ -> ready()),
        Route.get("/metrics", Rights.READERS, _ -> metrics.scrape()),
        Route.get("/v1/cluster", Rights.READERS, _ -> view()));
  }

  /** Refuses what would wait for a failing disk, so that the client turns to another node. */
  static void requireWorkingDisk(Cluster cluster) {
    String fault = cluster.self().diskFault();
    if (fault != null) {
      throw Failure.notNow("this node's disk " + fault);
    }
  }

  static boolean isReady(Cluster cluster) {
    try {
      requireReady(cluster);
      return true;
    } catch (Failure _) {
      return false;
    }
  }

  private static void requireReady(Cluster cluster) {
    requireWorkingDisk(cluster);
    if (!cluster.transition().isEmpty()) {
      throw Failure.notNow(cluster.transition());
    }
    if (cluster.leader().isEmpty()) {
      throw Failure.notNow("no leader is in reach; 'evenmatch cluster status' shows who is down");
    }
    if (cluster.peer(cluster.self().member().id()).filter(Cluster.Peer::up).isEmpty()) {
      throw Failure.notNow("the leader counts this node as down; its log says why");
    }
  }

  private Health ready() {
    requireReady(cluster);
    return new Health(name(), "ready");
  }

  /** Answers even without a leader, from the members that this node last heard of. */
  private ClusterView view() {
    String leader = cluster.leader().map(peer -> peer.member().id()).orElse("");
    List<NodeView> nodes = new ArrayList<>();
    for (Cluster.Peer peer : leader.isEmpty() ? cluster.probedPeers() : cluster.peers()) {
      Member member = peer.member();
      nodes.add(
          new NodeView(
              member.name(),
              member.address(),
              member.zone(),
              member.role().label(),
              member.release().name(),
              peer.up(),
              peer.voter(),
              member.id().equals(leader),
              peer.draining(),
              peer.slow() == null ? null : peer.slow().label(),
              member.threads(),
              member.memory(),
              peer.freeBytes()));
    }
    Optional<Survival> survival =
        leader.isEmpty() ? Optional.empty() : Optional.of(store.survival());
    return new ClusterView(
        name(),
        FormatVersion.current(),
        cluster.tolerate(),
        survival.map(Survival::shortFiles).orElse(null),
        survival.map(Survival::losses).orElse(null),
        survival.filter(Survival::healed).isPresent(),
        survival.map(Survival::unhealed).orElse("no leader is in reach"),
        survival.map(Survival::expired).orElse(List.of()),
        leader.isEmpty()
            ? List.of()
            : cluster.metadata().query(new ListOrders(null, null)).orders().stream()
                .map(OrderRoutes.Following::of)
                .toList(),
        nodes);
  }

  private String name() {
    return cluster.self().member().name();
  }
}
