package org.evenmatch.membership;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.MemberTable;

/** Joins the cluster, keeps this node's view current, and searches when the leader falls silent. */
public final class HeartbeatSender implements AutoCloseable {
  /** The last words of a node that is no longer a member. */
  public static final String REMOVED =
      "this node was removed from the cluster; empty its data folder to join anew";

  private static final Duration LATE = Duration.ofMillis(800);
  private static final Duration LOST = Duration.ofSeconds(3);
  private static final Duration RETRY = Duration.ofMillis(200);
  private static final Duration KEEP_WARM = Duration.ofSeconds(20);
  private static final Duration GATEWAY_SILENCE = Duration.ofSeconds(4);
  private static final int SEEDS_AT_ONCE = 5;

  private final LeaderClient link;
  private final DataFolder folder;
  private final Member settings;
  private final boolean returning;
  private final List<String> seeds;
  private final SeedBackoff seedTurns;
  private final BooleanSupplier holdsLog;
  private final LinkMonitor links;
  private final TrafficMonitor traffic =
      new TrafficMonitor(TrafficMonitor.LINUX_COUNTERS, System.nanoTime());
  private final Set<String> foreignSeeds = ConcurrentHashMap.newKeySet();
  private final String boot = Ids.next();
  private final CompletableFuture<Boolean> joined = new CompletableFuture<>();
  private final CompletableFuture<String> expelled = new CompletableFuture<>();
  private final List<Thread> threads = new ArrayList<>();
  private volatile MemberView view = MemberView.EMPTY;
  private volatile int tolerate;
  private volatile boolean serving;
  private volatile Phase phase = Phase.STARTING;

  /** Done from a failed heartbeat until the next good one. */
  private volatile CompletableFuture<Boolean> failed = CompletableFuture.completedFuture(true);

  private volatile long answeredAt = System.nanoTime();
  private volatile String trouble = "looking for the leader";
  private volatile long freeBytes;
  private long warmedAt = System.nanoTime();
  private final RouteBackoff backoff = new RouteBackoff(new SplittableRandom(), System.nanoTime());
  private LeaderRef lastKnown = LeaderRef.NONE;

  /** The id in {@code settings} is ignored: the folder has it. */
  public HeartbeatSender(
      LeaderClient link,
      DataFolder folder,
      Member settings,
      List<String> seeds,
      BooleanSupplier holdsLog) {
    this.link = link;
    this.folder = folder;
    this.settings = settings;
    returning = !folder.hello().cluster().isEmpty();
    this.seeds = seeds;
    this.holdsLog = holdsLog;
    link.setAddresses(settings.address(), seeds);
    links = new LinkMonitor(Thread::startVirtualThread, Address::probe, link::echo);
    List<String> others = seeds.stream().filter(seed -> !seed.equals(settings.address())).toList();
    seedTurns = new SeedBackoff(others, new SplittableRandom(), System.nanoTime());
  }

  public void start() {
    threads.add(Threads.repeatWatched("heartbeat", Duration.ZERO, this::heartbeat));
    threads.add(Threads.repeatWatched("leader-search", RETRY, this::search));
    threads.add(Threads.repeat("link-monitor", LinkMonitor.ROUND, this::checkLinks));
  }

  /** Completes once this node is a member, or fails if the cluster will not have it. */
  public Future<Boolean> joined() {
    return joined;
  }

  /** Completes with the reason once this node is no longer a member. */
  public Future<String> expelled() {
    return expelled;
  }

  /** Tells the others that this node is up. */
  public void serve() {
    serving = true;
    tellAtOnce();
  }

  /** Tells the others that this node has come so far, unless it has come further. */
  public synchronized void reach(Phase next) {
    if (next.compareTo(phase) > 0) {
      phase = next;
      tellAtOnce();
    }
  }

  public Phase phase() {
    return phase;
  }

  /** The heartbeat that the leader is holding would delay the news by up to a period. */
  private void tellAtOnce() {
    Thread.startVirtualThread(() -> link.tryOnce(HeartbeatRequest.OPERATION, nextHeartbeat()));
  }

  public boolean serving() {
    return serving;
  }

  public MemberView view() {
    return view;
  }

  public int tolerate() {
    return tolerate;
  }

  public Peer self() {
    Optional<Peer> seen = view.peer(folder.nodeId());
    String diskFault = folder.disk().fault();
    return new Peer(
        member(),
        boot,
        diskFault == null,
        seen.filter(Peer::voter).isPresent(),
        seen.filter(Peer::draining).isPresent(),
        freeBytes,
        diskFault,
        seen.map(Peer::slow).orElse(null),
        seen.map(Peer::departure).orElse(Departure.NONE));
  }

  /** Whether a leader has been answering. */
  public boolean inContact() {
    return !failed.isDone() && !overdue(LOST);
  }

  /** Why the last heartbeat failed. */
  public String trouble() {
    if (!link.refusal().isEmpty()) {
      return link.refusal();
    }
    return failed.isDone() ? trouble : "the leader does not answer";
  }

  private boolean overdue(Duration time) {
    return Threads.passed(HeartbeatRequest.period(view.peers().size()).plus(time), answeredAt);
  }

  private Member member() {
    return settings.renamed(folder.nodeId(), settings.name());
  }

  private HeartbeatRequest nextHeartbeat() {
    // Every change goes to every node, so small ones are not reported.
    long free = folder.freeBytes();
    if (Math.abs(free - freeBytes) > freeBytes / 8) {
      freeBytes = free;
    }
    return new HeartbeatRequest(
        folder.hello(),
        member(),
        folder.movedFrom(),
        returning,
        boot,
        serving,
        phase,
        holdsLog.getAsBoolean(),
        self().draining(),
        freeBytes,
        Objects.toString(folder.disk().fault(), ""),
        folder.disk().vitals().readings(),
        links.unreached(),
        links.takeDoubted(),
        traffic.quiet(System.nanoTime()),
        failed.isDone(),
        view.digest());
  }

  private void heartbeat() {
    LeaderRef leader = link.known();
    try {
      HeartbeatRequest.Answer answer =
          link.callWithin(
              leader, HeartbeatRequest.OPERATION, nextHeartbeat(), LeaderClient.TIMEOUT);
      if (answer.leader().generation() != leader.generation()) {
        // Only a hint tells whether this node may follow it.
        link.forget(leader);
        link.announce(leader.address(), () -> {});
        throw Failure.notNow("another generation leads at " + leader.address());
      }
      accept(answer);
    } catch (Failure failure) {
      trouble = failure.getMessage();
      failed.complete(true);
      if (failure.kind() == Failure.Kind.BAD_INPUT) {
        joined.completeExceptionally(failure);
      }
      link.awaitNewer(leader, RETRY);
    }
  }

  private void accept(HeartbeatRequest.Answer answer) {
    if (answer.standing() == MemberTable.Standing.REPLACED && !joined.isDone()) {
      folder.renew();
      return;
    }
    if (answer.standing() != MemberTable.Standing.MEMBER) {
      String reason =
          answer.standing() == MemberTable.Standing.REMOVED
              ? REMOVED
              : "another node has joined under the name %s; give this one another name"
                  .formatted(settings.name());
      expelled.complete(reason);
      throw Failure.badInput(reason);
    }
    folder.raiseFormat(answer.version());
    folder
        .ancestry()
        .reach(new Ancestry.Position(answer.leader().generation(), answer.lastChange()));
    if (answer.difference().length > 0) {
      MemberView next = (answer.whole() ? MemberView.EMPTY : view).plus(answer.difference());
      // A node that has expired joins again with its next heartbeat. Its services expect it listed.
      view = joined.isDone() && next.peer(folder.nodeId()).isEmpty() ? view : next;
      List<String> gateways = GatewaySelector.of(folder.nodeId(), view.peers());
      link.reroute(route -> route.among(gateways));
      if (answer.whole()) {
        link.seedCheck().noteFormer(answer.formerAddresses());
      }
      link.seedCheck().noteMembers(view.peers());
    }
    tolerate = answer.tolerate();
    answeredAt = System.nanoTime();
    failed = failed.isDone() ? new CompletableFuture<>() : failed;
    link.learn(answer.leader());
    if (view.peer(folder.nodeId()).isPresent()) {
      joined.complete(true);
    }
  }

  private void search() {
    Threads.await(
        failed,
        HeartbeatRequest.period(view.peers().size()).plus(LATE).minus(Threads.since(answeredAt)));
    rerouteIfStuck();
    boolean late = failed.isDone() || overdue(LATE);
    // Open connections spare the next leader or gateway a TLS handshake with every node.
    if (!late && !Threads.passed(KEEP_WARM, warmedAt)) {
      return;
    }
    warmedAt = System.nanoTime();
    if (!late) {
      link.reroute(LeaderRoute::renewed);
    }
    LeaderRoute route = link.route();
    Set<String> sources = new HashSet<>();
    if (route.gateway().isPresent()) {
      // Gateways ask the voters, who would be swamped if every node did.
      sources.addAll(late ? route.gateway().stream().toList() : route.gateways());
    } else if (view.peers().isEmpty() && !holdsLog.getAsBoolean()) {
      seedTurns.due(link.awaitsNews(), System.nanoTime()).ifPresent(sources::add);
    } else {
      List<Peer> peers = view.peers();
      peers.stream().filter(Peer::voter).forEach(voter -> sources.add(voter.member().address()));
      if (peers.isEmpty() || overdue(LOST)) {
        sources.addAll(someSeeds());
      }
    }
    sources.remove(link.known().address());
    if (!late) {
      announceToSeeds();
    }
    sources.forEach(
        late
            ? source -> link.ask(source, refusal -> metStranger(source, refusal))
            : source -> link.announce(source, () -> {}));
  }

  /** A seed need not be a member at its present address, and so may not be called otherwise. */
  private void announceToSeeds() {
    if (link.known().address().equals(settings.address())) {
      someSeeds().forEach(seed -> link.announce(seed, () -> {}));
    }
  }

  private List<String> someSeeds() {
    List<String> shuffled = new ArrayList<>(seeds);
    Collections.shuffle(shuffled, ThreadLocalRandom.current());
    return shuffled.stream().limit(SEEDS_AT_ONCE).toList();
  }

  private void rerouteIfStuck() {
    if (!link.known().equals(lastKnown)) {
      lastKnown = link.known();
      backoff.restart(System.nanoTime());
      announceToSeeds();
    }
    if (backoff.due(failed.isDone() || overdue(RouteBackoff.FIRST), System.nanoTime())) {
      boolean direct = backoff.mayGoDirect(link.heardWithin(GATEWAY_SILENCE), view.peers().size());
      link.reroute(route -> direct ? route.next() : route.next().renewed());
    }
  }

  private void checkLinks() {
    String nextHop = link.route().gateway().orElse(link.known().address());
    links.round(folder.nodeId(), view.peers(), link.takeTroubled(), nextHop);
  }

  /** A node gives up only if it has no seed left, as another cluster may have taken over a few. */
  private void metStranger(String address, Failure failure) {
    foreignSeeds.add(address);
    if (link.known().equals(LeaderRef.NONE)
        && seeds.stream()
            .allMatch(seed -> seed.equals(settings.address()) || foreignSeeds.contains(seed))) {
      joined.completeExceptionally(failure);
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
