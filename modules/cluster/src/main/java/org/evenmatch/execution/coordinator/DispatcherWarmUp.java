package org.evenmatch.execution.coordinator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.AcceptedAttempt;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.WorkerCounters;
import org.evenmatch.metadata.run.AcceptAttempts;
import org.evenmatch.schedule.Assignments;
import org.evenmatch.schedule.AttemptResult;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.schedule.RunSchedule;
import org.evenmatch.schedule.Scheduler;
import org.evenmatch.schedule.TaskPlan;
import org.evenmatch.schedule.WorkerAttempts;
import org.evenmatch.schedule.WorkerReport;
import org.evenmatch.task.Input;

/**
 * Warms a large cluster's leader up: a dispatcher of its own hands empty tasks to simulated
 * workers. Otherwise all real ones would wait while the first job's leader loads and compiles this
 * code.
 */
final class DispatcherWarmUp {
  private static final int WORKERS = 300;
  private static final RunKey RUN = new RunKey("warmup", 0);

  private final Dispatcher dispatcher = new Dispatcher();
  private final RunStatsCollector stats = new RunStatsCollector(() -> 0);

  /** Returns whether it came to its end, which it does unless {@code wanted} turns false. */
  boolean run(BooleanSupplier wanted) {
    List<Pretender> workers = IntStream.range(0, WORKERS).mapToObj(Pretender::new).toList();
    List<Scheduler.Node> nodes =
        workers.stream().map(w -> new Scheduler.Node(w.id, w.id, w.id, 1, true, true)).toList();
    dispatcher.change(scheduler -> scheduler.setNodes(nodes, dispatcher.now()));
    RunSchedule run = dispatcher.call(scheduler -> scheduler.open(RUN));
    List<Input> all = List.of(new Input("write", 0, 2 * WORKERS, 0, 1));
    dispatcher.change(
        _ -> {
          run.submit("write", tasks(workers, 2, List.of()), List.of(), false);
          run.submit("read", tasks(workers, 1, all), List.of(), false);
          run.submit("fill", tasks(workers, 12, List.of()), List.of(), true);
        });
    while (!run.complete("read") || !run.complete("fill")) {
      if (!wanted.getAsBoolean()) {
        return false;
      }
      workers.forEach(Pretender::step);
      dispatcher.tick();
      List<AcceptedAttempt> batch = run.takeUnlogged(Integer.MAX_VALUE);
      RunFigures news = stats.takeNews();
      sent(new AcceptAttempts(RUN.id(), RUN.epoch(), batch, news), Command.class);
      dispatcher.change(_ -> batch.forEach(attempt -> run.settle(attempt, attempt)));
    }
    return true;
  }

  /** Some workers get none, and so take others'. */
  private static List<TaskPlan> tasks(List<Pretender> workers, int each, List<Input> inputs) {
    return IntStream.range(0, WORKERS * each)
        .mapToObj(task -> workers.get(task % (WORKERS * 9 / 10)).id)
        .map(worker -> new TaskPlan(() -> new byte[0], inputs, worker, 1, 5e8))
        .toList();
  }

  private static <T> T sent(T message, Class<T> type) {
    return Wire.decode(Wire.encode(message), type);
  }

  private final class Pretender implements WorkerAttempts.AttemptExecutor<Assignments.Assignment> {
    final String id;
    private final WorkerAttempts<Assignments.Assignment> attempts;
    private final List<Assignments.Assignment> queue = new ArrayList<>();

    Pretender(int number) {
      id = "worker" + number;
      attempts = new WorkerAttempts<>(id, id, this);
    }

    /** Ends one task and reports. */
    void step() {
      if (!queue.isEmpty()) {
        queue.sort(Comparator.comparing(Assignments.Assignment::priority));
        List<FileRef> files = List.of(new FileRef("warmup.0", 0, List.of(id)));
        attempts.finish(
            queue.removeFirst().attempt(), new AttemptResult.Done(new byte[0], 1, files, 1));
      }
      WorkerReport report =
          sent(
              attempts.report(Map.of(RUN.id(), new WorkerCounters(id, id, 1, 1, 1, 1))),
              WorkerReport.class);
      CompletableFuture<Assignments> answer =
          dispatcher.sync(
              report, Duration.ZERO, () -> report.tallies().values().forEach(stats::count));
      var _ = answer.thenAccept(assignments -> attempts.obey(sent(assignments, Assignments.class)));
    }

    @Override
    public void keepRuns(List<Assignments.LiveRun> runs) {}

    @Override
    public Assignments.Assignment start(Assignments.Assignment assignment) {
      queue.add(assignment);
      return assignment;
    }

    @Override
    public void cancel(Assignments.Assignment attempt) {
      queue.remove(attempt);
    }

    @Override
    public WorkerReport.Step step(Assignments.Assignment attempt) {
      return WorkerReport.Step.FETCHED;
    }
  }
}
