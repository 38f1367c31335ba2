package org.evenmatch.simulation;

import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.Member;

/** A machine: its disk outlives its processes. */
final class SimNode {
  final String id;
  final String name;
  final String zone;
  final double speed;

  /** The content of each stored file. */
  final TreeMap<String, Long> disk = new TreeMap<>();

  /** Copies that a fault took away, which the table may go on counting for a while. */
  final Set<String> struck = new HashSet<>();

  Program process;
  String boot = "";
  SimWorker worker;
  SimReplicaManager replicaManager;

  /** What leaders believe, which lags and can be wrong. */
  boolean seemsUp = true;

  String seemingBoot = "";
  private final World world;
  private int boots;

  SimNode(World world, String id, String name) {
    this.world = world;
    this.id = id;
    this.name = name;
    this.zone = world.hasZones() ? "zone" + name.charAt(name.length() - 1) % 3 : "";
    this.speed = world.random.nextBoolean() ? 1 : world.random.nextDouble(0.25, 1);
  }

  Member member() {
    return new Member(id, name, name, zone, 1, 1 << 30);
  }

  Cluster.Peer peer() {
    return new Cluster.Peer(member(), seemingBoot, seemsUp, false, false, 1L << 40);
  }

  boolean awake() {
    return process.awake();
  }

  void boot() {
    process = new Program(world);
    boot = "boot" + boots++;
    worker = new SimWorker(world, this);
    replicaManager = new SimReplicaManager(world, this);
    if (world.hasZones()) {
      world.fleet.keepJoined(this);
    }
    if (world.now == 0) {
      notice();
    }
    noticeLater();
  }

  void noticeLater() {
    world.later(world.upTo(3 * World.SECOND), this::notice);
  }

  private void notice() {
    seemsUp = awake();
    seemingBoot = seemsUp ? boot : seemingBoot;
  }
}
