package org.evenmatch.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** One fault on one machine, from its start to its repair. */
final class Injection {
  final FaultKind kind;
  final Machine victim;
  private final List<Machine> others;
  private final SplittableRandom random;
  private Delay delay;
  private boolean landed;
  private boolean lostIdentity;
  private boolean lostPower;

  /** The others are the machines that a network fault separates the victim from. */
  Injection(FaultKind kind, Machine victim, List<Machine> others, SplittableRandom random) {
    this.kind = kind;
    this.victim = victim;
    this.others = others;
    this.random = random;
  }

  void begin() throws IOException, InterruptedException {
    int cut = kind == FaultKind.CUT_LINKS ? 1 + random.nextInt(2) : others.size();
    String peers =
        others.stream()
            .limit(cut)
            .map(machine -> machine.host)
            .collect(Collectors.joining(",", "{", "}"));
    switch (kind) {
      case KILL, WIPE, ROLL_BACK -> landed = victim.kill();
      case TERMINATE -> landed = victim.terminate();
      case PAUSE, STUTTER -> landed = victim.pause();
      case CORRUPT -> {
        List<Path> files = victim.files(Testbed.CONTENT::contains);
        files.forEach(file -> victim.suspects.add(file.getFileName().toString()));
        landed = Damage.some(files, 0.5, random) > 0;
        victim.disk.sync();
      }
      case CORRUPT_METADATA -> {
        victim.kill();
        byte[] identity = victim.identity();
        landed =
            Damage.some(victim.files(child -> !Testbed.CONTENT.contains(child)), 0.2, random) > 0;
        lostIdentity = !Arrays.equals(identity, victim.identity());
        victim.disk.sync();
        victim.start();
      }
      case ISOLATE, CUT_LINKS -> victim.filter("ip saddr " + peers, "ip daddr " + peers);
      case DEAF -> victim.filter("ip saddr " + peers, "");
      case MUTE -> victim.filter("", "ip daddr " + peers);
      case UNREACHABLE -> victim.filter("ip saddr " + peers + " tcp dport 7400-7401", "");
      case FILL -> landed = victim.disk.fill();
      case SLOW -> delay = new Delay(victim.name, 550);
      case NO_CALLS -> victim.filter("", "ip daddr " + peers + " tcp dport 7400");
      case PORT_CUT -> cutPort(peers, 7400);
      case RAFT_CUT -> cutPort(peers, 7401);
      case LARGE_PACKETS -> {
        String large = peers + " meta length > 1200";
        victim.filter("ip saddr " + large, "ip daddr " + large);
      }
      case DEAD_DISK -> landed = victim.disk.abort();
      case STALLED_DISK, SLOW_DISK -> victim.disk.freeze();
    }
  }

  private void cutPort(String peers, int port) throws IOException, InterruptedException {
    for (String end : List.of(" tcp sport ", " tcp dport ")) {
      victim.filter("ip saddr " + peers + end + port, "ip daddr " + peers + end + port);
    }
  }

  /** Called a few times a second while the fault lasts. */
  void sustain() throws IOException, InterruptedException {
    if (kind == FaultKind.FILL) {
      victim.disk.fill();
    } else if (kind == FaultKind.STUTTER) {
      victim.resume();
      Thread.sleep(100);
      victim.pause();
    } else if (kind == FaultKind.SLOW_DISK) {
      victim.disk.thaw();
      Thread.sleep(50);
      victim.disk.freeze();
    }
  }

  /** Returns whether the fault's effect was seen. */
  boolean end() throws IOException, InterruptedException {
    switch (kind) {
      case KILL, DEAD_DISK -> {
        victim.kill();
        lostPower = victim.disk.losePower();
        victim.start();
      }
      case TERMINATE -> {
        victim.awaitExit();
        victim.start();
      }
      case PAUSE, STUTTER -> victim.resume();
      case WIPE -> replaceDisk();
      case CORRUPT -> {} // Scrubbing must find it.
      case CORRUPT_METADATA -> {
        if (lostIdentity) {
          replaceDisk();
        }
      }
      case ROLL_BACK -> {
        victim.rollBack();
        victim.start();
      }
      case ISOLATE,
          DEAF,
          MUTE,
          UNREACHABLE,
          CUT_LINKS,
          NO_CALLS,
          PORT_CUT,
          RAFT_CUT,
          LARGE_PACKETS ->
          landed = victim.unfilter();
      case SLOW -> landed = delay.end();
      case FILL -> victim.disk.unfill();
      case STALLED_DISK, SLOW_DISK -> landed = victim.disk.thaw();
    }
    return landed;
  }

  /** Whether the victim came back without what it had not synced. */
  boolean lostPower() {
    return lostPower;
  }

  private void replaceDisk() throws IOException, InterruptedException {
    victim.kill();
    victim.wipe();
    victim.start();
  }
}
