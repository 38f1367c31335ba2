package org.evenmatch.execution.worker;

import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Supervisor;
import org.evenmatch.metadata.WorkerCounters;
import org.evenmatch.schedule.Assignments;
import org.evenmatch.schedule.AttemptResult;
import org.evenmatch.schedule.WorkerAttempts;
import org.evenmatch.schedule.WorkerReport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a worker in touch with the leader. It sends a message when an attempt has ended, or when
 * the pause after the last answer is over. A new message makes the leader let go of the one it
 * holds.
 */
final class LeaderPoller<H> implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderPoller.class);
  private static final String NAME = "the poller of tasks";
  private static final long RETRY_MILLIS = 200;

  /** The loop wakes this often, to show that it can get its lock. */
  private static final long GLANCE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Each needs a connection, and opening more would only burden a leader that is behind. */
  private static final int MAX_CALLS = 2;

  private final WorkerAttempts<H> attempts;
  private final int slots;
  private final Supplier<Map<String, WorkerCounters>> tallies;
  private final Function<WorkerReport, Assignments> leader;
  private final ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();
  private int openCalls;
  private boolean heldBack;
  private boolean closed;

  /** The message whose answer is awaited, or zero. */
  private long awaited;

  private long nextSyncAt = System.nanoTime();

  LeaderPoller(
      WorkerAttempts<H> attempts,
      int slots,
      Supplier<Map<String, WorkerCounters>> tallies,
      Function<WorkerReport, Assignments> leader) {
    this.attempts = attempts;
    this.slots = slots;
    this.tallies = tallies;
    this.leader = leader;
  }

  void start() {
    calls.execute(Supervisor.lasting(NAME, this::keepInTouch));
  }

  synchronized void finish(long attempt, AttemptResult result) {
    if (!closed && attempts.finish(attempt, result)) {
      // During a pause a result can wait, if neither this worker nor the stage's end is held up.
      boolean canWait =
          awaited == 0
              && result instanceof AttemptResult.Done
              && attempts.othersOfStage(attempt) >= slots;
      if (!canWait) {
        send();
      }
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    calls.shutdownNow();
  }

  private synchronized void keepInTouch() {
    try (Supervisor.Watch watch = Supervisor.watch(NAME)) {
      while (!closed) {
        watch.progress();
        long pause = awaited != 0 || heldBack ? GLANCE_NANOS : nextSyncAt - System.nanoTime();
        if (pause > 0) {
          TimeUnit.NANOSECONDS.timedWait(this, Math.min(pause, GLANCE_NANOS));
        } else {
          send();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void send() {
    heldBack = openCalls == MAX_CALLS;
    if (heldBack) {
      return;
    }
    try {
      WorkerReport report = attempts.report(tallies.get());
      calls.execute(() -> call(report));
      openCalls++;
      awaited = report.sequence();
    } catch (RuntimeException e) {
      LOG.error("cannot report to the leader", e);
      pause(RETRY_MILLIS);
    }
  }

  private void call(WorkerReport report) {
    Assignments assignments = Assignments.none(RETRY_MILLIS);
    try {
      assignments = leader.apply(report);
    } catch (Failure e) {
      LOG.debug("no assignments from the leader: {}", e.getMessage());
    } finally {
      answered(report, assignments);
    }
  }

  /** Leaves the next message to the loop. */
  private synchronized void pause(long millis) {
    awaited = 0;
    nextSyncAt = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
    notifyAll();
  }

  private synchronized void answered(WorkerReport report, Assignments assignments) {
    openCalls--;
    if (awaited == report.sequence()) {
      pause(assignments.pauseMillis());
    }
    boolean disputed = false;
    try {
      disputed = !closed && attempts.obey(assignments);
    } finally {
      if (!closed && (heldBack || disputed)) {
        send();
      }
    }
  }
}
