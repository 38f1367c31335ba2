package org.evenmatch.execution.coordinator;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.Waits;
import org.evenmatch.execution.worker.InProcessTasks;
import org.evenmatch.files.FileSource;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.StateReader;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.order.OwnJobs;
import org.evenmatch.task.Flow;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a voter ready to lead. Now and then it plays a run of a followed data set beside the
 * leader, as a {@link Rehearsal}. So its first rounds as leader find the code compiled, the lists
 * decoded and the connections open. See journal/after-a-loss.md.
 */
public final class Standby {
  /**
   * The system property for the fewest members with which voters rehearse. In a smaller cluster
   * they need their cores for tasks, and those tasks keep them warm. Lower it where voters have
   * cores to spare.
   */
  static final String FROM_MEMBERS = "evenmatch.rehearseFrom";

  private static final Logger LOG = LoggerFactory.getLogger(Standby.class);
  static final int USUAL_FROM_MEMBERS = 45;
  private static final Duration GLANCE = Duration.ofMillis(100);
  private static final Duration IDLE = Duration.ofSeconds(5);
  private static final Duration LONGEST = Duration.ofSeconds(20);

  /** A kind of run rests for a multiple of its last rehearsal: one more for each second so far. */
  private static final int FIRST_REST = 4;

  private static final int MOST_REST = 30;

  private record Rest(long until, long rehearsedNanos) {}

  private final Cluster cluster;
  private final Map<String, FlowFactory> flows;
  private final Supplier<Rehearsal> rehearsals;
  private final LongSupplier nanoClock;
  private final LocatedBatches batches = new LocatedBatches();
  private final Map<String, Rest> restByKind = new HashMap<>();
  private boolean dispatcherIsWarm;

  Standby(
      Cluster cluster,
      Map<String, FlowFactory> flows,
      Supplier<Rehearsal> rehearsals,
      LongSupplier nanoClock) {
    this.cluster = cluster;
    this.flows = flows;
    this.rehearsals = rehearsals;
    this.nanoClock = nanoClock;
  }

  /** Works until the thread is interrupted. */
  public static Thread start(
      Cluster cluster,
      FileSource files,
      MemoryBudget budget,
      InProcessTasks inProcess,
      Map<String, FlowFactory> flows) {
    Supplier<Rehearsal> rehearsals =
        () -> new Rehearsal(cluster.self().member(), files, budget, inProcess);
    Standby standby = new Standby(cluster, flows, rehearsals, System::nanoTime);
    return Threads.repeat("standby", Duration.ZERO, () -> Threads.sleep(standby.step()));
  }

  /** Rehearses a run if one is due, and returns the pause before the next step. */
  Duration step() {
    StateReader replica = replica().orElse(null);
    if (replica == null || replica.read(state -> state.orders().all().isEmpty())) {
      return IDLE;
    }
    dispatcherIsWarm = dispatcherIsWarm || new DispatcherWarmUp().run(() -> replica().isPresent());
    long now = nanoClock.getAsLong();
    replica.read(Standby::rounds).stream()
        .filter(run -> flows.containsKey(run.kind()) && now - rest(run.kind(), now).until >= 0)
        .findFirst()
        .ifPresent(run -> rehearse(replica, run));
    return GLANCE;
  }

  /** Empty during an election, and on a node that could not lead or that has trouble enough. */
  private Optional<StateReader> replica() {
    Cluster.Peer self = cluster.self();
    boolean standsBy =
        cluster.peers().size() >= Integer.getInteger(FROM_MEMBERS, USUAL_FROM_MEMBERS)
            && self.preferred()
            && cluster.leader().filter(it -> !it.member().equals(self.member())).isPresent();
    return standsBy ? cluster.voterState() : Optional.empty();
  }

  /** The unfinished small runs of followed data sets, but for their upkeep. */
  private static List<RunInfo> rounds(ClusterState state) {
    return state.runs().unfinished().stream()
        .map(state.runs()::get)
        .filter(run -> !run.hasSteps())
        .map(Run::info)
        .filter(run -> state.orders().find(run.dataset()).isPresent())
        .filter(run -> !OwnJobs.isUpkeep(state, run))
        .toList();
  }

  private Rest rest(String kind, long now) {
    return restByKind.getOrDefault(kind, new Rest(now, 0));
  }

  private void rehearse(StateReader replica, RunInfo run) {
    long start = nanoClock.getAsLong();
    // A virtual thread would keep its carrier from the calls that a voter answers.
    FutureTask<String> playing = new FutureTask<>(() -> play(replica, run));
    Thread.ofPlatform().daemon().name("rehearsal").start(playing);
    String outcome;
    try {
      outcome =
          Waits.unless(
              () -> replica().isEmpty() || nanoClock.getAsLong() - start > LONGEST.toNanos(),
              "it gave way",
              () -> Waits.result(playing));
    } catch (RuntimeException e) {
      // The leader may have ended the run meanwhile, and dropped what it reads.
      outcome = Failure.describe(e);
    } finally {
      playing.cancel(true);
    }
    long now = nanoClock.getAsLong();
    long rehearsed = rest(run.kind(), now).rehearsedNanos + now - start;
    long factor = Math.min(FIRST_REST + Duration.ofNanos(rehearsed).toSeconds(), MOST_REST);
    long until = now + factor * Math.max(now - start, GLANCE.toNanos());
    restByKind.put(run.kind(), new Rest(until, rehearsed));
    LOG.debug("rehearsed {} for {} ms: {}", run.id(), (now - start) / 1_000_000, outcome);
  }

  private String play(StateReader replica, RunInfo run) {
    FlowFactory factory = Objects.requireNonNull(flows.get(run.kind()));
    Flow flow = factory.create(run, new FlowFactory.Pinned(replica, batches, run));
    if (!flow.startsSmall()) {
      return "it is not small";
    }
    try (Rehearsal rehearsal = rehearsals.get()) {
      var _ = flow.run(rehearsal);
      return "it came to its end";
    }
  }
}
