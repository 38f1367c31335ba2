package org.evenmatch.schedule;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evenmatch.metadata.Tally;

/**
 * A worker's side of the protocol: the attempts that it holds, and their results until the leader
 * has them. Not thread-safe.
 *
 * @param <H> a handle on a running attempt
 */
public final class Holdings<H> {
  /** What the worker does on the leader's orders. */
  public interface Hands<H> {
    void keepRuns(List<Orders.LiveRun> runs);

    H start(Orders.Assignment assignment);

    void cancel(H attempt);

    Sync.Step step(H attempt);
  }

  /** What the leader must know of an attempt to decide whether it is worth keeping. */
  private enum Phase {
    FETCHING,
    WORKING,
    ENDED
  }

  private static final class Held<H> {
    final TaskKey task;
    final H handle;
    Phase reported;

    /** The first message that reported this phase. */
    long reportedIn;

    Held(TaskKey task, H handle, Phase reported) {
      this.task = task;
      this.handle = handle;
      this.reported = reported;
    }
  }

  private final String worker;
  private final String boot;
  private final Hands<H> hands;
  private final Map<Long, Held<H>> held = new LinkedHashMap<>();
  private final Map<Long, Result> results = new HashMap<>();
  private long sent;
  private long obeyed;

  public Holdings(String worker, String boot, Hands<H> hands) {
    this.worker = worker;
    this.boot = boot;
    this.hands = hands;
  }

  /** Notes a result, and returns false if the attempt was cancelled. */
  public boolean finish(long attempt, Result result) {
    return held.containsKey(attempt) && results.putIfAbsent(attempt, result) == null;
  }

  /** How many unfinished attempts are of the same stage as this one. */
  public long othersOfStage(long attempt) {
    TaskKey task = Objects.requireNonNull(held.get(attempt)).task;
    return held.entrySet().stream()
        .filter(other -> !results.containsKey(other.getKey()))
        .map(other -> other.getValue().task)
        .filter(other -> other.run().equals(task.run()) && other.stage().equals(task.stage()))
        .count();
  }

  public Sync sync(Map<String, Tally> tallies) {
    List<Sync.Report> reports = new ArrayList<>();
    sent++;
    held.forEach(
        (id, attempt) -> {
          Sync.Step step = hands.step(attempt.handle);
          Phase phase = phase(id, step);
          attempt.reportedIn = phase == attempt.reported ? attempt.reportedIn : sent;
          attempt.reported = phase;
          reports.add(new Sync.Report(id, attempt.task, step, results.get(id)));
        });
    return new Sync(worker, boot, sent, reports, tallies);
  }

  /**
   * Follows the orders, unless later ones have come. An attempt that has got further than the
   * leader knew is not dropped yet.
   *
   * @return whether there is such an attempt, so that the leader should hear of it at once
   */
  public boolean obey(Orders orders) {
    if (orders.sequence() <= obeyed) {
      return false;
    }
    obeyed = orders.sequence();
    boolean disputed = false;
    for (Long id : List.copyOf(held.keySet())) {
      Held<H> attempt = Objects.requireNonNull(held.get(id));
      if (orders.keep().contains(id)) {
        continue;
      }
      if (attempt.reportedIn > orders.heard()
          || attempt.reported != phase(id, hands.step(attempt.handle))) {
        disputed = true;
      } else {
        held.remove(id);
        if (results.remove(id) == null) {
          hands.cancel(attempt.handle);
        }
      }
    }
    hands.keepRuns(orders.runs());
    for (Orders.Assignment next : orders.start()) {
      Phase first = next.inputs().isEmpty() ? Phase.WORKING : Phase.FETCHING;
      held.computeIfAbsent(next.attempt(), _ -> new Held<>(next.task(), hands.start(next), first));
    }
    return disputed;
  }

  private Phase phase(long attempt, Sync.Step step) {
    if (results.containsKey(attempt)) {
      return Phase.ENDED;
    }
    return step == Sync.Step.WAITING ? Phase.FETCHING : Phase.WORKING;
  }
}
