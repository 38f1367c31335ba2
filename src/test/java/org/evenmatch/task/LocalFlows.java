package org.evenmatch.task;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.MemoryFiles;
import org.jspecify.annotations.Nullable;

/**
 * Runs a flow on the calling thread, each task on the pretend worker that it was planned for.
 * Works, summaries, decisions and the result pass through {@link Wire}.
 */
public final class LocalFlows {
  /** The commit, and the comparisons that each worker reported, by id and idle ones too. */
  public record Finished(Flow.Commit commit, Map<String, Long> comparisons) {}

  private final MemoryFiles files;
  private final List<FlowContext.Worker> workers;

  public LocalFlows(int workers, MemoryFiles files) {
    this(workers, 64 << 20, files);
  }

  public LocalFlows(int workers, long taskMemory, MemoryFiles files) {
    this.files = files;
    this.workers =
        IntStream.range(0, workers)
            .mapToObj(i -> new FlowContext.Worker("w" + i, "w" + i, 1, taskMemory))
            .toList();
  }

  public Finished run(Flow flow) {
    Context context = new Context();
    Flow.Commit commit = flow.run(context);
    Object result = Wire.decode(Wire.encode(commit.result()), commit.result().getClass());
    return new Finished(new Flow.Commit(result, commit.keep()), context.comparisons);
  }

  private record Done<S>(String name, int size, List<Stage.Accepted<S>> await)
      implements Stage<S> {}

  private final class Context implements FlowContext {
    final Map<String, Long> comparisons = new LinkedHashMap<>();
    final Map<String, byte[]> decisions = new HashMap<>();
    final Map<String, List<Map<Integer, ByteWriter>>> outputs = new HashMap<>();
    final Map<List<String>, Object> cache = new HashMap<>();

    Context() {
      workers.forEach(worker -> comparisons.put(worker.id(), 0L));
    }

    @Override
    public List<Worker> workers() {
      return workers;
    }

    @Override
    public <T> T decide(String name, Class<T> type, Supplier<T> decision) {
      if (!decisions.containsKey(name)) {
        decisions.put(name, Wire.encode(decision.get()));
      }
      return Wire.decode(decisions.get(name), type);
    }

    @Override
    public void phase(String name) {}

    @Override
    public <S> Stage<S> submit(String name, Class<S> summary, List<Task<S>> tasks) {
      if (outputs.put(name, new ArrayList<>()) != null) {
        throw new IllegalArgumentException("stage " + name + " was submitted twice");
      }
      List<Stage.Accepted<S>> accepted = new ArrayList<>();
      for (Task<S> task : tasks) {
        Attempt attempt = new Attempt(this, task);
        Work<?> work = Wire.decode(Wire.encode(task.work()), Work.class);
        S answer = Wire.decode(Wire.encode(work.run(attempt)), summary);
        if (!attempt.saved.isEmpty() && !attempt.written.isEmpty()) {
          throw new IllegalStateException("a task of " + name + " wrote partitions and files");
        }
        outputs.get(name).add(attempt.written);
        accepted.add(new Stage.Accepted<>(answer, attempt.saved, task.worker()));
      }
      return new Done<>(name, tasks.size(), accepted);
    }

    @Override
    public void release(Stage<?> stage) {}

    @Override
    public FileSource files() {
      return files;
    }

    @Override
    public FileSink sink() {
      return files;
    }
  }

  private final class Attempt implements TaskContext {
    final Context run;
    final Task<?> task;
    final Map<Integer, ByteWriter> written = new HashMap<>();
    final List<FileRef> saved = new ArrayList<>();

    Attempt(Context run, Task<?> task) {
      this.run = run;
      this.task = task;
    }

    @Override
    public Partitions input(int position) {
      Input input = task.inputs().get(position);
      return (partition, chunks) -> {
        Objects.checkIndex(
            partition - input.firstPartition(), input.endPartition() - input.firstPartition());
        for (var output :
            run.outputs.get(input.stage()).subList(input.firstTask(), input.endTask())) {
          give(output.get(partition), chunks);
        }
      };
    }

    @Override
    public PartitionWriter output(int partitions) {
      return writer(written, partitions);
    }

    @Override
    public Scratch scratch(int partitions) {
      Map<Integer, ByteWriter> kept = new HashMap<>();
      PartitionWriter writer = writer(kept, partitions);
      return new Scratch() {
        @Override
        public void write(int partition, byte[] record, int offset, int length) {
          writer.write(partition, record, offset, length);
        }

        @Override
        public void read(int partition, Consumer<ByteReader> chunks) {
          give(kept.get(partition), chunks);
        }

        @Override
        public void close() {
          kept.clear();
        }
      };
    }

    private static void give(@Nullable ByteWriter bytes, Consumer<ByteReader> chunks) {
      if (bytes != null) {
        // Real chunks seldom start at the start of their array.
        chunks.accept(new ByteReader(bytes.array(), 1, bytes.size() - 1));
      }
    }

    private static PartitionWriter writer(Map<Integer, ByteWriter> into, int partitions) {
      return (partition, record, offset, length) -> {
        Objects.checkIndex(partition, partitions);
        ByteWriter bytes = into.computeIfAbsent(partition, _ -> new ByteWriter(16));
        if (bytes.size() == 0) {
          bytes.writeByte(0xFF);
        }
        bytes.write(record, offset, length);
      };
    }

    @Override
    public FileSource files() {
      return files;
    }

    @Override
    public FileSink sink() {
      return (content, length) -> {
        saved.add(files.save(content, length));
        return saved.getLast();
      };
    }

    @Override
    public <T> T decision(String name, Class<T> type) {
      return cached(
          "decision " + name, type, () -> Wire.decode(run.decisions.get(name), type), _ -> 0);
    }

    @Override
    public <T> T cached(
        String key, Class<T> type, Supplier<T> loader, ToLongFunction<T> heapBytes) {
      List<String> local = List.of(task.worker(), key);
      if (!run.cache.containsKey(local)) {
        run.cache.put(local, loader.get());
      }
      return type.cast(run.cache.get(local));
    }

    @Override
    public long memory() {
      return workers.getFirst().memory();
    }

    @Override
    public void progress(long comparisons) {
      run.comparisons.merge(task.worker(), comparisons, Long::sum);
    }
  }
}
