package org.evenmatch.simulation;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.evenmatch.membership.Cluster;
import org.evenmatch.schedule.Assignments;
import org.evenmatch.schedule.Scheduler;
import org.evenmatch.schedule.WorkerReport;
import org.evenmatch.store.Copysets;
import org.evenmatch.store.ReplicationPlanner;

/**
 * One term: the real scheduler and the real healing plan, on a node that may have lost the lead.
 */
final class SimLeader implements Scheduler.Listener {
  final SimNode node;
  final Program process;
  final Scheduler scheduler;
  private final World world;
  private final Map<String, SimFlow> flows = new TreeMap<>();
  private List<Cluster.Peer> peers = List.of();
  private Copysets copysets = new Copysets(List.of());
  private boolean resigned;

  SimLeader(World world, SimNode node) {
    this.world = world;
    this.node = node;
    this.process = node.process;
    this.scheduler = new Scheduler(world.random.nextLong(), this);
    process.repeat(200 * World.MILLI, this::tick);
    process.repeat(World.SECOND, this::heal);
  }

  void resign() {
    resigned = true;
  }

  Optional<Assignments> answer(WorkerReport report) {
    if (resigned || !scheduler.receive(report, world.now)) {
      return Optional.empty();
    }
    scheduler.dispatch(world.now);
    return Optional.of(scheduler.assignments(report, 0));
  }

  Set<String> upNodes() {
    return peers.stream()
        .filter(Cluster.Peer::up)
        .map(p -> p.member().id())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private boolean tick() {
    if (resigned) {
      return false;
    }
    List<Cluster.Peer> latest = world.nodes.values().stream().map(SimNode::peer).toList();
    if (!latest.equals(peers)) {
      peers = latest;
      scheduler.setNodes(
          peers.stream()
              .map(
                  p ->
                      new Scheduler.Node(
                          p.member().id(), p.member().name(), p.boot(), 1, p.up(), true))
              .toList(),
          world.now);
    }
    List<String> unfinished = world.log.state.runs().unfinished();
    flows.keySet().stream().filter(id -> !unfinished.contains(id)).forEach(scheduler::close);
    flows.keySet().retainAll(unfinished);
    for (String id : unfinished) {
      if (!flows.containsKey(id) || flows.get(id).over()) {
        flows.put(id, new SimFlow(world, this, id));
      }
      flows.get(id).advance();
    }
    scheduler.tick(world.now);
    scheduler.dispatch(world.now);
    return true;
  }

  private boolean heal() {
    if (!resigned
        && !world.log.state.files().locations().unsettled(upNodes()::contains).isEmpty()) {
      copysets = copysets.updated(peers);
      ReplicationPlanner planner =
          new ReplicationPlanner(world.log.state.files().locations(), peers, copysets);
      for (ReplicationPlanner.Order order :
          planner.plan(
              Set.of(), ReplicationPlanner.Pending.NONE, ReplicationPlanner.Pending.NONE)) {
        SimNode target = world.nodes.get(order.node());
        if (target != null) {
          SimReplicaManager replicaManager = target.replicaManager;
          target.process.receive(() -> replicaManager.obey(order));
        }
      }
    }
    return !resigned;
  }

  @Override
  public void assignmentsChanged(String worker) {}

  @Override
  public void runChanged(String run) {}
}
