package org.evenmatch.execution.worker;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.ValueCache;
import org.evenmatch.base.Wire;
import org.evenmatch.exchange.PartitionLocations;
import org.evenmatch.files.RunFiles;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.WorkerCounters;
import org.evenmatch.runtime.RunCache;
import org.evenmatch.schedule.Assignments;
import org.evenmatch.schedule.AttemptResult;
import org.evenmatch.schedule.Priority;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.schedule.Scheduler;
import org.evenmatch.schedule.TaskKey;
import org.evenmatch.task.Input;
import org.evenmatch.task.Task;

/**
 * Runs the light stages of small runs in the leader's own process, without the scheduler. They have
 * permits of their own, so they wait for no long task, and take their memory like any other task.
 */
public final class InProcessTasks {
  private final WorkerResources node;
  private final Supplier<WorkMeter> meters;
  private final Executor threads;
  private final ComputePermits permits;

  InProcessTasks(WorkerResources node, Supplier<WorkMeter> meters, Executor threads) {
    this.node = node;
    this.meters = meters;
    this.threads = threads;
    this.permits = new ComputePermits(node.cluster().self().member().threads());
  }

  public ValueCache cache() {
    return node.cache();
  }

  /** The tasks of an {@code urgent} run compute before those of others. */
  public Play open(RunKey run, RunFiles files, boolean urgent) {
    return new Play(run, files, new Priority(urgent, 0));
  }

  /** The tasks of one try of a run. Their partitions last until it is closed. */
  public final class Play implements AutoCloseable {
    private final RunKey run;
    private final Priority priority;
    private final WorkerResources resources;
    private final WorkMeter meter = meters.get();
    private volatile boolean closed;

    private Play(RunKey run, RunFiles files, Priority priority) {
      this.run = run;
      this.priority = priority;
      this.resources =
          new WorkerResources(
              node.cluster(),
              files,
              node.exchange(),
              node.cache(),
              permits,
              node.memory(),
              node.holders());
    }

    /**
     * A task of one of this run's stages.
     *
     * @param makers gives the worker of each task that an input comes from
     */
    public Assignments.Assignment assignment(
        String stage, int index, Task<?> task, Function<Input, List<String>> makers) {
      return new Assignments.Assignment(
          index,
          new TaskKey(run, stage, index),
          Wire.encode(task.work()),
          task.inputs().stream()
              .map(it -> new Assignments.Source(it, 0, PartitionLocations.of(makers.apply(it))))
              .toList(),
          priority);
    }

    /** Gives the tasks a decision, so that they do not ask the leader for it. */
    public void share(String decision, Object value) {
      RunCache.Key key = RunCache.Key.ofDecision(run.name(), decision);
      var _ = node.cache().get(key, () -> value, _ -> 0, Runnable::run);
    }

    /** The results in order, or empty if the time is up. The tasks are then cancelled. */
    public Optional<List<AttemptResult>> run(
        List<Assignments.Assignment> assignments, Duration limit) {
      List<RunningTask> tasks =
          assignments.stream().map(each -> new RunningTask(each, resources, meter)).toList();
      AttemptResult[] results = new AttemptResult[tasks.size()];
      AtomicInteger next = new AtomicInteger();
      int atOnce =
          Math.min(tasks.size(), Scheduler.slots(node.cluster().self().member().threads()));
      CountDownLatch running = new CountDownLatch(atOnce);
      for (int thread = 0; thread < atOnce; thread++) {
        threads.execute(
            () -> {
              for (int i = next.getAndIncrement(); i < results.length; i = next.getAndIncrement()) {
                results[i] = tasks.get(i).run();
              }
              running.countDown();
              if (closed) {
                close();
              }
            });
      }
      try {
        return running.await(limit.toNanos(), TimeUnit.NANOSECONDS)
            ? Optional.of(List.of(results))
            : Optional.empty();
      } catch (InterruptedException e) {
        throw Failure.interrupted(e);
      } finally {
        if (running.getCount() > 0) {
          tasks.forEach(RunningTask::cancel);
        }
      }
    }

    /** What these tasks have done. It adds to what the node's worker reports for the run. */
    public WorkerCounters tally() {
      Cluster.Peer self = node.cluster().self();
      return meter.read(self.member().name(), self.boot() + " leading");
    }

    @Override
    public void close() {
      closed = true;
      node.exchange().drop(run.name(), _ -> true);
      node.cache().forget(run.name());
    }
  }
}
