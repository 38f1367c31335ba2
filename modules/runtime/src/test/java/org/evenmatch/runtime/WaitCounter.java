package org.evenmatch.runtime;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/**
 * Runs flows as a leader would that holds no file, and counts their longest chains of waits. A
 * stage begins once it is submitted and its inputs have ended, and its tasks run side by side. A
 * read, several reads at once and a fan-out to holders are one wait each. The run's own files cost
 * none, nor does what the node's caches have kept from earlier runs.
 */
public final class WaitCounter {
  /**
   * The longest chains of one run.
   *
   * @param stages those in a row that have tasks
   * @param reads the waits for stored files in a row
   * @param trace each step that had tasks or waits, for a failure's message
   */
  public record Counted(Flow.Commit commit, int stages, int reads, String trace) {}

  private record Moment(int stages, int reads) {
    Moment max(Moment other) {
      return new Moment(Math.max(stages, other.stages), Math.max(reads, other.reads));
    }
  }

  private static final PartitionStore PARTITIONS =
      new PartitionStore("waits", Path.of("target", "wait-counter"), Long.MAX_VALUE / 2);

  private final MemoryFiles files;
  private final LocalRunner runner;
  private final RunCache cache;
  private final Set<String> cachedRanges = new HashSet<>();
  private final Set<String> own = new HashSet<>();

  /** Those of the flow's or the task's present step. */
  private int waits;

  private int runs;

  public WaitCounter(int workers, MemoryFiles files) {
    this.files = files;
    FileSink sink =
        (content, length) -> {
          FileRef file = files.save(content, length);
          own.add(file.name());
          return file;
        };
    runner =
        new LocalRunner(
            new LocalRunner.Limits(workers, 1, 256 << 20), new Remote(), sink, PARTITIONS);
    cache = new RunCache(runner.budget());
  }

  public Counted run(Flow flow) {
    own.clear();
    waits = 0;
    Play play = new Play();
    String id = "waits-" + System.identityHashCode(this) + "-" + runs++;
    try (LocalFlowContext context = new LocalFlowContext(runner, id, play, cache)) {
      Flow.Commit commit = flow.run(play.watching(context));
      play.flowGoesOn();
      Object result = Wire.decode(Wire.encode(commit.result()), commit.result().getClass());
      return new Counted(
          new Flow.Commit(result, commit.keep(), commit.lists()),
          play.now.stages,
          play.now.reads,
          play.trace.toString());
    }
  }

  /** The clocks of one run. It hears of each task's end, as tasks run on the flow's thread. */
  private final class Play implements LocalRunner.Listener {
    private final Map<String, Moment> ends = new HashMap<>();
    private final StringJoiner trace = new StringJoiner("\n");
    private Moment now = new Moment(0, 0);
    private int longestTask;

    @Override
    public void compared(long pairs) {}

    @Override
    public void advanced(String phase, double share) {
      longestTask = Math.max(longestTask, waits);
      waits = 0;
    }

    void flowGoesOn() {
      if (waits > 0) {
        trace.add("the flow: reads %d to %d".formatted(now.reads, now.reads + waits));
        now = new Moment(now.stages, now.reads + waits);
        waits = 0;
      }
    }

    FlowContext watching(FlowContext flow) {
      return (FlowContext)
          Proxy.newProxyInstance(
              FlowContext.class.getClassLoader(),
              new Class<?>[] {FlowContext.class},
              (_, method, arguments) -> {
                Supplier<Object> call =
                    () -> {
                      try {
                        return method.invoke(flow, arguments);
                      } catch (InvocationTargetException e) {
                        throw (RuntimeException) e.getCause();
                      } catch (IllegalAccessException e) {
                        throw new AssertionError(e);
                      }
                    };
                return switch (method.getName()) {
                  case "kept" -> cache;
                  case "submit", "submitFiller" -> submit((List<?>) arguments[2], call);
                  default -> call.get();
                };
              });
    }

    private Stage<?> submit(List<?> tasks, Supplier<Object> call) {
      flowGoesOn();
      Moment start =
          tasks.stream()
              .flatMap(task -> ((Task<?>) task).inputs().stream())
              .map(input -> ends.get(input.stage()))
              .reduce(now, Moment::max);
      longestTask = 0;
      Stage<?> stage = (Stage<?>) call.get();
      Moment end = new Moment(start.stages + Math.min(1, tasks.size()), start.reads + longestTask);
      ends.put(stage.name(), end);
      if (!tasks.isEmpty()) {
        trace.add(
            "stage %d, %s, %d tasks: reads %d to %d"
                .formatted(end.stages, stage.name(), tasks.size(), start.reads, end.reads));
      }
      return awaited(stage, end);
    }

    private <S> Stage<S> awaited(Stage<S> stage, Moment end) {
      return new Stage<>() {
        @Override
        public String name() {
          return stage.name();
        }

        @Override
        public int size() {
          return stage.size();
        }

        @Override
        public List<Accepted<S>> await() {
          flowGoesOn();
          now = now.max(end);
          return stage.await();
        }
      };
    }
  }

  private final class Remote implements FileSource, FileWork.Runner {
    private synchronized void waitFor(Stream<FileRef> wanted) {
      waits += wanted.allMatch(file -> own.contains(file.name())) ? 0 : 1;
    }

    @Override
    public byte[] read(FileRef file, int offset, int length) {
      waitFor(Stream.of(file));
      return files.read(file, offset, length);
    }

    @Override
    public synchronized byte[] readShared(FileRef file, int offset, int length) {
      return own.contains(file.name())
              || cachedRanges.add(file.name() + " " + offset + " " + length)
          ? read(file, offset, length)
          : files.read(file, offset, length);
    }

    @Override
    public List<byte[]> readAll(List<FileRange> ranges) {
      waitFor(ranges.stream().map(FileRange::file));
      return files.readAll(ranges);
    }

    @Override
    public FileWork.Runner holders() {
      return this;
    }

    @Override
    public <A extends Packed> A run(FileWork<A> work) {
      return runAll(List.of(work)).getFirst();
    }

    @Override
    public <A extends Packed> List<A> runAll(List<? extends FileWork<A>> works) {
      waitFor(works.stream().map(FileWork::file));
      return works.stream().map(work -> work.run(files)).toList();
    }
  }
}
