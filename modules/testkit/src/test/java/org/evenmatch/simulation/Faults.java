package org.evenmatch.simulation;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.run.AbortRun;
import org.evenmatch.metadata.run.DropRun;
import org.evenmatch.metadata.run.StartOnce;
import org.evenmatch.metadata.run.StartRun;

/** The users, who start, cancel and drop runs, and everything that goes wrong with machines. */
final class Faults {
  /** This request's key ends with its run, as a preview's does. The others last, as a job's do. */
  static final String FLEETING_REQUEST = "request2";

  private final World world;
  private final Program user;
  private final SimReaders readers;
  private int usersWaiting;

  /** Disks harmed since every file last had all its copies. Two are tolerated. */
  private int harmed;

  Faults(World world) {
    this.world = world;
    this.user = new Program(world);
    this.readers = new SimReaders(world);
  }

  void start() {
    for (int i = world.profile.hasEveryFault() ? world.random.nextInt(1, 4) : 1; i > 0; i--) {
      String request = "request" + i;
      usersWaiting++;
      world.later(world.upTo(8 * World.SECOND), () -> startRun(request));
    }
    if (world.profile == FaultProfile.STALL) {
      world.later(world.upTo(20 * World.SECOND), this::stall);
    }
    strikeLater(world.upTo(4 * World.SECOND) + 300 * World.MILLI);
  }

  boolean usersDone() {
    return usersWaiting == 0;
  }

  private void startRun(String request) {
    StartRun start =
        new StartRun(
            request, "job", "data", false, request.getBytes(StandardCharsets.UTF_8), world.now);
    if (request.equals(FLEETING_REQUEST)) {
      world.log.submit(user, start, run -> started(run.orElseThrow().id()));
    } else {
      world.log.submit(
          user,
          new StartOnce(start),
          run -> started(Objects.requireNonNull(run.orElseThrow().id())));
    }
  }

  private void started(String id) {
    usersWaiting--;
    if (world.profile.hasEveryFault() && world.random.nextInt(4) == 0) {
      Command<RunInfo> cancel = new AbortRun(id, null, RunFigures.NONE, world.now);
      user.later(
          world.upTo(20 * World.SECOND), () -> world.log.submit(user, cancel, _ -> maybeDrop(id)));
    } else if (world.profile.hasEveryFault() && world.random.nextInt(3) == 0) {
      readers.readAndDrop(id, () -> maybeDrop(id));
    }
  }

  private void maybeDrop(String id) {
    if (world.random.nextBoolean()) {
      world.invariants.dropped.add(id);
      world.log.submit(user, new DropRun(id), _ -> world.count("drop"));
    }
  }

  private void strikeLater(long gap) {
    world.later(
        world.upTo(2 * gap),
        () -> {
          if (world.stormy()) {
            // Before any file is stored, every machine may be away for a new disk.
            if (!world.nodes.isEmpty()) {
              strike(world.pick(List.copyOf(world.nodes.values())));
            }
            strikeLater(gap);
          }
        });
  }

  private void stall() {
    SimNode node =
        world.pick(
            world.nodes.values().stream().filter(n -> !n.equals(world.leader.node)).toList());
    if (world.random.nextBoolean()) {
      pause(node);
    } else {
      suspect(node);
    }
  }

  private void suspect(SimNode node) {
    world.count("false suspicion");
    node.seemsUp = false;
    node.noticeLater();
  }

  private void strike(SimNode node) {
    boolean leads = node.equals(world.leader.node);
    if (!node.awake() || (world.profile == FaultProfile.IMPURE && leads)) {
      return;
    }
    harmed = world.invariants.allFilesWhole() ? 0 : harmed;
    if (world.hasZones() && world.random.nextInt(4) == 0) {
      loseZone(node.zone);
      return;
    }
    switch (world.profile == FaultProfile.IMPURE ? 0 : world.random.nextInt(10)) {
      case 0, 1 -> restart(node, "crash");
      case 2, 3 -> pause(node);
      case 4 -> suspect(node);
      case 5 -> electSoon();
      case 6 -> wipe(node);
      case 7 -> rollBack(node);
      case 8 -> {
        loseEveryCopy();
        // It may wake up with results from before the rewind.
        pause(node);
      }
      default -> {
        if (world.random.nextInt(4) == 0) {
          world.nodes.values().stream()
              .filter(SimNode::awake)
              .forEach(n -> restart(n, "power loss"));
        }
      }
    }
  }

  private void restart(SimNode node, String why) {
    stop(node, why);
    world.later(world.upTo(8 * World.SECOND), node::boot);
  }

  private void stop(SimNode node, String why) {
    world.count(why);
    node.process.alive = false;
    node.noticeLater();
    if (node.equals(world.leader.node)) {
      electSoon();
    }
  }

  private void pause(SimNode node) {
    world.count("pause");
    long nanos = world.upTo(10 * World.SECOND);
    node.process.pausedUntil = world.now + nanos;
    node.noticeLater();
    world.later(nanos, node::noticeLater);
    if (node.equals(world.leader.node)) {
      electSoon();
    }
  }

  private void electSoon() {
    world.later(
        world.upTo(2 * World.SECOND),
        () -> {
          if (world.nodes.values().stream().anyMatch(SimNode::awake)) {
            world.count("election");
            world.elect();
          } else {
            electSoon();
          }
        });
  }

  private void wipe(SimNode node) {
    if (harmed < 2) {
      harmed++;
      replaceDisk(node, "wipe");
    }
  }

  private void replaceDisk(SimNode node, String why) {
    stop(node, why);
    world.nodes.remove(node.id);
    world.later(world.upTo(8 * World.SECOND), () -> world.join(node.name));
  }

  /** The status is taken at its word: if it says that a zone may go, the disks go too. */
  private void loseZone(String zone) {
    List<SimNode> nodes = world.nodes.values().stream().filter(it -> it.zone.equals(zone)).toList();
    if (world.fleet.status().losses().zones() > 0 && nodes.stream().allMatch(SimNode::awake)) {
      harmed = 2;
      nodes.forEach(node -> replaceDisk(node, "zone wiped"));
    } else {
      nodes.stream().filter(SimNode::awake).forEach(node -> restart(node, "zone down"));
    }
  }

  private void rollBack(SimNode node) {
    if (harmed < 2) {
      harmed++;
      List.copyOf(node.disk.keySet()).stream()
          .filter(_ -> world.random.nextBoolean())
          .forEach(name -> strikeCopy(node, name));
      restart(node, "old disk");
    }
  }

  /** More than the cluster tolerates, so only for a file that its run can still make again. */
  private void loseEveryCopy() {
    List<FileRef> files =
        world.log.state.runs().unfinished().stream()
            .filter(id -> !world.invariants.committing.contains(id))
            .flatMap(id -> world.log.state.files().filesOf(id).stream())
            .toList();
    if (!files.isEmpty()) {
      world.count("lost file");
      String name = world.pick(files).name();
      world.nodes.values().forEach(node -> strikeCopy(node, name));
    }
  }

  private static void strikeCopy(SimNode node, String name) {
    if (node.disk.remove(name) != null) {
      node.struck.add(name);
    }
  }
}
