package org.evenmatch.execution.coordinator;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.WorkerCounters;
import org.evenmatch.schedule.Assignments;
import org.evenmatch.schedule.Scheduler;
import org.evenmatch.schedule.WorkerReport;
import org.jspecify.annotations.Nullable;

/** Puts the {@link Scheduler} behind a lock and a clock, and holds workers' long polls. */
final class Dispatcher implements Scheduler.Listener {
  private static final Duration IDLE_POLL = Duration.ofSeconds(10);
  private static final int TICKS_TO_TELL = 3;
  private static final Duration ON_CALL = Duration.ofMinutes(1);

  /** A worker's call that is held until there is news for it, or until its time is up. */
  private record Poll(
      WorkerReport report, Duration period, long until, CompletableFuture<Assignments> answer) {}

  /** A worker's held call, and the runs that it was last told of. */
  private static final class Line {
    @Nullable Poll poll;
    long comparisons;
    @Nullable List<Assignments.LiveRun> told;

    /** Whether one of those could give it tasks, so that it may have partitions to drop. */
    boolean tookPart;

    boolean changed;
    long onCallUntil;

    Line(long now) {
      onCallUntil = now;
    }
  }

  private final LongSupplier nanoClock;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition runNews = lock.newCondition();
  private final Scheduler scheduler = new Scheduler(new Random().nextLong(), this);
  private final Map<String, Line> lines = new HashMap<>();
  private final Queue<Line> changed = new ArrayDeque<>();
  private List<Assignments.LiveRun> runs = List.of();
  private long unchangedTicks;
  private volatile boolean closed;

  Dispatcher() {
    this(System::nanoTime);
  }

  Dispatcher(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** The scheduler's time. */
  long now() {
    return nanoClock.getAsLong();
  }

  /** Also answers the calls whose time is up, and tells workers of runs that began or ended. */
  @SuppressWarnings("ReferenceEquality") // The scheduler keeps one list until it changes.
  void tick() {
    call(
        _ -> {
          long now = now();
          scheduler.tick(now);
          // A run's first tasks usually follow at once, and one answer then brings both.
          unchangedTicks = runs == scheduler.liveRuns() ? unchangedTicks + 1 : 0;
          runs = scheduler.liveRuns();
          for (Line line : lines.values()) {
            Poll poll = line.poll;
            if (poll != null
                && (now - poll.until >= 0
                    || scheduler.wantsSignOf(poll.report.worker())
                    || (unchangedTicks >= TICKS_TO_TELL
                        && line.told != runs
                        && concerns(line, poll)))) {
              answer(line, poll, false);
            }
          }
          return true;
        });
  }

  /**
   * Rounds begin and end all day on a few workers. Telling the others of each would cost the leader
   * a call for every node and round, so they hear only that all is over.
   */
  private boolean concerns(Line line, Poll poll) {
    if (line.told == null || line.tookPart) {
      return true;
    }
    return runs.isEmpty() ? !line.told.isEmpty() : !scheduler.isBystander(poll.report.worker());
  }

  /** Runs an action under the lock, and hands out whatever work that makes possible. */
  <R extends @Nullable Object> R call(Function<Scheduler, R> action) {
    lock.lock();
    try {
      R answer = action.apply(scheduler);
      dispatch(now());
      return answer;
    } finally {
      lock.unlock();
    }
  }

  /** Like {@link #call}, and wakes the threads in {@link #await}. */
  void change(Consumer<Scheduler> action) {
    call(
        _ -> {
          action.accept(scheduler);
          runNews.signalAll();
          return true;
        });
  }

  /** Takes the cluster's nodes, under the lock, and hangs up on those that have left. */
  void setNodes(List<Scheduler.Node> nodes) {
    Set<String> left = new HashSet<>(lines.keySet());
    nodes.forEach(node -> left.remove(node.id()));
    for (String worker : left) {
      Line line = lines.remove(worker);
      if (line != null && line.poll != null) {
        line.poll.answer.complete(Assignments.none(0));
        line.poll = null;
      }
    }
    scheduler.setNodes(nodes, now());
  }

  /**
   * Lets these workers take no pause between their calls for a while, however much a long run has
   * queued for them. The next small run could not reach them meanwhile. Call it under the lock.
   */
  void keepOnCall(Set<String> workers) {
    long until = now() + ON_CALL.toNanos();
    workers.stream()
        .map(lines::get)
        .filter(Objects::nonNull)
        .forEach(line -> line.onCallUntil = until);
  }

  /** Waits until a condition, tested under the lock, holds. False if the time is up first. */
  boolean await(BooleanSupplier condition, Duration timeout) {
    lock.lock();
    try {
      for (long left = timeout.toNanos(); ; left = runNews.awaitNanos(left)) {
        if (closed) {
          throw deposed();
        }
        boolean holds = condition.getAsBoolean();
        if (holds || left <= 0) {
          return holds;
        }
      }
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Answers a worker as soon as there is something to tell it.
   *
   * @param period how often a worker reports while there are runs that may use it
   * @param heard called under the lock if the message counts
   */
  CompletableFuture<Assignments> sync(WorkerReport report, Duration period, Runnable heard) {
    lock.lock();
    try {
      long now = now();
      if (closed) {
        throw deposed();
      }
      if (!scheduler.receive(report, now)) {
        return CompletableFuture.completedFuture(Assignments.none(period.toMillis() / 4));
      }
      heard.run();
      Line line = lines.computeIfAbsent(report.worker(), _ -> new Line(now));
      long comparisons = 0;
      for (WorkerCounters tally : report.tallies().values()) {
        comparisons += tally.comparisons();
      }
      if (comparisons != line.comparisons) {
        line.comparisons = comparisons;
        scheduler.progressed(report.worker(), now);
      }
      if (line.poll != null) {
        // Without this answer the worker would repeat its results.
        Assignments assignments = scheduler.assignments(line.poll.report, 0);
        line.poll.answer.complete(
            new Assignments(
                assignments.sequence(),
                assignments.heard(),
                assignments.keep(),
                List.of(),
                assignments.runs(),
                0));
      }
      boolean idle = scheduler.liveRuns().isEmpty() || scheduler.isBystander(report.worker());
      Duration hold = idle ? IDLE_POLL : period;
      Poll poll = new Poll(report, period, now + hold.toNanos(), new CompletableFuture<>());
      line.poll = poll;
      markChanged(line);
      dispatch(now);
      return poll.answer;
    } finally {
      lock.unlock();
    }
  }

  /** Hands out work, and answers the workers for which there is news. */
  private void dispatch(long now) {
    scheduler.dispatch(now);
    for (Line line; (line = changed.poll()) != null; ) {
      line.changed = false;
      Poll poll = line.poll;
      if (poll == null) {
        continue;
      }
      boolean saturated =
          now - line.onCallUntil >= 0 && scheduler.isSaturated(poll.report.worker());
      if (saturated || scheduler.hasNews(poll.report)) {
        answer(line, poll, saturated);
      }
    }
  }

  private void answer(Line line, Poll poll, boolean pause) {
    line.poll = null;
    line.told = scheduler.liveRuns();
    line.tookPart = !scheduler.isBystander(poll.report.worker());
    poll.answer.complete(scheduler.assignments(poll.report, pause ? poll.period.toMillis() : 0));
  }

  private void markChanged(Line line) {
    if (!line.changed) {
      line.changed = true;
      changed.add(line);
    }
  }

  private static Failure deposed() {
    return Failure.notNow("this node no longer leads");
  }

  boolean closed() {
    return closed;
  }

  void close() {
    closed = true;
    change(
        _ -> {
          for (Line line : lines.values()) {
            if (line.poll != null) {
              line.poll.answer.completeExceptionally(deposed());
              line.poll = null;
            }
          }
        });
  }

  @Override
  public void assignmentsChanged(String worker) {
    Line line = lines.get(worker);
    if (line != null) {
      markChanged(line);
    }
  }

  @Override
  public void runChanged(String run) {
    runNews.signalAll();
  }
}
