package org.evenmatch.membership;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.evenmatch.membership.Address.Reach;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.MembershipTracker.Contact;
import org.evenmatch.metadata.Member;

/** Drives a real failure detector on a fake clock. Member 0 leads, and the first five vote. */
final class SimulatedMembers {
  /** A member's faults. Times are milliseconds. */
  static final class Node {
    Reach port = Reach.ACCEPTS;
    long roundTrip;
    long pausedUntil;
    boolean sendsHeartbeats = true;
    boolean quiet = true;
    String diskFault = "";
    Vitals.Readings readings = Vitals.Readings.SOUND;

    /** By member, since when its echoes have failed. */
    final Map<Integer, Long> unreachedSince = new HashMap<>();

    private long nextHeartbeatAt;
  }

  private record Event(long at, Runnable action) {}

  static final long FOREVER = Long.MAX_VALUE / 2;
  private static final Set<String> VOTERS = Set.of("0", "1", "2", "3", "4");
  private static final long STEP = 25;

  final Random random = new Random(1);
  final Set<Integer> everDown = new TreeSet<>();
  final Set<Integer> everAvoided = new TreeSet<>();
  final Set<Integer> checked = new TreeSet<>();
  long now;

  private final List<Member> members;
  private final List<Node> nodes;
  private final FailureDetector detector;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at));
  private final long period;
  private long nextTickAt;

  SimulatedMembers(int count) {
    this(count, 0);
  }

  SimulatedMembers(int count, int lastLeader) {
    this(count, lastLeader, count);
  }

  /** The members from {@code storage} on are compute nodes. */
  SimulatedMembers(int count, int lastLeader, int storage) {
    members =
        IntStream.range(0, count)
            .mapToObj(
                i ->
                    new Member(
                        "" + i,
                        "" + i,
                        i + ":1",
                        "",
                        1,
                        1,
                        i < storage ? Member.Role.STORAGE : Member.Role.COMPUTE))
            .toList();
    nodes = members.stream().map(_ -> new Node()).toList();
    period = HeartbeatRequest.period(count).toMillis();
    nodes.forEach(node -> node.nextHeartbeatAt = random.nextLong(500));
    List<Peer> peers =
        members.stream().map(m -> new Peer(m, m.id(), true, false, false, 0)).toList();
    detector =
        new FailureDetector(
            () -> now * 1_000_000, "0:1", lastLeader + ":1", 2, peers, Duration.ZERO);
  }

  Node node(int index) {
    return nodes.get(index);
  }

  void kill(int index) {
    node(index).port = Reach.REFUSES;
    node(index).pausedUntil = FOREVER;
  }

  void pause(int index, long millis) {
    node(index).pausedUntil = now + millis;
  }

  void cut(int from, int to) {
    node(from).unreachedSince.put(to, now);
  }

  boolean up(int index) {
    return detector.describe(members.get(index), false).up();
  }

  Peer peer(int index) {
    return detector.describe(members.get(index), false);
  }

  List<Integer> down() {
    return IntStream.range(0, nodes.size()).filter(i -> !up(i)).boxed().toList();
  }

  Contact contact(int index) {
    Peer peer = detector.describe(members.get(index), false);
    return detector.contacts(List.of(peer)).values().iterator().next();
  }

  void run(long millis) {
    long end = now + millis;
    while (now < end) {
      step();
    }
  }

  /** The milliseconds until the condition holds, or a minute. */
  long timeUntil(BooleanSupplier condition) {
    long start = now;
    while (!condition.getAsBoolean() && now - start < 60_000) {
      step();
    }
    return now - start;
  }

  private void step() {
    now += STEP;
    if (now < node(0).pausedUntil) {
      return;
    }
    // The tick comes first, as it may after a pause, with all heartbeats still unread.
    if (now >= nextTickAt) {
      nextTickAt = now + FailureDetector.tickPeriod(nodes.size()).toMillis();
      detector.tick(members, VOTERS).forEach(this::start);
      everDown.addAll(down());
      IntStream.range(0, nodes.size()).filter(i -> peer(i).avoided()).forEach(everAvoided::add);
    }
    while (!events.isEmpty() && events.element().at <= now) {
      events.remove().action.run();
    }
    for (int i = 0; i < nodes.size(); i++) {
      Node node = node(i);
      if (now >= node.nextHeartbeatAt && now >= node.pausedUntil && node.sendsHeartbeats) {
        node.nextHeartbeatAt = now + period - STEP + node.roundTrip;
        detector.heard(heartbeat(i));
      }
    }
  }

  private HeartbeatRequest heartbeat(int index) {
    Map<String, Integer> ages = new HashMap<>();
    node(index).unreachedSince.forEach((to, since) -> ages.put("" + to, (int) (now - since)));
    int next = (index + 1) % nodes.size();
    boolean doubts =
        node(next).port != Reach.ACCEPTS
            || node(next).roundTrip > HeartbeatRequest.promptMillis(nodes.size());
    return new HeartbeatRequest(
        Hello.of("c"),
        members.get(index),
        "",
        false,
        "" + index,
        true,
        Phase.READY,
        false,
        false,
        0,
        node(index).diskFault,
        node(index).readings,
        ages,
        doubts ? "" + next : "",
        node(index).quiet,
        false,
        0);
  }

  private void start(FailureDetector.Check check) {
    int index = Integer.parseInt(check.member().id());
    Node node = node(index);
    checked.add(index);
    Reach reach = node.roundTrip > 4000 ? Reach.SILENT : node.port;
    Duration took = Duration.ofMillis(reach == Reach.SILENT ? 4000 : node.roundTrip);
    if (check.probe()) {
      events.add(new Event(now + took.toMillis(), () -> detector.probed(check, reach, took)));
    }
    if (check.call() && node.port == Reach.ACCEPTS) {
      long at = Math.max(now, node.pausedUntil) + node.roundTrip;
      events.add(new Event(at, () -> detector.answered(check.member())));
    }
  }
}
