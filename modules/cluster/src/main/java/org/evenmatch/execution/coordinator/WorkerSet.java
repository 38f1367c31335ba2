package org.evenmatch.execution.coordinator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.evenmatch.execution.worker.Worker;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.GatewaySelector;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.Release;
import org.evenmatch.runtime.MemoryPlan;
import org.evenmatch.schedule.Scheduler;
import org.evenmatch.task.FlowContext;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that compute, out of all members.
 *
 * @param nodes every member, as the scheduler sees it
 * @param workers flows cut their tasks for these. None claims more memory than the storage nodes
 *     have, which must end the run if all compute nodes leave.
 * @param nearest the ids of the workers that call the leader directly. Storage nodes come first, as
 *     they seldom vanish and look rows up at the holders, and then those with more threads.
 * @param shortage what the cluster lacks to run anything, or null
 */
record WorkerSet(
    List<Scheduler.Node> nodes,
    List<FlowContext.Worker> workers,
    List<String> nearest,
    @Nullable String shortage) {
  /** From these sizes on, the leader, and then all voters and gateways, do not compute. */
  private static final int SPARE_LEADER = 50;

  private static final int SPARE_VOTERS = 200;

  /** Beyond so many threads of compute nodes for each of theirs, storage nodes only serve files. */
  private static final int SPARE_STORAGE = 10;

  static WorkerSet of(List<Cluster.Peer> peers, String leader, int tolerate) {
    List<Scheduler.Node> nodes = new ArrayList<>();
    List<FlowContext.Worker> workers = new ArrayList<>();

    int size = GatewaySelector.clusterSize(peers);
    boolean storageIsBusy =
        threads(peers, Member.Role.COMPUTE) > SPARE_STORAGE * threads(peers, Member.Role.STORAGE);
    List<Cluster.Peer> gateways = GatewaySelector.among(peers);
    Predicate<Cluster.Peer> spared =
        peer ->
            peer.avoided()
                || (size >= SPARE_LEADER && peer.member().id().equals(leader))
                || (size >= SPARE_VOTERS && (peer.voter() || gateways.contains(peer)))
                || (storageIsBusy && peer.member().stores());
    // An output that is made again must equal the accepted one, so a run keeps to one release.
    Predicate<Cluster.Peer> able =
        peer -> !peer.draining() && peer.member().release().equals(Release.OWN);
    boolean othersCompute = peers.stream().anyMatch(p -> p.up() && able.test(p) && !spared.test(p));

    List<MemoryPlan> heirs =
        threads(peers, Member.Role.COMPUTE) > 0 ? storagePlans(peers) : List.of();
    long mostMemory = heirs.stream().mapToLong(MemoryPlan::task).min().orElse(Long.MAX_VALUE);
    long mostAlone = heirs.stream().mapToLong(MemoryPlan::tasks).min().orElse(Long.MAX_VALUE);
    for (Cluster.Peer peer : peers) {
      Member member = peer.member();
      boolean computes = able.test(peer) && !(spared.test(peer) && othersCompute);
      nodes.add(
          new Scheduler.Node(
              member.id(),
              member.name(),
              peer.boot(),
              member.threads(),
              peer.up(),
              computes,
              member.memory(),
              !member.stores() || peer.avoided(),
              able.test(peer) && !computes));
      if (computes && peer.up()) {
        workers.add(
            new FlowContext.Worker(
                member.id(),
                member.name(),
                member.threads(),
                Math.min(Worker.memoryPlan(member).task(), mostMemory),
                Math.min(Worker.memoryPlan(member).tasks(), mostAlone)));
      }
    }
    List<Cluster.Peer> storage = Cluster.Peer.storage(peers);
    long ready = storage.stream().filter(peer -> peer.up() && !peer.draining()).count();
    String shortage =
        ready > tolerate
            ? (workers.isEmpty() ? "a worker of the leader's release" : null)
            : "%d live nodes to keep copies on; %d of %d are ready"
                .formatted(tolerate + 1, ready, storage.size());
    Set<String> ids = workers.stream().map(FlowContext.Worker::id).collect(Collectors.toSet());
    List<String> nearest =
        GatewaySelector.callingDirectly(peers, gateways)
            .map(Cluster.Peer::member)
            .sorted(
                Comparator.comparing(Member::stores).thenComparingInt(Member::threads).reversed())
            .map(Member::id)
            .filter(ids::contains)
            .distinct()
            .toList();
    return new WorkerSet(nodes, List.copyOf(workers), nearest, shortage);
  }

  /** All workers, with these first. */
  List<FlowContext.Worker> startingWith(List<String> ids) {
    Map<String, Integer> places = new HashMap<>();
    ids.forEach(id -> places.put(id, places.size()));
    return workers.stream()
        .sorted(Comparator.comparingInt(it -> places.getOrDefault(it.id(), ids.size())))
        .toList();
  }

  /** The least memory that a worker has for a task, or 0 without workers. */
  long taskMemory() {
    return workers.stream().mapToLong(FlowContext.Worker::memory).min().orElse(0);
  }

  private static List<MemoryPlan> storagePlans(List<Cluster.Peer> peers) {
    return Cluster.Peer.storage(peers).stream()
        .filter(peer -> peer.up() && !peer.draining())
        .map(peer -> Worker.memoryPlan(peer.member()))
        .toList();
  }

  private static int threads(List<Cluster.Peer> peers, Member.Role role) {
    return peers.stream()
        .filter(peer -> peer.up() && !peer.draining() && peer.member().role() == role)
        .mapToInt(peer -> peer.member().threads())
        .sum();
  }
}
