package org.evenmatch.execution.coordinator;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.membership.LeadersMetadata;
import org.evenmatch.membership.Retry;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.order.OwnJobs;
import org.evenmatch.metadata.run.AbortRun;
import org.evenmatch.runtime.Fallback;
import org.evenmatch.schedule.Assignments;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.schedule.RunSchedule;
import org.evenmatch.task.Flow;
import org.evenmatch.task.Input;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/** Takes one run to its end, on a thread of its own, replaying its flow as often as needed. */
final class RunDriver {
  private static final Logger LOG = LoggerFactory.getLogger(RunDriver.class);

  final RunStatsCollector stats;
  final RunPlan plan;
  private final Coordinator leader;
  private final String id;
  private final Thread thread;

  /** Compressed answers that many workers ask for. */
  final Map<Object, byte[]> answers = new ConcurrentHashMap<>();

  private volatile @Nullable DurableFlowContext context;
  private volatile @Nullable String waitingFor;
  private volatile @Nullable StepLog steps;
  private volatile @Nullable Thread committer;
  private volatile boolean mayFallBack;
  private Demand demand = Demand.NONE;
  private boolean needsLog;
  private volatile boolean upkeep;
  private volatile boolean caughtUp;
  private volatile boolean stopped;

  RunDriver(Coordinator leader, String id) {
    this.leader = leader;
    this.id = id;
    this.plan = new RunPlan(leader, this, id);
    this.stats = new RunStatsCollector(leader.leadership::now);
    this.thread =
        Thread.ofPlatform()
            .daemon()
            .name(id)
            .unstarted(() -> new LeadersMetadata(leader.leadership).during(this::drive));
  }

  void start() {
    thread.start();
  }

  void stop() {
    stopped = true;
    thread.interrupt();
    leader.dispatcher.change(scheduler -> scheduler.close(id));
  }

  /** Whether the flow has been replayed as far as the log reaches. */
  boolean caughtUp() {
    return caughtUp;
  }

  /** Whether nobody waits for the run. */
  boolean isUpkeep() {
    return upkeep;
  }

  Assignments.Source locate(Input input) {
    DurableFlowContext current = context;
    if (current == null) {
      throw Failure.notNow(id + " is not running yet");
    }
    return leader.dispatcher.call(_ -> current.schedule.locate(input));
  }

  RunProgress progress() {
    DurableFlowContext current = context;
    return leader.dispatcher.call(
        _ -> {
          String why =
              leader.workerSet().shortage() != null ? leader.workerSet().shortage() : waitingFor;
          return current == null
              ? new RunProgress(why, List.of(), stats.all())
              : new RunProgress(
                  why != null ? why : current.schedule.obstacle(),
                  current.schedule.progress(),
                  stats.all());
        });
  }

  /** Notes that the flow waits for something that the log does not have. */
  void reachedLogEnd() {
    if (!caughtUp) {
      leader.dispatcher.change(_ -> caughtUp = true);
    }
  }

  /** Tries until the action no longer fails with NOT_NOW, and shows meanwhile what it waits for. */
  <T> T patiently(Supplier<T> action, Runnable betweenTries) {
    try {
      return Retry.call(
          Retry.FOREVER,
          action,
          (failure, pause) -> {
            if (!failure.getMessage().equals(waitingFor)) {
              LOG.info("waiting: {}", failure.getMessage());
            }
            waitingFor = failure.getMessage();
            reachedLogEnd();
            betweenTries.run();
            leader.dispatcher.await(() -> false, pause);
          });
    } finally {
      waitingFor = null;
    }
  }

  /** Logs a command and waits for its answer. */
  <R> R log(Command<R> command) {
    return Waits.result(leader.leadership.propose(command));
  }

  private void drive() {
    MDC.put("job", id);
    LOG.info("this node now drives the run");
    try {
      stats.restore(leader.leadership.read(state -> state.runs().get(id).figures()));
      if (leader.leadership.read(state -> state.runs().get(id).hasSteps())) {
        stats.noteTakeover();
      }
      boolean ended = false;
      while (!ended) {
        ended = patiently(this::play, () -> {});
      }
    } catch (RuntimeException | Error e) {
      if (!stopped) {
        abort(e);
      }
    } finally {
      reachedLogEnd();
    }
  }

  /** Plays the flow once. False if work was taken back, so that it must be played again. */
  private boolean play() {
    Flow asked = leader.flow(leader.leadership.read(state -> state.runs().get(id).info()));
    Flow flow =
        leader
            .leadership
            .read(state -> state.runs().get(id).fellBackBecause())
            .flatMap(asked::fallback)
            .orElse(asked);
    mayFallBack = flow.fallback("").isPresent();
    upkeep = leader.leadership.read(state -> OwnJobs.isUpkeep(state, state.runs().get(id).info()));
    boolean small = !needsLog && flow.startsSmall() && leader.workerSet().shortage() == null;
    StepLog opened = StepLog.open(leader, this, id, small);
    steps = opened;
    context = null;
    stats.setSmall(opened.isDeferred());
    stats.enrol(leader.workerSet());
    try (plan;
        opened) {
      if (opened.isDeferred()) {
        new SmallFlowContext(leader, this, opened, demand).play(flow);
        return true;
      }
      DurableFlowContext current = schedule(opened, () -> false);
      boolean begun = current.begin();
      if (begun) {
        current.commit(flow.run(current));
      }
      return begun;
    } catch (SmallFlowContext.TooNarrow narrow) {
      demand = narrow.demand;
      return false;
    } catch (RuntimeException e) {
      if (stopped || !recover(opened, e)) {
        throw e;
      }
      return false;
    } finally {
      if (committer != null) {
        committer.interrupt();
      }
      if (context != null && opened.isDeferred()) {
        leader.dispatcher.change(scheduler -> scheduler.close(id));
      }
    }
  }

  /**
   * Makes the run known to the scheduler, and so to the workers.
   *
   * @param overdue whether it is time to log the steps that were deferred
   */
  DurableFlowContext schedule(StepLog opened, BooleanSupplier overdue) {
    RunSchedule schedule =
        leader.dispatcher.call(
            scheduler -> {
              if (stopped) {
                throw new Failure(Failure.Kind.JOB_ENDED, id + " has ended");
              }
              return scheduler.open(opened.key);
            });
    if (upkeep) {
      leader.dispatcher.change(_ -> schedule.giveWay());
    }
    DurableFlowContext current =
        new DurableFlowContext(leader, this, schedule, opened, overdue, mayFallBack);
    context = current;
    committer = Thread.ofVirtual().start(new AttemptCommitter(leader, this, schedule, opened));
    return current;
  }

  /** A decision that the log does not have, because the try of this key has deferred it. */
  Optional<byte[]> deferredDecision(RunKey key, String name) {
    StepLog current = steps;
    return current != null && current.key.equals(key) ? current.decision(name) : Optional.empty();
  }

  /** Whether another try may get further than one that has failed. */
  private boolean recover(StepLog failed, RuntimeException cause) {
    DurableFlowContext current = context;
    if (!failed.isDeferred()) {
      return current != null
          && (current.rewindIfFilesAreLost()
              || current.rewindIfCutTooLarge()
              || fallBack(current, cause));
    }
    // Little is lost, and a logged try tells a loss from a fault.
    needsLog = true;
    LOG.atInfo()
        .setCause(cause instanceof Failure ? null : cause)
        .log("it starts again, and logs its steps: {}", Failure.describe(cause));
    return true;
  }

  private boolean fallBack(DurableFlowContext failed, RuntimeException cause) {
    Fallback fallback = Fallback.after(cause).orElse(null);
    if (fallback == null || !failed.fallBack(fallback.why())) {
      return false;
    }
    fallback.log(id);
    return true;
  }

  private void abort(Throwable cause) {
    if (!(cause instanceof Failure)) {
      LOG.error("{} failed", id, cause);
    }
    String why = Failure.describe(cause);
    try {
      patiently(() -> log(new AbortRun(id, why, stats.all(), leader.leadership.now())), () -> {});
      LOG.warn("the run fails: {}", why);
    } catch (Failure e) {
      LOG.info("the next leader decides on the run, which stopped here: {}", why);
    }
  }
}
