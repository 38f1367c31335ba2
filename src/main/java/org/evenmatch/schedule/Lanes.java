package org.evenmatch.schedule;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps each of a run's ready tasks in its worker's queue, or in the pool if that one is away. */
final class Lanes {
  private static final long FIRST_REST_NANOS = 200_000_000;
  private static final long LONGEST_REST_NANOS = 4_000_000_000L;
  private static final long FORGIVE_NANOS = 30_000_000_000L;

  final Quota quota;
  private final Balancer balancer;
  private final Scheduler scheduler;

  /** By the workers' numbers. */
  private final List<Lane> lanes = new ArrayList<>();

  private final Lane pool = new Lane(new WorkerState("", -1, new Pace()));
  private final Queue<Lane> touched = new ArrayDeque<>();

  Lanes(Scheduler scheduler, RunSchedule run) {
    this.scheduler = scheduler;
    this.quota = new Quota(scheduler);
    this.balancer = new Balancer(run, quota);
  }

  Lane of(@Nullable WorkerState worker) {
    if (worker == null) {
      return pool;
    }
    while (lanes.size() <= worker.number) {
      lanes.add(new Lane(scheduler.workers.all().get(lanes.size())));
    }
    return lanes.get(worker.number);
  }

  /** Puts a task where it now belongs, and takes back attempts that can be of no use. */
  void place(TaskState task) {
    boolean ready = task.ready();
    if (!task.attempts.isEmpty() && !(task.wanted && ready)) {
      for (Attempt attempt : List.copyOf(task.attempts)) {
        if (!task.wanted || attempt.step == Sync.Step.WAITING) {
          scheduler.takeBack(attempt);
        }
      }
    }
    boolean waits = task.wanted && ready && task.attempts.isEmpty();
    Lane from = task.queuedIn;
    Lane to = !waits ? null : task.home.usable() ? task.home : pool;
    if (Objects.equals(from, to)) {
      return;
    }
    task.queuedIn = to;
    if (from != null) {
      from.queue.remove(task);
      from.queuedCost = from.queue.isEmpty() ? 0 : from.queuedCost - task.cost;
      touch(from);
    }
    if (to != null) {
      to.queue.add(task);
      to.queuedCost += task.cost;
      touch(to);
      scheduler.offerWork(to.equals(pool) ? null : to.worker);
    }
  }

  /** The next task that is this worker's own, or nobody's. Earlier stages go first. */
  @Nullable TaskState next(Lane lane, long now) {
    TaskState own = lane.queue.isEmpty() ? null : lane.queue.first();
    TaskState loose = pool.queue.isEmpty() ? null : pool.queue.first();
    boolean looseFirst =
        loose != null
            && (own == null || loose.stage.order <= own.stage.order)
            && lane.worker.hasRoomForStranded(loose)
            && quota.allowsStranded(lane, loose, now);
    return looseFirst ? loose : own;
  }

  /** Makes a lane the one that the task's comparisons count for. */
  void rehome(TaskState task, Lane lane) {
    task.home.charged -= task.plan.comparisons();
    task.home = lane;
    charge(task);
  }

  /** Counts a task's comparisons for its lane. */
  void charge(TaskState task) {
    task.home.charged += task.plan.comparisons();
    if (!task.home.equals(pool)) {
      quota.enlist(task.home);
    }
  }

  /** Call this when a lane has become usable or has stopped being so. */
  void usabilityChanged(Lane lane) {
    quota.disturbed |= quota.comparisons > 0;
    if (lane.usable()) {
      pool.queue.stream().filter(task -> task.home.equals(lane)).toList().forEach(this::place);
      scheduler.offerWork(lane.worker);
    } else {
      List.copyOf(lane.queue).forEach(this::place);
    }
  }

  /** Keeps this run's tasks from a worker for a while, twice as long with every strike. */
  void rest(Lane lane, long now) {
    if (!lane.resting) {
      lane.strikes = now - lane.restUntil > FORGIVE_NANOS ? 0 : Math.min(lane.strikes + 1, 20);
      lane.restUntil = now + Math.min(FIRST_REST_NANOS << lane.strikes, LONGEST_REST_NANOS);
      lane.resting = true;
      usabilityChanged(lane);
    }
  }

  Map<String, Double> speeds() {
    return lanes.stream()
        .filter(lane -> lane.doneNanos > 0)
        .collect(Collectors.toMap(lane -> lane.worker.id, Lane::rate));
  }

  void touch(Lane lane) {
    if (!lane.touched && !lane.equals(pool)) {
      lane.touched = true;
      touched.add(lane);
    }
  }

  Balancer.@Nullable Offer offer(Lane thief, long now) {
    for (Lane lane; (lane = touched.poll()) != null; ) {
      lane.touched = false;
      balancer.update(lane, now);
    }
    return balancer.find(thief, now);
  }

  /** Accounts for a task that moves or is repeated. The caller gives it to the thief. */
  void take(Balancer.Offer offer, Lane thief) {
    TaskState task = offer.task();
    long comparisons = task.plan.comparisons();
    thief.lastVictim = offer.victim();
    thief.gained += comparisons;
    if (!task.attempts.isEmpty()) {
      // The other worker may score some or all of these pairs too.
      task.home.charged += comparisons;
    }
    if (!offer.repeat()) {
      offer.victim().gained -= comparisons;
      List.copyOf(task.attempts).forEach(scheduler::takeBack);
    }
    touch(offer.victim());
  }

  void tick(long now) {
    for (Lane lane : List.copyOf(lanes)) {
      if (lane.resting && now >= lane.restUntil) {
        lane.resting = false;
        usabilityChanged(lane);
      }
      if (!lane.worker.held.isEmpty()) {
        touch(lane);
      }
    }
  }
}
