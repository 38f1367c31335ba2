package org.evenmatch.service.load;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.dataset.compact.Compaction;
import org.evenmatch.dataset.compact.CompactionFlow;
import org.evenmatch.dataset.compact.CompactionPlanner;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Leadership;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Compactions;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.run.FinishCompaction;
import org.evenmatch.metadata.run.StartCompaction;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's duty to compact data sets. A compaction waits for a pause in loads and jobs, and
 * gives way to a job that starts, unless it is overdue. The next one then waits for a pause twice
 * as long as that which was too short, and does not give way.
 */
public final class Compactor {
  /** The duty plans once in so many rounds. */
  static final int ROUNDS_BETWEEN_PLANS = 12;

  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
  private static final Duration ROUND = Duration.ofMillis(250);

  /** After a failure, such as a full disk, the next try waits for five minutes. */
  private static final int ROUNDS_AFTER_FAILURE = 1_200;

  /**
   * A plan passes over all batches, so a busy cluster makes one only after a change for so many.
   */
  private static final int BATCHES_PER_CHANGE = 32;

  private record Watched(String id, boolean overdue, List<String> reads) {}

  private final Leadership leadership;
  private int roundsToPlan = ROUNDS_BETWEEN_PLANS;
  private long lastSequence = -1;
  private long plannedAt = Long.MIN_VALUE / 2;

  /** The rounds for which the cluster has had nothing else to do. */
  private long pause;

  /** The pause that a job cut short, if the latest compaction gave way. */
  private long tooShort;

  private String lastDataset = "";
  private Compactions.@Nullable Version compacted;

  /** The version whose plan only waits for a pause. */
  private Compactions.@Nullable Version postponed;

  private @Nullable Watched watched;

  Compactor(Leadership leadership) {
    this.leadership = leadership;
  }

  public static void start(Cluster cluster) {
    cluster.whileLeading("compactor", leadership -> new Compactor(leadership).run());
  }

  public static Flow flow(RunInfo run) {
    return new CompactionFlow(Compaction.decode(run.input()));
  }

  private void run() {
    try {
      while (true) {
        Thread.sleep(ROUND);
        try {
          step();
        } catch (Failure failure) {
          LOG.debug("A step of compaction failed, and will be tried again", failure);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  void step() {
    if (leadership.read(ClusterState::recoveryMayBeUndone)) {
      return;
    }
    Optional<RunInfo> open = leadership.read(Compactions::open);
    pause++;
    if (open.isPresent()) {
      watch(open.get());
    } else if (--roundsToPlan <= 0) {
      roundsToPlan = ROUNDS_BETWEEN_PLANS;
      plan();
    }
  }

  private void plan() {
    Compactions.Version version = leadership.read(Compactions::version);
    boolean idle = version.sequence() == lastSequence && leadership.read(Compactor::isIdle);
    pause = idle ? pause : 0;
    boolean paused = pause > 2 * tooShort;
    lastSequence = version.sequence();
    long batches = version.kept().stream().mapToLong(Long::longValue).sum();
    boolean early = version.sequence() - plannedAt < batches / BATCHES_PER_CHANGE;
    if (version.equals(compacted) || (!paused && (early || version.equals(postponed)))) {
      return;
    }
    plannedAt = version.sequence();
    boolean waiting = false;
    for (String dataset : inTurn(leadership.read(Compactions::datasets))) {
      Compaction plan =
          CompactionPlanner.plan(
              leadership.read(state -> Compactions.candidates(state, dataset)),
              file -> leadership.read(state -> state.files().find(file.name()).orElse(file)));
      if (plan.hasWork() && (paused || plan.overdue())) {
        lastDataset = dataset;
        Waits.result(
            leadership.propose(
                new StartCompaction(
                    version.finished() + 1, dataset, plan.encode(), System.currentTimeMillis())));
        return;
      }
      waiting |= plan.hasWork();
    }
    compacted = waiting ? null : version;
    postponed = waiting ? version : null;
  }

  /** Begins after the data set that was compacted last, so that none keeps the others waiting. */
  private List<String> inTurn(List<String> datasets) {
    return datasets.stream()
        .sorted(Comparator.comparing(name -> name.compareTo(lastDataset) <= 0))
        .toList();
  }

  private void watch(RunInfo run) {
    boolean givesWay = !run.state().ended() && mustGiveWay(run);
    if (!run.state().ended() && !givesWay && !lostInput(run)) {
      return;
    }
    watched = null;
    tooShort = givesWay ? Math.max(1, pause) : 0;
    pause = 0;
    if (Waits.result(leadership.propose(new FinishCompaction(run.id())))) {
      LOG.info("Compacted the data set {}", run.dataset());
    } else if (run.state().ended()) {
      LOG.warn(
          "Compacting the data set {} ended early: {}",
          run.dataset(),
          Objects.requireNonNullElse(run.error(), "cancelled"));
      roundsToPlan = ROUNDS_AFTER_FAILURE;
    }
  }

  private boolean mustGiveWay(RunInfo run) {
    return tooShort == 0
        && !watched(run).overdue()
        && leadership.read(state -> state.runs().unfinished().size() > 1);
  }

  /** Whether a drop or a replacement has freed a file that it reads. */
  private boolean lostInput(RunInfo run) {
    List<String> reads = watched(run).reads();
    return leadership.read(state -> reads.stream().anyMatch(state.files()::isGarbage));
  }

  private Watched watched(RunInfo run) {
    if (watched == null || !watched.id().equals(run.id())) {
      Compaction plan = Compaction.decode(run.input());
      watched = new Watched(run.id(), plan.overdue(), plan.reads());
    }
    return watched;
  }

  private static boolean isIdle(ClusterState state) {
    return !state.files().hasOpenOwners();
  }
}
