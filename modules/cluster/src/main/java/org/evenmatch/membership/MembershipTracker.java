package org.evenmatch.membership;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.MemberTable;
import org.evenmatch.metadata.member.AdmitMember;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's side of heartbeats: it admits members, checks on them and publishes the view. */
public final class MembershipTracker implements AutoCloseable {
  /** How well calls go, both ways, between the leader and a member, the best first. */
  public enum Contact {
    PROMPT,
    SLOW,
    LOST
  }

  private static final Logger LOG = LoggerFactory.getLogger(MembershipTracker.class);
  private static final int VIEWS_KEPT = 32;

  /** A member whose round trip is longer than this is out of reach, even if all are. */
  private static final int PROBE_MILLIS = 4000;

  /** A new leader may need a TLS handshake with every member that calls it directly. */
  private static final Duration GRACE_PER_CALLER = Duration.ofMillis(15);

  /** One may still be on its way when its process has ended. */
  private static final int HEARTBEATS_OF_AN_ORIGINAL = 2;

  private final Leadership leadership;
  private final LeaderRef self;
  private final Hello hello;
  private final LeaderClient link;
  private final Supplier<Set<String>> voterNames;
  private final BiFunction<Address, Integer, Address.Reach> prober;
  private final int tolerate;
  private final List<String> formerAddresses;
  private final FailureDetector detector;
  private final Departures departures;
  private final LinkedHashMap<Long, MemberView> recent = new LinkedHashMap<>();

  /** By a member's id and another process that claims it, the member's heartbeats since. */
  private final Map<String, Map<String, Integer>> claims = new ConcurrentHashMap<>();

  /** When each member's last heartbeat came, or when this leader first listed it. */
  private final Map<String, Long> heardAt = new ConcurrentHashMap<>();

  private volatile PublishedView published = new PublishedView(MemberView.EMPTY);
  private volatile boolean awaitsMembers;
  private volatile boolean closed;
  private volatile int version;

  /**
   * Takes over from the view that this node had as a follower.
   *
   * @param prober takes a limit in milliseconds
   */
  public MembershipTracker(
      Leadership leadership,
      LeaderRef self,
      Hello hello,
      LeaderClient link,
      Supplier<Set<String>> voterNames,
      MemberView inherited,
      BiFunction<Address, Integer, Address.Reach> prober) {
    this.prober = prober;
    this.leadership = leadership;
    this.self = self;
    this.hello = hello;
    this.link = link;
    this.voterNames = voterNames;
    this.tolerate = leadership.read(state -> state.members().tolerate());
    formerAddresses = leadership.read(state -> state.members().formerAddresses());
    int gateways = GatewaySelector.among(inherited.peers()).size();
    int callers = gateways > 0 ? gateways : leadership.read(state -> state.members().all().size());
    detector =
        new FailureDetector(
            System::nanoTime,
            self.address(),
            link.known().address(),
            tolerate,
            inherited.peers(),
            GRACE_PER_CALLER.multipliedBy(callers));
    departures = new Departures(leadership::now, inherited.peers());
    recent.put(inherited.digest(), inherited);
    refresh();
  }

  public MemberView view() {
    return published.view();
  }

  /** Whether some member may be about to come up: it is starting, or nothing is known of it. */
  public boolean awaitsMembers() {
    return awaitsMembers;
  }

  public Map<Peer, Contact> contacts() {
    return detector.contacts(view().peers());
  }

  /** Whether the member's last heartbeat said that it has a Raft log. */
  public boolean holdsLog(String id) {
    return detector.holdsLog(id);
  }

  /** A member that counts as down for its disk or its links still sends heartbeats. */
  public boolean isSilentFor(String id, Duration time) {
    Long heard = heardAt.get(id);
    return heard != null && Threads.passed(time, heard);
  }

  /** Does not wait. */
  public CompletableFuture<HeartbeatRequest.Answer> heartbeat(HeartbeatRequest heartbeat) {
    Member member = heartbeat.member();
    heartbeat.hello().check("node " + member.name(), hello, "the cluster's leader");
    if (view().peer(member.id()).filter(peer -> peer.member().equals(member)).isPresent()) {
      return hold(heartbeat);
    }
    return CompletableFuture.supplyAsync(() -> admit(heartbeat), Thread::startVirtualThread)
        .thenCompose(
            standing ->
                standing == MemberTable.Standing.MEMBER
                    ? hold(heartbeat)
                    : CompletableFuture.completedFuture(
                        new HeartbeatRequest.Answer(
                            standing, self, tolerate, version, 0, false, List.of(), new byte[0])));
  }

  private CompletableFuture<HeartbeatRequest.Answer> hold(HeartbeatRequest heartbeat) {
    PublishedView before = published;
    detector.heard(heartbeat);
    departures.heard(
        heartbeat.member().id(),
        heartbeat.boot(),
        heartbeat.phase(),
        heartbeat.diskFault().isEmpty());
    heardAt.put(heartbeat.member().id(), System.nanoTime());
    Map<String, Integer> claimants = claims.get(heartbeat.member().id());
    if (claimants != null) {
      claimants.replaceAll((_, heard) -> Math.min(heard + 1, HEARTBEATS_OF_AN_ORIGINAL));
    }
    boolean noNews =
        before.view().digest() == heartbeat.view()
            || before.view().peer(heartbeat.member().id()).isEmpty();
    return noNews && !heartbeat.urgent()
        ? before.hold().thenApply(_ -> answer(heartbeat.view()))
        : CompletableFuture.completedFuture(answer(heartbeat.view()));
  }

  private MemberTable.Standing admit(HeartbeatRequest heartbeat) {
    Member member = heartbeat.member();
    if (leadership.read(state -> state.members().find(member.id())).equals(Optional.of(member))) {
      return MemberTable.Standing.MEMBER;
    }
    Optional<MemberTable.Standing> departure =
        leadership.read(state -> state.members().departure(member));
    if (departure.isPresent()) {
      return departure.get();
    }
    // Taking a name may discard its holder's copies, so a node that is up keeps its name.
    Optional<Member> holder =
        leadership
            .read(state -> state.members().named(member.name()))
            .filter(other -> !other.address().equals(member.address()))
            .filter(other -> detector.running(other.id()));
    if (holder.isPresent()) {
      // The table has forgotten a replaced compute node, which must not wait for its chance.
      if (heartbeat.returning()
          && !member.stores()
          && provesAlive(holder.get(), heartbeat.boot())) {
        return MemberTable.Standing.NAME_LOST;
      }
      throw Failure.notNow(
          "the name " + member.name() + " is in use by the node at " + holder.get().address());
    }
    Optional<Member> original =
        leadership
            .read(state -> state.members().find(member.id()))
            .filter(other -> !other.address().equals(member.address()))
            .filter(other -> detector.running(other.id()));
    if (original.isPresent()) {
      throw refuseCopy(original.get(), heartbeat.boot());
    }
    claims.remove(member.id());
    boolean forgotten = leadership.read(state -> state.members().known(member.id()).isEmpty());
    String former = heartbeat.movedFrom();
    if (forgotten && leadership.read(state -> state.members().wasRemoved(former))) {
      return MemberTable.Standing.REMOVED;
    }
    boolean draining =
        heartbeat.draining() || leadership.read(state -> state.members().draining(former));
    return Threads.get(leadership.propose(new AdmitMember(member, forgotten && draining)));
  }

  /** A node that has just moved also counts as running at its old address, but is silent there. */
  private boolean provesAlive(Member original, String boot) {
    int heard =
        claims
            .computeIfAbsent(original.id(), _ -> new ConcurrentHashMap<>())
            .computeIfAbsent(boot, _ -> 0);
    return heard >= HEARTBEATS_OF_AN_ORIGINAL;
  }

  private Failure refuseCopy(Member original, String boot) {
    return !provesAlive(original, boot)
        ? Failure.notNow(
            "waiting to see whether the data folder has moved, or is a copy of that of %s at %s"
                .formatted(original.name(), original.address()))
        : Failure.badInput(
            "the data folder is a copy of that of %s, which is in use at %s; a new node needs an empty one"
                .formatted(original.name(), original.address()));
  }

  private HeartbeatRequest.Answer answer(long theirs) {
    if (closed) {
      throw Failure.notNow("the cluster has no leader");
    }
    PublishedView current = published;
    if (current.view().digest() == theirs) {
      return new HeartbeatRequest.Answer(
          MemberTable.Standing.MEMBER,
          self,
          tolerate,
          version,
          leadership.lastChange(),
          false,
          List.of(),
          new byte[0]);
    }
    MemberView base;
    synchronized (recent) {
      base = recent.getOrDefault(theirs, MemberView.EMPTY);
    }
    return new HeartbeatRequest.Answer(
        MemberTable.Standing.MEMBER,
        self,
        tolerate,
        version,
        leadership.lastChange(),
        base.peers().isEmpty(),
        base.peers().isEmpty() ? formerAddresses : List.of(),
        current.since(base));
  }

  /** Waits a moment, longer in a large cluster, and publishes what has changed. */
  public void tick() {
    Threads.sleep(FailureDetector.tickPeriod(view().peers().size()));
    refresh();
  }

  private void refresh() {
    Set<String> voters = voterNames.get();
    boolean awaited = detector.awaitsMembers();
    List<Peer> peers = new ArrayList<>();
    // Under the state's lock, no member joins and is heard unseen by this tick.
    List<FailureDetector.Check> checks =
        leadership.read(
            state -> {
              MemberTable table = state.members();
              version = table.clusterVersion();
              List<FailureDetector.Check> due = detector.tick(table.all(), voters);
              table
                  .all()
                  .forEach(
                      m ->
                          peers.add(
                              departures.describe(detector.describe(m, table.draining(m.id())))));
              return due;
            });
    checks.forEach(this::start);
    MemberView last = view();
    if (peers.size() != last.peers().size()
        || peers.stream().anyMatch(p -> !last.peer(p.member().id()).equals(Optional.of(p)))) {
      publish(new MemberView(peers));
    }
    awaitsMembers = awaited || detector.awaitsMembers();
  }

  private void start(FailureDetector.Check check) {
    Member member = check.member();
    if (check.call()) {
      link.announce(member.address(), () -> detector.answered(member));
    }
    if (check.probe()) {
      Thread.startVirtualThread(
          () -> {
            Address address = Address.parse(member.address());
            long start = System.nanoTime();
            Address.Reach reach = prober.apply(address, PROBE_MILLIS);
            detector.probed(check, reach, Threads.since(start));
          });
    }
  }

  private void publish(MemberView next) {
    departures.retain(id -> next.peer(id).isPresent());
    heardAt.keySet().removeIf(id -> next.peer(id).isEmpty());
    next.peers().forEach(peer -> heardAt.putIfAbsent(peer.member().id(), System.nanoTime()));
    synchronized (recent) {
      recent.putLast(next.digest(), next);
      if (recent.size() > VIEWS_KEPT) {
        recent.pollFirstEntry();
      }
    }
    PublishedView last = published;
    // Free space changes all the time in a large cluster, so it waits for the next heartbeat.
    if (next.sameButForSpace(last.view())) {
      published = last.succeededBy(next);
    } else {
      published = new PublishedView(next);
      last.release();
    }
    for (Peer peer : next.peers()) {
      if (last.view().peer(peer.member().id()).filter(old -> old.up() != peer.up()).isPresent()) {
        LOG.info("node {} is {}", peer.member().name(), peer.up() ? "up" : "down");
      }
      Slowness before = last.view().peer(peer.member().id()).map(Peer::slow).orElse(null);
      if (peer.slow() != null && peer.slow() != before) {
        LOG.warn(
            "node {} is avoided, as its {} are slow", peer.member().name(), peer.slow().label());
      } else if (before != null && peer.slow() == null && peer.up()) {
        LOG.info("node {} is no longer slow", peer.member().name());
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    published.release();
  }
}
