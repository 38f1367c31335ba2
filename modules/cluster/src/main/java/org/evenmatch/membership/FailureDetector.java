package org.evenmatch.membership;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.MembershipTracker.Contact;
import org.evenmatch.metadata.Member;
import org.jspecify.annotations.Nullable;

/**
 * Decides which members count as up. It does no I/O: it takes heartbeats and the results of the
 * checks that it asks for.
 *
 * <p>Overload must not look like failure. So its clock stops while this process does not run, its
 * time-outs grow with the delays that it sees, and a dead link counts only between two members that
 * have been on time for as long, in one stretch or in several. All times are milliseconds.
 */
final class FailureDetector {
  private enum State {
    /** Not heard of yet, or its services do not run yet. */
    STARTING,
    ALIVE,
    /** Its heartbeat is late, so it is called directly. It still counts as up. */
    SUSPECT,
    /** Its port refuses, or it has not answered that call. */
    DOWN
  }

  /**
   * What to try on a member.
   *
   * @param probe whether to open a bare connection
   * @param call whether to call its process, which also tells it who leads
   */
  record Check(Member member, boolean probe, boolean call, long startedAt) {}

  static final long NEVER = Long.MAX_VALUE / 4;
  private static final long LONG_AGO = -NEVER;
  private static final long SUSPECT_AFTER = 1500;

  /** A direct call may take this long, and a heartbeat period more. */
  private static final long ANSWER = 2500;

  static final long CHECK_EVERY = 1000;

  /** Time-outs grow by twice the recent lateness, which counts up to here. */
  private static final long MOST_LATENESS = 7500;

  /** A late heartbeat is forgotten after so many times its lateness. */
  private static final int MEMORY = 4;

  /** A full link's queue can delay a probe this long, and a load through it must not be closed. */
  private static final long QUEUEING = 1000;

  /** To a leader that is behind, everyone looks late. Checking all would put it further behind. */
  private static final int CHECKS_PER_TICK = 5;

  /** One in so many storage nodes may be late by chance. */
  private static final int STORAGE_LOST = 20;

  /** One in so many of all members may be, as cheap machines are taken away in numbers. */
  private static final int MEMBERS_LOST = 3;

  private final LinkJudge links = new LinkJudge();
  private final LongSupplier nanoClock;
  private final String self;
  private final int tolerate;
  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private final long firstDueAt;
  private long readAt;
  private long now;
  private long stalledAt = LONG_AGO;

  /** When a member was last heard for the first time. */
  private long arrivedAt;

  /**
   * Starts from the view that the last leader published.
   *
   * @param self this node's address
   * @param predecessor the last leader's, which has probably failed and so is checked at once
   * @param grace the time that members need to find this leader
   */
  FailureDetector(
      LongSupplier nanoClock,
      String self,
      String predecessor,
      int tolerate,
      List<Peer> inherited,
      Duration grace) {
    this.nanoClock = nanoClock;
    this.self = self;
    this.tolerate = tolerate;
    firstDueAt = grace.toMillis();
    readAt = nanoClock.getAsLong() / 1_000_000;
    for (Peer peer : inherited) {
      Entry entry = entry(peer.member());
      entry.boot = peer.boot();
      entry.freeBytes = peer.freeBytes();
      entry.judge = new OutlierJudge(peer.slow());
      entry.state = peer.up() ? State.ALIVE : peer.boot().isEmpty() ? State.STARTING : State.DOWN;
    }
    for (Entry entry : entries.values()) {
      if (entry.member.address().equals(predecessor) && !entry.leads()) {
        entry.state = entry.running() ? State.SUSPECT : entry.state;
        entry.slowSince = CHECK_EVERY - linkTimeout();
        entry.checkedAt = -CHECK_EVERY;
      }
    }
  }

  /** The pause between two calls of {@link #tick}. */
  static Duration tickPeriod(int members) {
    return Duration.ofMillis(Math.max(25, members / 2));
  }

  /** When hundreds of nodes start to send at once, a first packet can take seconds. */
  static Duration linkTimeout(int members) {
    return Duration.ofSeconds(Math.min(4 + members / 20, 20));
  }

  synchronized void heard(HeartbeatRequest heartbeat) {
    advance();
    Entry entry = entry(heartbeat.member());
    arrivedAt = entry.heardAt < 0 ? now : arrivedAt;
    if (!entry.boot.equals(heartbeat.boot())) {
      entry = new Entry(heartbeat.member());
      entry.boot = heartbeat.boot();
      entry.voter = entry(heartbeat.member()).voter;
      entries.put(heartbeat.member().id(), entry);
    } else if (entry.heardAt >= 0) {
      long lateness = Math.min(now - entry.dueAt, MOST_LATENESS);
      entry.forgivenAt = Math.max(entry.forgivenAt, now + MEMORY * lateness);
    }
    if (entry.state == State.DOWN && !entry.slow) {
      entry.slowSince = NEVER;
      entry.unreachedSince = NEVER;
    }
    // Heartbeats can overtake each other, and a process never stops serving.
    if (entry.state != State.ALIVE && (heartbeat.serving() || entry.running())) {
      entry.state = State.ALIVE;
      entry.aliveSince = now;
    } else if (!entry.running()) {
      entry.state = State.STARTING;
    }
    entry.heardAt = now;
    entry.dueAt = now + HeartbeatRequest.period(entries.size()).toMillis();
    entry.calledAt = NEVER;
    entry.freeBytes = heartbeat.freeBytes();
    entry.diskFault = heartbeat.diskFault();
    entry.readings = heartbeat.readings();
    entry.judge.heard(
        heartbeat.readings(),
        entry.judge.doubts(heartbeat.readings()) ? readingsBeside(entry) : List.of(),
        now);
    entry.holdsLog = heartbeat.holdsLog();
    entry.quiet = heartbeat.quiet();
    entry.unreached = heartbeat.unreached();
    find(heartbeat.doubted()).ifPresent(other -> other.doubted = true);
  }

  /** A storage node is compared with those that have files to read and a log to sync. */
  private List<Vitals.Readings> readingsBeside(Entry entry) {
    return entries.values().stream()
        .filter(other -> !other.equals(entry) && other.running())
        .filter(other -> other.stores() || !entry.stores())
        .map(other -> other.readings)
        .filter(Objects::nonNull)
        .toList();
  }

  synchronized void probed(Check check, Address.Reach reach, Duration roundTrip) {
    advance();
    Entry entry = entries.get(check.member.id());
    if (entry == null) {
      return;
    }
    if (reach == Address.Reach.ACCEPTS) {
      entry.unreachedSince = NEVER;
      entry.slow = roundTrip.toMillis() > HeartbeatRequest.promptMillis(entries.size());
      boolean queueing = roundTrip.toMillis() < QUEUEING && !entry.quiet && !entry.excluded;
      entry.slowSince = entry.slow && !queueing ? entry.slowSince : NEVER;
    } else if (reach == Address.Reach.REFUSES
        && entry.heardAt <= check.startedAt
        && (entry.heardAt < 0 || now >= entry.dueAt)) {
      entry.state = State.DOWN;
    }
  }

  /** Takes the answer to a direct call. */
  synchronized void answered(Member member) {
    find(member.id()).ifPresent(entry -> entry.calledAt = NEVER);
  }

  /** Acts on the time that has passed, and returns the checks to start now. */
  synchronized List<Check> tick(Collection<Member> members, Set<String> voters) {
    advance();
    members.forEach(member -> entry(member).update(member, voters.contains(member.name())));
    if (entries.size() > members.size()) {
      entries.keySet().retainAll(new HashSet<>(members.stream().map(Member::id).toList()));
    }
    long common =
        Math.max(
            commonLateness(entries.values().stream().filter(Entry::stores).toList(), STORAGE_LOST),
            commonLateness(entries.values(), MEMBERS_LOST));
    entries.values().forEach(entry -> entry.expire(common));
    links.exclude(entries.values(), tolerate, linkTimeout() + 2 * common, now);
    return entries.values().stream()
        .filter(Entry::needsCheck)
        .sorted(
            Comparator.comparing((Entry entry) -> !entry.newSuspect)
                .thenComparingLong(entry -> entry.checkedAt))
        .limit(CHECKS_PER_TICK)
        .map(Entry::startCheck)
        .toList();
  }

  /** More late members than may fail together have a common cause: load, a gateway or this node. */
  private long commonLateness(Collection<Entry> members, int oneIn) {
    return members.stream()
        .map(Entry::lateness)
        .filter(lateness -> lateness > 0)
        .sorted(Comparator.reverseOrder())
        .skip(Math.max(tolerate, members.stream().filter(Entry::running).count() / oneIn))
        .findFirst()
        .orElse(0L);
  }

  synchronized Peer describe(Member member, boolean draining) {
    Entry entry = entry(member);
    String fault = entry.running() && !entry.diskFault.isEmpty() ? entry.diskFault : null;
    return new Peer(
        member,
        entry.boot,
        entry.up(),
        entry.voter,
        draining,
        entry.freeBytes,
        fault,
        entry.slowness(),
        Departure.NONE);
  }

  /** How well calls go with each of the members. Load is no excuse here. */
  synchronized Map<Peer, Contact> contacts(List<Peer> peers) {
    String boot =
        entries.values().stream().filter(Entry::leads).map(e -> e.boot).findAny().orElse("");
    Map<Peer, Contact> contacts = HashMap.newHashMap(peers.size());
    for (Peer peer : peers) {
      Entry entry = entries.get(peer.member().id());
      contacts.put(peer, entry == null ? Contact.LOST : entry.contact(boot));
    }
    return contacts;
  }

  /** Whether some member may be about to come up: it is starting, or nothing is known of it. */
  synchronized boolean awaitsMembers() {
    return entries.values().stream()
        .anyMatch(e -> e.state == State.STARTING && (e.boot.isEmpty() || !e.late()));
  }

  synchronized boolean running(String id) {
    return find(id).filter(Entry::running).isPresent();
  }

  synchronized boolean holdsLog(String id) {
    return find(id).filter(entry -> entry.running() && entry.holdsLog).isPresent();
  }

  /** Time in which this process did not run is nobody else's silence. */
  private void advance() {
    long elapsed = nanoClock.getAsLong() / 1_000_000 - readAt;
    readAt += elapsed;
    now += Math.min(elapsed, Math.max(250, 2 * tickPeriod(entries.size()).toMillis()));
    stalledAt = elapsed > SUSPECT_AFTER ? now : stalledAt;
  }

  private long answerTimeout() {
    return ANSWER + HeartbeatRequest.period(entries.size()).toMillis();
  }

  private long linkTimeout() {
    return linkTimeout(entries.size()).toMillis();
  }

  private Optional<Entry> find(String id) {
    return Optional.ofNullable(entries.get(id));
  }

  private Entry entry(Member member) {
    return entries.computeIfAbsent(member.id(), _ -> new Entry(member));
  }

  /** What is known of one member's process. */
  final class Entry implements DeadLink.End {
    Member member;
    String boot = "";
    private State state = State.STARTING;
    boolean voter;

    /** Whether it counts as down for its links. That lasts while it is not ALIVE. */
    boolean excluded;

    OutlierJudge judge = new OutlierJudge(null);

    /** Whether it is a suspect, and far later than it and the others have lately been. */
    boolean silent;

    // From its last heartbeat.
    Vitals.@Nullable Readings readings;
    long freeBytes;
    String diskFault = "";
    boolean holdsLog;
    boolean quiet;
    Map<String, Integer> unreached = Map.of();

    long heardAt = -1;
    long dueAt = firstDueAt;
    long aliveSince;
    long forgivenAt;

    // From this node's checks. Each time is that of the first check since the last success.
    long calledAt = NEVER;
    long unreachedSince = NEVER;
    long slowSince = NEVER;
    long checkedAt = LONG_AGO;
    boolean slow;
    boolean doubted;

    /** Its time-out starts with the first call, so that goes before other checks. */
    boolean newSuspect;

    Entry(Member member) {
      this.member = member;
    }

    void update(Member latest, boolean votes) {
      member = latest;
      voter = votes;
    }

    @Override
    public boolean stores() {
      return member.stores();
    }

    @Override
    public boolean leads() {
      return member.address().equals(self);
    }

    boolean alive() {
      return state == State.ALIVE;
    }

    boolean running() {
      return state == State.ALIVE || state == State.SUSPECT;
    }

    boolean up() {
      return running() && !excluded && diskFault.isEmpty();
    }

    @Nullable Slowness slowness() {
      return !up() ? null : silent && !alive() ? Slowness.ANSWERS : judge.verdict();
    }

    boolean late() {
      return now - dueAt > HeartbeatRequest.promptMillis(entries.size());
    }

    boolean onTime() {
      return alive() && !late();
    }

    boolean unreachable() {
      return Math.min(now, checkedAt + CHECK_EVERY) - unreachedSince > ANSWER;
    }

    /** For how long probes have been slow or lost. Time without probes proves nothing. */
    long slowFor() {
      return Math.min(now, checkedAt + CHECK_EVERY) - slowSince;
    }

    boolean prompt() {
      return !slow && !unreachable();
    }

    Contact contact(String leaderBoot) {
      boolean lost =
          unreachable()
              || now - dueAt > SUSPECT_AFTER + answerTimeout()
              || unreached.getOrDefault(leaderBoot, 0) >= linkTimeout();
      return lost ? Contact.LOST : slow ? Contact.SLOW : Contact.PROMPT;
    }

    /** Whether it has been on time for so long. */
    boolean steady(long time) {
      return state == State.ALIVE && now - (leads() ? stalledAt : aliveSince) >= time;
    }

    long pastLateness() {
      return (forgivenAt - now) / MEMORY;
    }

    long lateness() {
      return running() ? Math.min(Math.max(pastLateness(), now - dueAt), MOST_LATENESS) : 0;
    }

    void expire(long commonLateness) {
      // One that this leader has never heard was probably lost together with the last.
      long suspectAfter = heardAt < 0 ? CHECK_EVERY / 2 : SUSPECT_AFTER;
      long allowance = 2 * Math.max(commonLateness, pastLateness());
      long timeout = answerTimeout() - (heardAt < 0 ? ANSWER : 0) + allowance;
      silent = !alive() && (silent || (heardAt >= 0 && now - dueAt > suspectAfter + allowance));
      if (state == State.ALIVE && now - dueAt > suspectAfter) {
        state = State.SUSPECT;
        newSuspect = true;
      }
      boolean rollCall = heardAt < 0 && now - arrivedAt < timeout;
      // One that answers is still of no use if it cannot call.
      if (state == State.SUSPECT
          && !rollCall
          && (now - calledAt > timeout || now - dueAt > suspectAfter + timeout + linkTimeout())) {
        state = State.DOWN;
      }
    }

    /** Voters are always probed, since the leader judges its own links by them. */
    boolean needsCheck() {
      newSuspect &= state == State.SUSPECT;
      return running()
          ? (newSuspect || now - checkedAt >= (late() ? CHECK_EVERY / 2 : CHECK_EVERY))
              && (voter || doubted || slowSince != NEVER || late() || state == State.SUSPECT)
          : Math.min(now - checkedAt, now - dueAt) > answerTimeout();
    }

    Check startCheck() {
      if (running()) {
        slowSince = now - checkedAt > answerTimeout() ? now : Math.min(slowSince, now);
        unreachedSince = Math.min(unreachedSince, now);
      }
      checkedAt = now;
      doubted = false;
      newSuspect = false;
      calledAt = state == State.SUSPECT ? Math.min(calledAt, now) : calledAt;
      return new Check(member, running(), state != State.ALIVE, now);
    }

    @Override
    public String toString() {
      return member.name();
    }
  }
}
