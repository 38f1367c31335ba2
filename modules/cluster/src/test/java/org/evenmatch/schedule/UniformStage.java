package org.evenmatch.schedule;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;

/** Plays one stage of equal tasks on one-thread workers, in simulated time and with no delays. */
final class UniformStage implements Scheduler.Listener {
  static final long SECOND = 1_000_000_000;
  static final long PAIRS = 1000;
  private static final long STEP = SECOND / 100;

  /** One worker. Its speed may be changed at any time, and zero is a pause. */
  final class Machine implements WorkerAttempts.AttemptExecutor<Assignments.Assignment> {
    final String id;
    final WorkerAttempts<Assignments.Assignment> attempts;
    final List<Assignments.Assignment> queue = new ArrayList<>();
    final List<TaskKey> done = new ArrayList<>();
    double speed = 1;
    double progress;
    double pairs;
    boolean up = true;
    long heap;
    boolean outOfMemory;
    boolean spare;
    boolean unreliable;

    /** Whether all its tasks fail for a fault of its own. */
    boolean faulty;

    /** The runs whose tasks find the disk full here. */
    Predicate<String> full = _ -> false;

    /** The node from which it cannot fetch partitions, if any. */
    String cutOffFrom = "";

    /** The node that it finds late once, in a task of the stage "stage". */
    String lateSource = "";

    /** The pairs that a task turns out to have. */
    ToLongFunction<TaskKey> pairsOf = _ -> PAIRS;

    Machine(String id) {
      this.id = id;
      this.attempts = new WorkerAttempts<>(id, "boot", this);
    }

    void work() {
      double before = pairs;
      if (!queue.isEmpty()) {
        progress += speed * STEP / SECOND;
        pairs += speed * STEP / SECOND * pairsOf.applyAsLong(queue.getFirst().task());
        if (progress > 0.9999) {
          progress = 0;
          Assignments.Assignment ended = queue.removeFirst();
          if (full.test(ended.task().run().id())) {
            attempts.finish(
                ended.attempt(),
                new AttemptResult.Failed(Failure.Kind.DISK_FULL, "7 bytes are free", null));
          } else if (faulty) {
            attempts.finish(
                ended.attempt(), new AttemptResult.Failed(Failure.Kind.INTERNAL, "a fault", null));
          } else if (outOfMemory) {
            attempts.finish(
                ended.attempt(),
                new AttemptResult.Failed(Failure.Kind.BAD_INPUT, "too little memory", null, true));
          } else if (!lateSource.isEmpty() && ended.task().stage().equals("stage")) {
            attempts.finish(ended.attempt(), new AttemptResult.InputLost(lateSource, "", true));
            lateSource = "";
          } else if (!cutOffFrom.isEmpty() && !ended.inputs().isEmpty()) {
            attempts.finish(ended.attempt(), new AttemptResult.InputLost(cutOffFrom, "no route"));
          } else {
            done.add(ended.task());
            attempts.finish(
                ended.attempt(),
                new AttemptResult.Done(
                    new byte[0], 0, List.of(), pairsOf.applyAsLong(ended.task())));
          }
        }
      }
      WorkerReport report = attempts.report(Map.of());
      if (scheduler.receive(report, now)) {
        if (pairs > before) {
          scheduler.progressed(id, now);
        }
        scheduler.dispatch(now);
        attempts.obey(scheduler.assignments(report, 0));
      }
    }

    @Override
    public void keepRuns(List<Assignments.LiveRun> runs) {}

    @Override
    public Assignments.Assignment start(Assignments.Assignment assignment) {
      int place = assignment.priority().urgent() ? 0 : queue.size();
      while (place > 0 && assignment.priority().precedes(queue.get(place - 1).priority())) {
        place--;
      }
      queue.add(place, assignment);
      progress = place == 0 ? 0 : progress;
      return assignment;
    }

    @Override
    public void cancel(Assignments.Assignment attempt) {
      progress = queue.indexOf(attempt) == 0 ? 0 : progress;
      queue.remove(attempt);
    }

    @Override
    public WorkerReport.Step step(Assignments.Assignment attempt) {
      return queue.indexOf(attempt) == 0 ? WorkerReport.Step.COMPUTING : WorkerReport.Step.FETCHED;
    }

    @Override
    public int pulse(Assignments.Assignment attempt) {
      return queue.indexOf(attempt) == 0 ? Double.hashCode(progress) : 0;
    }
  }

  final Scheduler scheduler = new Scheduler(1, this);
  final List<Machine> machines = new ArrayList<>();
  long now;

  UniformStage(int workers) {
    join(workers, 1);
  }

  List<Machine> join(int workers, long heap) {
    List<Machine> joiners =
        IntStream.range(0, workers)
            .mapToObj(i -> new Machine("w" + (machines.size() + i)))
            .toList();
    joiners.forEach(machine -> machine.heap = heap);
    machines.addAll(joiners);
    announce();
    return joiners;
  }

  void announce() {
    scheduler.setNodes(
        machines.stream()
            .map(
                m ->
                    new Scheduler.Node(
                        m.id, m.id, "boot", 1, m.up, !m.spare, m.heap, m.unreliable, m.spare))
            .toList(),
        now);
  }

  /** Starts a run with this many one-second tasks for each worker. */
  RunSchedule submit(String id, int each) {
    RunSchedule run = scheduler.open(new RunKey(id, 0));
    run.submit("stage", plans(each), List.of(), false);
    return run;
  }

  List<TaskPlan> plans(int each) {
    return machines.stream()
        .flatMap(
            m ->
                Collections.nCopies(
                    each, new TaskPlan(() -> new byte[0], List.of(), m.id, PAIRS, SECOND))
                    .stream())
        .toList();
  }

  /** Plays until the run has ended or the time has come, and returns the time in seconds. */
  double play(RunSchedule run, int untilSecond) {
    while (!run.complete("stage") && run.failure() == null && now < untilSecond * SECOND) {
      step(run);
    }
    return (double) now / SECOND;
  }

  /** Plays until all the run's stages have ended or the time has come. */
  void playAll(RunSchedule run, int untilSecond) {
    while (run.progress().stream().anyMatch(stage -> stage.tasksDone() < stage.tasks())
        && now < untilSecond * SECOND) {
      step(run);
    }
  }

  void step(RunSchedule run) {
    now += STEP;
    machines.stream().filter(machine -> machine.speed > 0).forEach(Machine::work);
    scheduler.tick(now);
    run.takeUnlogged(Integer.MAX_VALUE).forEach(attempt -> run.settle(attempt, attempt));
  }

  double maxOverMean() {
    var pairs = machines.stream().mapToDouble(machine -> machine.pairs).summaryStatistics();
    return pairs.getMax() / pairs.getAverage();
  }

  @Override
  public void assignmentsChanged(String worker) {}

  @Override
  public void runChanged(String run) {}
}
