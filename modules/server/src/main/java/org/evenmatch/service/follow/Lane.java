package org.evenmatch.service.follow;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.ChurnGuard;
import org.evenmatch.job.JobFile;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Kinship;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.StandingOrder;
import org.evenmatch.metadata.order.HaltOrder;
import org.evenmatch.metadata.order.OwnJobs;
import org.evenmatch.metadata.order.StartRound;
import org.evenmatch.service.CommittedJobs;
import org.evenmatch.service.Jobs;
import org.evenmatch.service.catalogue.Publisher;
import org.evenmatch.service.catalogue.Takeovers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plays the rounds of one {@code follow}: a job, its entities and its publication. Each step is
 * read from the log, so a new leader goes on where the old one stopped.
 *
 * <p>Next rules first catch up beside those in force, and only then take the data set's turn.
 */
final class Lane implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Lane.class);

  /** So many rounds may fail in a row before the order halts. */
  private static final int TRIES = 4;

  /** Entities tell their changes only since their last few ancestors. */
  private static final int MOST_CATCH_UPS = 5;

  /** The loads that have waited for a new leader come within about this time. */
  static final Duration BACKLOG = Duration.ofMillis(700);

  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(3);

  /**
   * The order as this lane needs it.
   *
   * @param unpublished the latest job of these rules, if it started after the published one. Rules
   *     in force prefer the latest such that has committed.
   * @param parent their latest committed job
   * @param guardedFrom the churn guard looks no further back, or for null only at the latest
   */
  record View(
      boolean inForce,
      boolean hasRival,
      long publication,
      @Nullable Long guardedFrom,
      @Nullable String unpublished,
      @Nullable String parent,
      long nextNumber) {}

  private final Follower.Services services;
  private final StateWatch watch;
  private final String dataset;
  private final StandingOrder.Rules rules;

  /** The rules in force share it among their steps. Next rules take it alone. */
  private final ReadWriteLock turn;

  private final ChurnGuard guard;
  private final ChainUpkeep upkeep;
  private long seen;
  private boolean careful;
  private boolean begun;
  private @Nullable Pipeline pipeline;

  Lane(
      Follower.Services services,
      StateWatch watch,
      String dataset,
      StandingOrder.Rules rules,
      ReadWriteLock turn) {
    this.services = services;
    this.watch = watch;
    this.dataset = dataset;
    this.rules = rules;
    this.turn = turn;
    upkeep = new ChainUpkeep(services, watch, dataset, rules.id());
    guard = new ChurnGuard(rules.maxChurn());
  }

  @Override
  public void run() {
    Duration pause = FIRST_PAUSE;
    for (int failures = 0; !Thread.currentThread().isInterrupted(); ) {
      try {
        round();
        failures = 0;
        careful = false;
        pause = FIRST_PAUSE;
      } catch (RuntimeException cause) {
        closePipeline();
        Failure failure =
            cause instanceof Failure known
                ? known
                : new Failure(Failure.Kind.INTERNAL, cause.toString(), cause);
        if (Thread.currentThread().isInterrupted()) {
          return;
        }
        LOG.info("a round of {} failed: {}", dataset, failure.getMessage(), failure.getCause());
        careful = true;
        failures += passes(failure) ? 0 : 1;
        recover(failure, failures, pause);
        pause = Collections.min(List.of(pause.multipliedBy(3), LONGEST_PAUSE));
      }
    }
    closePipeline();
  }

  private static boolean passes(Failure failure) {
    return failure.kind() == Failure.Kind.NOT_NOW || failure.kind() == Failure.Kind.DISK_FULL;
  }

  private void recover(Failure failure, int failures, Duration pause) {
    try {
      // Whoever placed next rules is waiting to hear that their job has failed.
      boolean isFinal =
          failure.kind() == Failure.Kind.BAD_INPUT
              || (failure.kind() == Failure.Kind.JOB_ENDED && !view().inForce);
      if (isFinal || (failures >= TRIES && !passes(failure))) {
        metadata()
            .submit(new HaltOrder(dataset, rules.id(), seen, failure.kind(), failure.getMessage()));
      }
    } catch (Failure _) {
      // The next round fails likewise, unless the rules have gone.
    }
    LockSupport.parkNanos(pause.toNanos());
  }

  private void round() {
    View view = view();
    seen = view.publication;
    if (!begun && view.inForce) {
      takeOver();
    }
    begun = true;
    upkeep.after(view.inForce ? nextRound() : firstRound(view.hasRival ? getReady() : null));
  }

  private RunInfo nextRound() {
    if (pipeline == null) {
      pipeline =
          new Pipeline(new Ahead(), careful, step -> watch.newThread("follow-" + dataset, step));
    }
    Pipeline.Prepared round = pipeline.next();
    return holding(turn.readLock(), () -> publish(round, null));
  }

  /** The round with which these rules come into force. */
  private RunInfo firstRound(Takeovers.@Nullable Compared compared) {
    return holding(
        turn.writeLock(),
        () -> {
          // A new base makes a publication of its own only if it changes an answer.
          if (rules.renews()) {
            watch.await(
                state ->
                    isBehind(state, dataset, null)
                        || state
                            .orders()
                            .find(dataset)
                            .filter(StandingOrder::awaitsMending)
                            .isPresent());
          }
          View view = view();
          seen = view.publication;
          RunInfo job = finish(view.unpublished != null ? view.unpublished : start(view));
          var _ = services.entities().prepareRound(job.id(), null);
          return publish(new Pipeline.Prepared(job, null), compared);
        });
  }

  private static <T> T holding(Lock lock, Supplier<T> step) {
    try {
      lock.lockInterruptibly();
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    }
    try {
      return step.get();
    } finally {
      lock.unlock();
    }
  }

  private void closePipeline() {
    if (pipeline != null) {
      pipeline.close();
      pipeline = null;
    }
  }

  /** The steps of the rules in force that run ahead of their publications. */
  private final class Ahead implements Pipeline.Steps {
    @Override
    public void awaitChange(@Nullable RunInfo last) {
      watch.await(state -> isBehind(state, dataset, last == null ? null : last.id()));
    }

    @Override
    public RunInfo runJob(@Nullable RunInfo last) {
      return finish(
          holding(
              turn.readLock(),
              () -> {
                View view =
                    watch.read(
                        state -> view(state, dataset, rules, last == null ? null : last.id()));
                return view.unpublished != null ? view.unpublished : start(view);
              }));
    }

    @Override
    public Publisher.@Nullable Fold fold() {
      return upkeep.foldedLayers();
    }

    @Override
    public void findEntities(RunInfo job, Publisher.@Nullable Fold fold) {
      var _ = services.entities().prepareRound(job.id(), fold == null ? null : fold.run());
    }
  }

  /**
   * A job without logged steps has lost all its work with the last leader. It gives way to one that
   * also has the loads which could not be saved meanwhile, as those would wait a whole round more.
   */
  private void takeOver() {
    List<String> lost = watch.read(state -> lostJobs(state, dataset, rules));
    lost.forEach(services.runs()::discard);
    if (!lost.isEmpty() && view().unpublished == null) {
      Threads.sleep(BACKLOG);
    }
  }

  /** Their request keys. */
  static List<String> lostJobs(ClusterState state, String dataset, StandingOrder.Rules rules) {
    return OwnJobs.of(state, dataset, rules.id(), Jobs.MATCH).stream()
        .filter(job -> !job.info().state().ended() && !job.hasSteps())
        .map(job -> job.requestKey)
        .toList();
  }

  private RunInfo publish(Pipeline.Prepared round, Takeovers.@Nullable Compared compared) {
    View view = view();
    seen = view.publication;
    Long first = view.guardedFrom;
    services
        .publisher()
        .publish(
            new Publisher.Round(
                dataset,
                rules.id(),
                round.job().id(),
                view.inForce ? null : rules.oldIds(),
                careful,
                compared,
                round.fold(),
                next -> guard.check(next, first, services.files())));
    return round.job();
  }

  /**
   * Does beside the rules in force all that takes long: the job, its entities and their comparison.
   */
  private Takeovers.@Nullable Compared getReady() {
    List<Run> earlier = watch.read(state -> OwnJobs.of(state, dataset, rules.id(), Jobs.MATCH));
    String job = catchUp(earlier.isEmpty() ? start(view()) : earlier.getLast().info().id());
    Takeovers.Compared compared =
        services
            .publisher()
            .compare(dataset, job, OwnJobs.key(dataset, rules.id(), Takeovers.KIND));
    if (compared != null) {
      var _ = catchUp(job);
    }
    return compared;
  }

  /**
   * Gives a job its entities, and adds jobs for as long as each takes far less than the one before.
   */
  private String catchUp(String first) {
    String job = first;
    var _ = services.entities().prepare(finish(job).id(), null);
    long before = Long.MAX_VALUE;
    for (int left = MOST_CATCH_UPS; left > 0 && !isCurrent(job); left--) {
      long start = System.nanoTime();
      job = finish(start(view())).id();
      var _ = services.entities().prepare(job, null);
      long took = System.nanoTime() - start;
      if (took > before / 2) {
        break;
      }
      before = took;
    }
    return job;
  }

  private String start(View view) {
    Kinship kinship =
        Jobs.kinship(JobFile.parse(rules.jobFile()), rules.renews() && view.parent == null);
    long now = System.currentTimeMillis();
    return metadata()
        .submit(new StartRound(dataset, rules.id(), view.nextNumber, kinship, view.parent, now))
        .id();
  }

  /** Waits for a job's commit. One that ends otherwise is dropped. */
  private RunInfo finish(String job) {
    watch.await(state -> !state.runs().unfinished().contains(job));
    RunInfo ended = watch.read(state -> state.runs().listed(job).info());
    if (ended.result() == null) {
      var _ = services.runs().drop(job);
    }
    var _ = CommittedJobs.result(ended);
    return ended;
  }

  /** Whether a change is neither published nor in a given job. */
  static boolean isBehind(ClusterState state, String dataset, @Nullable String job) {
    return state
            .orders()
            .find(dataset)
            .filter(
                order -> order.position() < state.orders().lastChange(state.datasets(), dataset))
            .isPresent()
        && (job == null || !isCurrent(state, dataset, job));
  }

  private boolean isCurrent(String job) {
    return watch.read(state -> isCurrent(state, dataset, job));
  }

  private static boolean isCurrent(ClusterState state, String dataset, String job) {
    long change = state.orders().lastChange(state.datasets(), dataset);
    return state.datasets().pinOf(job).filter(pin -> pin.sequence() >= change).isPresent();
  }

  private View view() {
    return watch.read(state -> view(state, dataset, rules, null));
  }

  /** Jobs up to {@code taken} count as published. */
  static View view(
      ClusterState state, String dataset, StandingOrder.Rules rules, @Nullable String taken) {
    StandingOrder order = state.orders().require(dataset, rules.id());
    StandingOrder.Progress progress = order.progress;
    boolean inForce = rules.equals(order.rules);
    List<RunInfo> jobs =
        OwnJobs.of(state, dataset, rules.id(), Jobs.MATCH).stream()
            .map(Run::info)
            .toList()
            .reversed();
    List<RunInfo> fresh =
        jobs.stream()
            .filter(job -> progress == null || number(job.id()) > number(progress.job()))
            .filter(job -> taken == null || number(job.id()) > number(taken))
            .toList();
    return new View(
        inForce,
        order.live().size() > 1,
        progress == null ? 0 : progress.publication(),
        progress != null && (inForce || rules.renews() || order.halted != null)
            ? progress.first()
            : null,
        Stream.concat(fresh.stream().filter(job -> inForce && job.result() != null), fresh.stream())
            .limit(1)
            .map(RunInfo::id)
            .filter(id -> !rules.renews() || inForce || isCurrent(state, dataset, id))
            .findAny()
            .orElse(null),
        jobs.stream().filter(job -> job.result() != null).map(RunInfo::id).findFirst().orElse(null),
        state.runs().nextNumber());
  }

  private static long number(String job) {
    return Long.parseLong(job.substring(job.lastIndexOf('-') + 1));
  }

  private Metadata metadata() {
    return services.cluster().metadata();
  }
}
