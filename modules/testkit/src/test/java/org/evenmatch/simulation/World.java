package org.evenmatch.simulation;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.evenmatch.metadata.legacy.JoinMember;

/** A whole cluster on one thread: a clock, a faulty network, the log and the nodes. */
final class World {
  static final long MILLI = 1_000_000;
  static final long SECOND = 1000 * MILLI;
  static final long STORM_NANOS = 25 * SECOND;
  static final int COPIES = 3;
  private static final long DEADLINE = 600 * SECOND;

  private record Event(long time, long order, Runnable action) {}

  final SplittableRandom random;
  final FaultProfile profile;
  final SimLog log = new SimLog(this);
  final SimFleet fleet = new SimFleet(this);
  final Invariants invariants = new Invariants(this);

  /** The current machines, by id. */
  final TreeMap<String, SimNode> nodes = new TreeMap<>();

  /** How often each kind of fault or recovery happened. */
  final Map<String, Integer> counts = new TreeMap<>();

  long now;
  SimLeader leader;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::time).thenComparingLong(Event::order));
  private final double unreliability;
  private long order;

  World(long seed, FaultProfile profile) {
    random = new SplittableRandom(seed);
    this.profile = profile;
    unreliability = profile.hasEveryFault() ? random.nextDouble(0.15) : 0;
  }

  /** Plays the seed to its end, and returns the final state. */
  byte[] play() {
    for (int i = profile == FaultProfile.STALL ? 24 : random.nextInt(5, 9); i > 0; i--) {
      join("node" + i);
    }
    log.loadDataset();
    elect();
    Faults faults = new Faults(this);
    faults.start();
    for (long check = SECOND; ; ) {
      Event event = events.remove();
      now = event.time;
      event.action.run();
      invariants.afterStep();
      if (now > check) {
        check += SECOND;
        String unsettled = faults.usersDone() && !stormy() ? invariants.unsettled() : "storm";
        if (unsettled == null) {
          return log.checkReplay();
        }
        Invariants.require(now < DEADLINE, "Settles", unsettled);
      }
    }
  }

  boolean hasZones() {
    return profile == FaultProfile.FLEET;
  }

  boolean stormy() {
    return !profile.fair() && now < (hasZones() ? 3 : 1) * STORM_NANOS;
  }

  /** Adds a machine with an empty disk, in place of any other of this name. */
  void join(String name) {
    SimNode node = new SimNode(this, name + "-" + order++, name);
    nodes.put(node.id, node);
    log.apply(new JoinMember(node.member()));
    node.boot();
  }

  /** Starts a new term. The old leader does not notice for a while. */
  void elect() {
    SimLeader old = leader;
    leader = new SimLeader(this, pick(nodes.values().stream().filter(SimNode::awake).toList()));
    if (old != null) {
      later(upTo(8 * SECOND), old::resign);
    }
  }

  void later(long delay, Runnable action) {
    events.add(new Event(now + delay, order++, action));
  }

  /** Delivers a message: usually once and soon, but in a storm also never, twice or very late. */
  void send(Runnable delivery) {
    if (mishap("dropped")) {
      return;
    }
    later(mishap("late") ? upTo(12 * SECOND) : upTo(5 * MILLI), delivery);
    if (mishap("doubled")) {
      later(upTo(12 * SECOND), delivery);
    }
  }

  long upTo(long nanos) {
    return 1 + random.nextLong(nanos);
  }

  <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  void count(String what) {
    counts.merge(what, 1, Integer::sum);
  }

  private boolean mishap(String what) {
    boolean happens = stormy() && random.nextDouble() < unreliability;
    if (happens) {
      count(what);
    }
    return happens;
  }
}
