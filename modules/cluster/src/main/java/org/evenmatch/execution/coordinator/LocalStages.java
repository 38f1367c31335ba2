package org.evenmatch.execution.coordinator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.evenmatch.base.Waits;
import org.evenmatch.execution.worker.InProcessTasks;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.AcceptedAttempt;
import org.evenmatch.metadata.WorkerCounters;
import org.evenmatch.schedule.Assignments;
import org.evenmatch.schedule.AttemptResult;
import org.evenmatch.task.Input;
import org.evenmatch.task.RunEvent;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;
import org.slf4j.MDC;

/**
 * The stages of a small run that run in the leader's process, side by side as on workers. A stage
 * is <i>pending</i> until the flow needs its outcome, and is then <i>settled</i>. Only the flow's
 * thread calls this.
 */
final class LocalStages implements AutoCloseable {
  /** A cold or busy leader may take so many times a stage's planned cost. */
  private static final int TIMES_PLANNED = 10;

  /** A stage that fetches partitions from workers is the scheduler's after so long. */
  private static final Duration FETCH_LIMIT = Duration.ofSeconds(1);

  enum Outcome {
    ACCEPTED,
    FAILED,
    /** Its tasks take far longer than planned, and no worker is to blame. */
    LATE
  }

  /** The attempts are null unless all tasks have succeeded. */
  private record Ended(@Nullable List<AcceptedAttempt> attempts, boolean late) {}

  private final Coordinator leader;
  private final RunStatsCollector stats;
  private final StepLog steps;
  private final Cluster.Peer self;
  private final InProcessTasks.Play here;
  private final Map<String, Pending<?>> pending = new LinkedHashMap<>();
  private final List<Runnable> whenSettled = new ArrayList<>();

  LocalStages(Coordinator leader, RunDriver driver, StepLog steps) {
    this.leader = leader;
    this.stats = driver.stats;
    this.steps = steps;
    this.self = leader.cluster.self();
    this.here = leader.inProcess.open(steps.key, steps.files, !driver.isUpkeep());
  }

  static List<String> inputsOf(List<? extends Task<?>> tasks) {
    return tasks.stream()
        .flatMap(task -> task.inputs().stream().map(Input::stage))
        .distinct()
        .toList();
  }

  boolean isPending(String stage) {
    return pending.containsKey(stage);
  }

  /**
   * Starts a stage, each of whose inputs is complete or pending.
   *
   * @param settling gives the stage that stands for it once its outcome is known
   */
  <S> Stage<S> start(String name, List<Task<S>> tasks, Function<Outcome, Stage<S>> settling) {
    List<Assignments.Assignment> assignments =
        IntStream.range(0, tasks.size())
            .mapToObj(i -> here.assignment(name, i, tasks.get(i), this::makers))
            .toList();
    List<Pending<?>> inputs =
        inputsOf(tasks).stream().<Pending<?>>map(pending::get).filter(Objects::nonNull).toList();
    long cost = (long) tasks.stream().mapToDouble(Task::cost).sum();
    FutureTask<Ended> running =
        new FutureTask<>(
            () ->
                inputs.stream().allMatch(input -> Waits.result(input.running).attempts != null)
                    ? run(name, assignments, cost)
                    : new Ended(null, false));
    Pending<S> stage = new Pending<>(name, tasks.size(), inputs, running, settling);
    pending.put(name, stage);
    Thread.startVirtualThread(running);
    return stage;
  }

  /** Waits for a stage if it is pending. */
  void settle(String name) {
    Pending<?> stage = pending.get(name);
    if (stage != null) {
      var _ = stage.settled();
    }
  }

  void settleAll() {
    List.copyOf(pending.keySet()).forEach(this::settle);
  }

  /** Takes a step now, or as soon as no stage is pending. */
  void whenSettled(Runnable step) {
    if (pending.isEmpty()) {
      step.run();
    } else {
      whenSettled.add(step);
    }
  }

  WorkerCounters tally() {
    return here.tally();
  }

  @Override
  public void close() {
    pending.values().forEach(stage -> stage.running.cancel(true));
    here.close();
  }

  private List<String> makers(Input input) {
    return isPending(input.stage())
        ? Collections.nCopies(input.endTask() - input.firstTask(), self.member().id())
        : steps.accepted(input.stage()).subList(input.firstTask(), input.endTask()).stream()
            .map(AcceptedAttempt::worker)
            .toList();
  }

  private Ended run(String name, List<Assignments.Assignment> assignments, long cost) {
    MDC.put("job", steps.key.id());
    stats.note(RunEvent.Type.STAGE_STARTED, name);
    boolean fetches =
        assignments.stream()
            .flatMap(assignment -> assignment.inputs().stream())
            .flatMap(source -> Objects.requireNonNull(source.table()).nodes().stream())
            .anyMatch(node -> !node.equals(self.member().id()));
    Duration limit =
        (fetches ? FETCH_LIMIT : leader.unlogged.get()).plusNanos(TIMES_PLANNED * cost);
    leader.nanosInProcess.add(cost);
    try {
      return here.run(assignments, limit)
          .map(results -> new Ended(attempts(name, results), false))
          .orElse(new Ended(null, !fetches));
    } finally {
      leader.nanosInProcess.add(-cost);
    }
  }

  private @Nullable List<AcceptedAttempt> attempts(String name, List<AttemptResult> results) {
    List<AcceptedAttempt> attempts = new ArrayList<>();
    for (AttemptResult result : results) {
      if (!(result instanceof AttemptResult.Done done)) {
        return null;
      }
      attempts.add(
          new AcceptedAttempt(
              name,
              attempts.size(),
              self.member().id(),
              self.boot(),
              done.summary(),
              done.digest(),
              done.files()));
    }
    stats.note(RunEvent.Type.STAGE_ENDED, name);
    return attempts;
  }

  private final class Pending<S> implements Stage<S> {
    private final String name;
    private final int size;
    private final List<Pending<?>> inputs;
    private final FutureTask<Ended> running;
    private final Function<Outcome, Stage<S>> settling;
    private @Nullable Stage<S> settled;

    Pending(
        String name,
        int size,
        List<Pending<?>> inputs,
        FutureTask<Ended> running,
        Function<Outcome, Stage<S>> settling) {
      this.name = name;
      this.size = size;
      this.inputs = inputs;
      this.running = running;
      this.settling = settling;
    }

    @Override
    public String name() {
      return name;
    }

    @Override
    public int size() {
      return size;
    }

    @Override
    public List<Accepted<S>> await() {
      return settled().await();
    }

    @Override
    public List<Accepted<S>> await(Consumer<Accepted<S>> listener) {
      return settled().await(listener);
    }

    Stage<S> settled() {
      if (settled == null) {
        inputs.forEach(Pending::settled);
        Ended ended = Waits.result(running);
        boolean accepted = ended.attempts != null && steps.defer(ended.attempts);
        Stage<S> stage =
            settling.apply(
                accepted ? Outcome.ACCEPTED : ended.late ? Outcome.LATE : Outcome.FAILED);
        settled = stage;
        pending.remove(name);
        if (pending.isEmpty()) {
          whenSettled.forEach(Runnable::run);
          whenSettled.clear();
        }
        return stage;
      }
      return settled;
    }
  }
}
