package org.evenmatch.simulation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.FileLocations;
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
  private final Map<String, String> leaving = new HashMap<>();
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
    List<Cluster.Peer> latest = world.fleet.peers();
    if (!latest.equals(peers)) {
      peers = latest;
      scheduler.setNodes(
          peers.stream()
              .map(
                  p ->
                      new Scheduler.Node(
                          p.member().id(),
                          p.member().name(),
                          p.boot(),
                          1,
                          p.up(),
                          true,
                          1,
                          world.profile.hasEveryFault() && p.member().id().hashCode() % 2 == 0,
                          false))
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
    FileLocations table = world.log.state.files().locations();
    if (!resigned && (world.hasZones() || !table.unsettled(upNodes()::contains).isEmpty())) {
      copysets = copysets.updated(peers);
      for (ReplicationPlanner.Order order :
          orders(new ReplicationPlanner(table, peers, copysets, leaving))) {
        SimNode target = world.nodes.get(order.node());
        if (target != null) {
          SimReplicaManager replicaManager = target.replicaManager;
          target.process.receive(() -> replicaManager.obey(order));
        }
      }
    }
    if (!resigned && world.hasZones()) {
      world.fleet.expire(peers);
    }
    return !resigned;
  }

  /** Unlike a real leader, this one also moves files beside runs and beside other orders. */
  private List<ReplicationPlanner.Order> orders(ReplicationPlanner planner) {
    ReplicationPlanner.Pending none = ReplicationPlanner.Pending.NONE;
    List<ReplicationPlanner.Order> orders = planner.plan(Set.of(), none, none);
    if (orders.isEmpty() && world.hasZones()) {
      orders = planner.spread(new TreeSet<>(planner.crowded()), none);
      orders.forEach(_ -> world.count("spread"));
    }
    if (orders.isEmpty() && world.hasZones()) {
      orders = planner.balance(none);
      orders.forEach(_ -> world.count("balanced"));
    }
    return orders;
  }

  @Override
  public void assignmentsChanged(String worker) {}

  @Override
  public void runChanged(String run) {}
}
