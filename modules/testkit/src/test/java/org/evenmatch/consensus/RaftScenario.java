package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.raftlog.segmented.SlowDisk;
import org.evenmatch.base.Failure;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Threads;
import org.evenmatch.security.Credentials;

/**
 * Writes to five real replicas while faults strike, then heals them and expects them to agree. The
 * seed fixes the sizes, the rates and the order of faults, but not the timing.
 */
final class RaftScenario {
  /** How much a run did. */
  record Tally(int confirmed, int terms, int changes) {
    Tally plus(Tally other) {
      return new Tally(confirmed + other.confirmed, terms + other.terms, changes + other.changes);
    }
  }

  private enum Fault {
    SPLIT,
    ISOLATE_LEADER,
    CUT_ONE_WAY,
    HEAL,
    STALL_DISK,
    STALL_STATE,
    HAND_OVER,
    ELECT,
    REPLACE
  }

  private static final int VOTERS = 5;
  private static final int FAULTS = 40;
  private static final int WRITERS = 8;
  private static final int MOST_VOTERS = 9;
  private static final Duration TICK = Duration.ofMillis(40);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final long seed;
  private final Random random;
  private final ExecutorService background = Executors.newVirtualThreadPerTaskExecutor();
  private final Queue<Throwable> violations = new ConcurrentLinkedQueue<>();
  private final FaultyLinks links;
  private final ReplicaGroup group;
  private final RaftInvariants invariants;
  private final Semaphore writing = new Semaphore(WRITERS);
  private final Semaphore changing = new Semaphore(1);
  private final AtomicInteger changes = new AtomicInteger();

  /** Voters that may have been voted out or never voted in, and so may stop by themselves. */
  private final Set<String> doubtful = ConcurrentHashMap.newKeySet();

  private List<RaftReplica> followers = List.of();
  private int voterCount = VOTERS;
  private int marks;
  private int ticks;

  RaftScenario(long seed, Path dir, Credentials keys) {
    this.seed = seed;
    random = new Random(new SplittableRandom(seed).nextLong());
    links = new FaultyLinks(random.nextLong(), this::inBackground, this::acknowledged);
    ReplicaGroup.Sizes sizes =
        new ReplicaGroup.Sizes(
            oneOf(1, 2, 3, 100),
            oneOf(512, 2048, 8192),
            oneOf(200, 1 << 14),
            oneOf(4, 10, 40),
            oneOf(0, 2, 10));
    group =
        new ReplicaGroup(dir, keys, sizes.andThen(ReplicaGroup::shortenTimeouts), links::connect);
    invariants = new RaftInvariants(group);
  }

  Tally run() {
    try (group) {
      try {
        Voters initialVoters =
            Voters.of(Stream.of("a", "b", "c", "d", "e").map(group::newVoter).toList());
        initialVoters.current().forEach(voter -> group.start(voter, initialVoters));
        strike();
        settle();
      } finally {
        background.shutdownNow();
        links.disconnectAll();
      }
    }
    return new Tally(invariants.confirmedWrites(), invariants.terms(), changes.get());
  }

  private void strike() {
    links.rates(
        new FaultyLinks.Rates(
            oneOf(0.0, 0.02), oneOf(0.0, 0.03), oneOf(0.0, 0.02), oneOf(0.03, 0.2)));
    for (int fault = 0; fault < FAULTS; fault++) {
      inject(oneOf(Fault.values()), new Random(random.nextLong()));
      for (int left = 1 + random.nextInt(8); left > 0; left--) {
        for (RaftReplica leader : group.leaders()) {
          write(leader);
          write(leader);
          if (group.replicas().size() < voterCount) {
            changeVoters(leader);
          }
        }
        tick();
      }
    }
  }

  private void inject(Fault fault, Random choice) {
    List<RaftReplica> alive = group.replicas().stream().filter(RaftReplica::alive).toList();
    RaftReplica any = alive.get(choice.nextInt(alive.size()));
    RaftReplica leader = group.leaders().stream().findAny().orElse(any);
    int millis = 50 + choice.nextInt(1200);
    long salt = choice.nextLong();
    switch (fault) {
      case SPLIT -> links.open((from, to) -> drawn(salt, from, 2) == drawn(salt, to, 2));
      case ISOLATE_LEADER -> links.open(apart(leader, choice.nextBoolean() ? leader : any));
      case CUT_ONE_WAY -> links.open((from, to) -> !drawn(salt, name(from) + to, 4));
      case HEAL -> links.open((_, _) -> true);
      case STALL_DISK ->
          SlowDisk.stall(
              any.division().getRaftLog(),
              new CompletableFuture<>().completeOnTimeout(true, millis, TimeUnit.MILLISECONDS));
      case STALL_STATE -> inBackground(() -> stallState(any, millis / 2));
      case HAND_OVER -> inBackground(() -> leader.handOver(new Voter(any.name().id(), "")));
      case ELECT -> inBackground(() -> any.followed().ifPresent(any::succeed));
      case REPLACE -> voterCount = Math.min(voterCount + 1, MOST_VOTERS);
    }
  }

  /** True for one in so many nodes. */
  private static boolean drawn(long salt, String id, int oneIn) {
    return new SplittableRandom(salt + name(id).hashCode()).nextInt(oneIn) == 0;
  }

  private static String name(String id) {
    return new Voter(id, "").name();
  }

  private static BiPredicate<String, String> apart(RaftReplica one, RaftReplica other) {
    List<String> side = List.of(one.name().id(), other.name().id());
    return (from, to) -> side.contains(from) == side.contains(to);
  }

  private static void stallState(RaftReplica replica, int millis) {
    synchronized (replica.state()) {
      Threads.sleep(Duration.ofMillis(millis));
    }
  }

  private void write(RaftReplica leader) {
    String mark = "mark" + marks++;
    withPermit(
        writing,
        () -> {
          ReplicaGroup.write(leader, mark);
          invariants.confirmed(mark);
        });
  }

  /** Replaces a follower, a stopped one first, in the steps that {@link VoterReconciler} takes. */
  private void changeVoters(RaftReplica leader) {
    Voters voters = leader.settledVoters().orElse(null);
    if (voters == null || leader.leadingTerm().isEmpty()) {
      return;
    }
    SplittableRandom choice = new SplittableRandom(seed * 100 + group.replicas().size());
    List<Voter> others = voters.without(name(leader.name().id())).current();
    Voter drop = stopped(voters).orElse(others.get(choice.nextInt(others.size())));
    boolean adding = voters.current().size() < VOTERS && group.replica(drop).alive();
    String name = !adding && choice.nextBoolean() ? drop.name() : "n" + group.replicas().size();
    withPermit(
        changing,
        () -> {
          if (!adding) {
            doubtful.add(drop.id());
          }
          if (voters.current().size() > VOTERS) {
            leader.changeVoters(voters.without(drop.name()).current());
            return;
          }
          leader.takeSnapshot();
          Voter voter = group.newVoter(name);
          doubtful.add(voter.id());
          group.start(voter, Voters.NONE);
          for (Voters next : voters.stepsTo(voter, adding ? name : drop.name())) {
            leader.changeVoters(next.current());
            changes.incrementAndGet();
          }
          doubtful.remove(voter.id());
        });
  }

  private Optional<Voter> stopped(Voters voters) {
    return voters.all().filter(voter -> !group.replica(voter).alive()).findFirst();
  }

  private void settle() {
    links.rates(FaultyLinks.Rates.NONE);
    links.open((_, _) -> true);
    await("the voters agree", this::agreed);
    // Each follower must count towards a majority, so two at a time are cut off.
    for (int first = 0; first < 4; first += 2) {
      links.open(apart(followers.get(first), followers.get(first + 1)));
      int before = invariants.confirmedWrites();
      await(
          "three voters confirm a write",
          () -> {
            group.leaders().forEach(this::write);
            return invariants.confirmedWrites() > before + 2;
          });
    }
    group.replicas().forEach(invariants::check);
    tick();
  }

  private void await(String what, BooleanSupplier done) {
    long start = System.nanoTime();
    while (!done.getAsBoolean()) {
      assertThat(Threads.passed(TIMEOUT, start))
          .as(() -> what + " once the faults end:\n" + describe())
          .isFalse();
      tick();
    }
  }

  /** Takes the next step towards five live voters with the same log, and checks them then. */
  private boolean agreed() {
    List<RaftReplica> leaders = group.leaders();
    if (leaders.size() != 1 || writing.availablePermits() < WRITERS) {
      return false;
    }
    RaftReplica leader = leaders.getFirst();
    Voters voters = leader.settledVoters().orElse(null);
    if (voters == null || changing.availablePermits() == 0) {
      return false;
    }
    if (voters.current().size() != VOTERS || stopped(voters).isPresent()) {
      changeVoters(leader);
      return false;
    }
    List<RaftReplica> active = voters.all().map(group::replica).toList();
    LogSummary end = leader.summary();
    if (!active.stream().allMatch(voter -> hasAll(voter, end))) {
      return false;
    }
    invariants.checkAtRest(active);
    followers = active.stream().filter(voter -> !voter.equals(leader)).toList();
    return true;
  }

  private static boolean hasAll(RaftReplica voter, LogSummary log) {
    return voter.division().getInfo().getLastAppliedIndex() == log.index()
        && voter.division().getRaftLog().getFlushIndex() == log.index()
        && voter.summary().term() == log.term();
  }

  private void tick() {
    Threads.sleep(TICK);
    List<RaftReplica> replicas = group.replicas();
    invariants.check(replicas.get(ticks++ % replicas.size()));
    for (RaftReplica replica : replicas) {
      String id = replica.name().id();
      boolean listed = replica.voters().current().stream().anyMatch(v -> v.id().equals(id));
      assertThat(replica.alive() || !listed || doubtful.contains(id))
          .as("no voter crashes: %s", id)
          .isTrue();
    }
    Throwable violation = violations.peek();
    if (violation != null) {
      throw new AssertionError(violation.getMessage(), violation);
    }
  }

  private String describe() {
    return group.replicas().stream()
        .map(
            replica ->
                replica.division()
                    + " applied "
                    + replica.division().getInfo().getLastAppliedIndex())
        .collect(Collectors.joining("\n"));
  }

  private void acknowledged(RaftReplica follower, AppendEntriesRequestProto request) {
    try {
      invariants.acknowledged(follower, request);
    } catch (AssertionError e) {
      violations.add(e);
    }
  }

  /** Does the work in the background, unless too much of its kind is under way. */
  private void withPermit(Semaphore permits, Runnable work) {
    if (permits.tryAcquire()) {
      inBackground(
          () -> {
            try {
              work.run();
            } finally {
              permits.release();
            }
          });
    }
  }

  private void inBackground(Runnable work) {
    try {
      background.execute(
          () -> {
            try {
              work.run();
            } catch (Failure _) {
              // Any request may be refused.
            } catch (AssertionError | RuntimeException e) {
              violations.add(e);
            }
          });
    } catch (RejectedExecutionException _) {
      // The run is over.
    }
  }

  @SafeVarargs
  private <T> T oneOf(T... options) {
    return options[random.nextInt(options.length)];
  }
}
