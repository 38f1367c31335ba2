package org.evenmatch.runtime;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryBudget.Quota;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.task.Flow;
import org.evenmatch.task.RunEvent;

/**
 * Runs flows in this process, one stage after another. Works, summaries, decisions and results pass
 * through {@link Wire}, so a flow sees what it would see on a cluster. No task is retried: the
 * first failure stops the others and is thrown.
 *
 * @param sink gets all files of a run; the caller deletes those that the commit does not keep
 * @param budget has the memory for its tasks and their cache
 */
public record LocalRunner(
    Limits limits,
    FileSource files,
    FileSink sink,
    PartitionStore partitions,
    MemoryBudget budget) {
  private static final AtomicLong RUNS = new AtomicLong();

  /** A runner that has the memory of its limits to itself. */
  public LocalRunner(Limits limits, FileSource files, FileSink sink, PartitionStore partitions) {
    this(limits, files, sink, partitions, limits.budget());
  }

  /**
   * What a run may use.
   *
   * @param workers how many workers the flow plans for; they share the threads
   * @param threads how many tasks run at once; with one, they run on the calling thread
   * @param taskMemory the heap that each of them may use, in bytes
   */
  public record Limits(int workers, int threads, long taskMemory) {
    private MemoryBudget budget() {
      long tasks = taskMemory * threads;
      long cache = RunCache.capacityBeside(tasks);
      return new MemoryBudget(
          tasks + cache,
          Map.of(
              MemoryUse.CACHE,
              Quota.upTo(cache),
              MemoryUse.TASK,
              new Quota(taskMemory, tasks, tasks)));
    }
  }

  /** Hears of a run's progress. It throws to stop the run. */
  public interface Listener {
    /** A task goes on, and has scored so many more pairs. The task's thread calls this. */
    void compared(long pairs);

    /** This share of a stage's planned cost is done. The thread that runs the flow calls this. */
    default void advanced(String phase, double share) {}
  }

  /**
   * What a run did.
   *
   * @param comparisons those of each worker, by id and idle ones too
   * @param busySeconds the time spent on tasks, as a mean over the threads
   */
  public record Finished(
      Flow.Commit commit,
      Map<String, Long> comparisons,
      double busySeconds,
      List<RunEvent> timeline) {}

  public static String workerId(int index) {
    return "w" + index;
  }

  /** Runs a flow to its end, or else its {@link Fallback}. */
  public Finished run(Flow flow, Listener listener) {
    WatchedListener watched = new WatchedListener(listener);
    String id = nextId();
    try {
      return play(id, flow, watched);
    } catch (RuntimeException e) {
      Fallback fallback = Fallback.after(e).filter(_ -> !watched.stopped).orElseThrow(() -> e);
      Flow full = flow.fallback(fallback.why()).orElseThrow(() -> e);
      fallback.log(id);
      return play(nextId(), full, listener);
    }
  }

  private static String nextId() {
    return "local-" + RUNS.incrementAndGet();
  }

  private Finished play(String id, Flow flow, Listener listener) {
    try (LocalFlowContext context =
        new LocalFlowContext(this, id, listener, new RunCache(budget))) {
      Flow.Commit commit = flow.run(context);
      Object result = Wire.decode(Wire.encode(commit.result()), commit.result().getClass());
      return context.finish(new Flow.Commit(result, commit.keep(), commit.lists()));
    }
  }

  /** Tells an exception by which the listener stops a run from a failure of the flow. */
  private static final class WatchedListener implements Listener {
    private final Listener listener;
    volatile boolean stopped;

    WatchedListener(Listener listener) {
      this.listener = listener;
    }

    @Override
    public void compared(long pairs) {
      tell(() -> listener.compared(pairs));
    }

    @Override
    public void advanced(String phase, double share) {
      tell(() -> listener.advanced(phase, share));
    }

    private void tell(Runnable news) {
      try {
        news.run();
      } catch (RuntimeException e) {
        stopped = true;
        throw e;
      }
    }
  }
}
