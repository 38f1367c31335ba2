package org.evenmatch.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.durability.DurabilityPolicy;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.FileLocations;
import org.evenmatch.metadata.file.ChangeCopies;
import org.evenmatch.metadata.file.CompareCopies;
import org.evenmatch.metadata.file.FindFiles;
import org.evenmatch.store.DiskAudit;
import org.evenmatch.store.ReplicationPlanner;

/**
 * A node's side of the store, built on the real audit, queries and commands. Every step can lag.
 */
final class SimReplicaManager {
  private record Change(
      String boot, List<String> gained, List<String> lost, List<FileRef> surplus) {}

  private final World world;
  private final SimNode node;
  private final Program process;
  private final ArrayDeque<Change> changes = new ArrayDeque<>();
  private long turn;
  private int saved;
  private boolean vouched;

  SimReplicaManager(World world, SimNode node) {
    this.world = world;
    this.node = node;
    this.process = node.process;
    process.later(world.upTo(World.SECOND), () -> process.repeat(3 * World.SECOND, this::audit));
  }

  FileRef save(String owner, long content) {
    List<SimNode> reachable =
        new ArrayList<>(world.nodes.values().stream().filter(SimNode::awake).toList());
    reachable.removeIf(other -> !world.log.state.members().contains(other.id));
    if (reachable.size() < World.COPIES) {
      throw Failure.notNow("too few nodes");
    }
    String name = FileNames.of(owner, node.id + node.boot + "-" + saved++);
    List<String> holders = new ArrayList<>();
    DurabilityPolicy policy = world.fleet.policy();
    while (!policy.isDurable(holders)) {
      reachable.removeIf(other -> !policy.helps(other.id, holders));
      if (reachable.isEmpty()) {
        throw Failure.notNow("too few zones");
      }
      SimNode holder = reachable.remove(world.random.nextInt(reachable.size()));
      holder.disk.put(name, content);
      holders.add(holder.id);
    }
    return new FileRef(name, world.hasZones() ? 1 << 20 : Long.BYTES, holders);
  }

  long read(String name) {
    boolean allAnswered = true;
    for (SimNode other : world.nodes.values()) {
      if (other.awake() && other.disk.containsKey(name)) {
        return other.disk.get(name);
      }
      allAnswered &= other.awake() || !world.log.state.files().holders(name).contains(other.id);
    }
    throw allAnswered ? Failure.damaged(name + " is gone") : Failure.notNow(name + " is away");
  }

  /** The holders that answer for their copy now. */
  FileRef inspect(FileRef file) {
    return file.heldBy(
        file.holders().stream()
            .map(world.nodes::get)
            .filter(
                holder -> holder != null && holder.awake() && holder.disk.containsKey(file.name()))
            .map(holder -> holder.id)
            .toList());
  }

  void obey(ReplicationPlanner.Order order) {
    if (order.trim()) {
      DurabilityPolicy policy = world.fleet.policy();
      List<FileRef> witnessed =
          order.files().stream()
              .map(f -> inspect(f.without(node.id)))
              .map(f -> f.heldBy(policy.successors(node.id, f.holders())))
              .toList();
      change(new Change(null, List.of(), List.of(), witnessed));
      return;
    }
    for (FileRef file : order.files()) {
      try {
        node.disk.put(file.name(), read(file.name()));
      } catch (Failure e) {
        world.count("failed copy");
      }
    }
    change(
        new Change(null, order.files().stream().map(FileRef::name).toList(), List.of(), List.of()));
  }

  private boolean audit() {
    List<String> onDisk = List.copyOf(node.disk.keySet());
    DiskAudit audit =
        DiskAudit.of(
            onDisk, new CompareCopies(node.id, FileLocations.digest(onDisk)).read(world.log.state));
    if (world.hasZones()) {
      vouched = world.log.state.files().locations().ledger(node.id).boot().equals(node.boot);
    }
    if (vouched && audit.missing().isEmpty() && audit.unlisted().isEmpty()) {
      return true;
    }
    FindFiles.Found found = new FindFiles(audit.unlisted()).read(world.log.state);
    process.receive(
        () -> {
          found.garbage().forEach(node.disk::remove);
          List<String> gained = found.known().stream().map(FileRef::name).toList();
          if (!vouched || !gained.isEmpty() || !audit.missing().isEmpty()) {
            change(new Change(node.boot, gained, audit.missing(), List.of()));
          }
          vouched = true;
        });
    return true;
  }

  private void change(Change change) {
    changes.add(change);
    if (changes.size() == 1) {
      submitNext();
    }
  }

  private void submitNext() {
    Change change = changes.element();
    List<String> gained = change.gained.stream().filter(node.disk::containsKey).toList();
    List<String> lost = change.lost.stream().filter(name -> !node.disk.containsKey(name)).toList();
    world.log.submit(
        process,
        new ChangeCopies(node.id, turn, change.boot, gained, lost, change.surplus),
        answer -> {
          ChangeCopies.Outcome outcome = answer.orElseThrow();
          turn = outcome.turn();
          if (outcome.applied()) {
            changes.remove();
            outcome.deletable().forEach(name -> world.count("trimmed"));
            outcome.deletable().forEach(node.disk::remove);
          }
          if (!changes.isEmpty()) {
            submitNext();
          }
        });
  }
}
