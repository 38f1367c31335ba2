package org.evenmatch.drill;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.BatchWriter;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.exchange.Exchange;
import org.evenmatch.exchange.PartitionSet;
import org.evenmatch.exchange.Sources;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.match.MatchFlow;
import org.evenmatch.match.MatchResult;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.result.Manifest;
import org.evenmatch.service.LookupDrill;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Plays a job on made-up records, as its leader and as all its workers, so that the first real job
 * finds the code loaded and compiled. Nothing leaves the node.
 */
final class Drill implements FlowContext {
  private static final String RUN = "drill";
  private static final int WORKERS = 4;
  private static final long TASK_MEMORY = 16 << 20;

  private final String self;
  private final Exchange exchange;
  private final BooleanSupplier wanted;
  private final Map<String, byte[]> contents = new ConcurrentHashMap<>();
  private final AtomicInteger fileCount = new AtomicInteger();
  private final Map<String, byte[]> decisions = new HashMap<>();
  private final Map<String, Object> cache = new HashMap<>();
  private long compared;

  private Drill(String self, Exchange exchange, BooleanSupplier wanted) {
    this.self = self;
    this.exchange = exchange;
    this.wanted = wanted;
  }

  /**
   * Returns the pairs that it scored.
   *
   * @param self the id under which the exchange knows this node
   * @param wanted ends the drill with a NOT_NOW failure once it turns false
   */
  static long run(
      String self, Exchange exchange, Path scratch, RecordChunk records, BooleanSupplier wanted) {
    Drill drill = new Drill(self, exchange, wanted);
    try (BatchWriter writer = new BatchWriter(drill.sink(), scratch, 1)) {
      writer.accept(records);
      Snapshot snapshot = new Snapshot(List.of(writer.finish(null, false)));
      byte[] result = Wire.encode(new MatchFlow(DrillRecords.JOB, snapshot).run(drill).result());
      drill.lookUp(snapshot, Wire.decode(result, MatchResult.class), records.ids());
      return drill.compared;
    } finally {
      exchange.drop(RUN, _ -> true);
    }
  }

  /** The first record is in the largest block, and the last in a small one. */
  private void lookUp(Snapshot snapshot, MatchResult result, Column ids) {
    Manifest manifest = Manifest.read(files(), result.manifest());
    for (int row : new int[] {0, ids.rows() - 1}) {
      if (wanted.getAsBoolean()) {
        LookupDrill.play(DrillRecords.JOB, files(), snapshot, manifest, List.of(ids.text(row)));
      }
    }
  }

  @Override
  public List<Worker> workers() {
    return IntStream.range(0, WORKERS)
        .mapToObj(i -> new Worker(RUN + i, RUN + i, 1, TASK_MEMORY))
        .toList();
  }

  @Override
  public <T> T decide(String name, Class<T> type, Supplier<T> decision) {
    byte[] value = Wire.encode(decision.get());
    decisions.put(name, value);
    return Wire.decode(value, type);
  }

  @Override
  public void phase(String name) {}

  @Override
  public <S> Stage<S> submit(String name, Class<S> summary, List<Task<S>> tasks) {
    List<Stage.Accepted<S>> accepted = new ArrayList<>();
    for (Task<S> task : tasks) {
      try (Attempt attempt = new Attempt(task.inputs())) {
        Work<?> work = Wire.decode(Wire.encode(task.work()), Work.class);
        S answer = Wire.decode(Wire.encode(work.run(attempt)), summary);
        attempt.publish(name, accepted.size());
        accepted.add(new Stage.Accepted<>(answer, attempt.saved, task.worker()));
      }
    }
    return new Done<>(name, tasks.size(), accepted);
  }

  @Override
  public void release(Stage<?> stage) {}

  @Override
  public FileSource files() {
    return (file, offset, length) ->
        Arrays.copyOfRange(
            Objects.requireNonNull(contents.get(file.name())), offset, offset + length);
  }

  @Override
  public FileSink sink() {
    return (content, length) -> {
      String name = RUN + "." + fileCount.getAndIncrement();
      contents.put(name, Arrays.copyOf(content, length));
      return new FileRef(name, length, List.of(RUN + 0));
    };
  }

  private record Done<S>(String name, int size, List<Stage.Accepted<S>> await)
      implements Stage<S> {}

  /** It uses the real exchange, as code compiled for a stand-in would be thrown away. */
  private final class Attempt implements TaskContext, AutoCloseable {
    final List<FileRef> saved = Collections.synchronizedList(new ArrayList<>());
    private final List<PartitionSet> inputs = new ArrayList<>();
    private Exchange.@Nullable Draft draft;

    Attempt(List<Input> ranges) {
      for (Input range : ranges) {
        Sources here = new Sources(List.of(self), new int[range.endTask() - range.firstTask()]);
        inputs.add(exchange.fetch(RUN, range, here));
      }
    }

    void publish(String stage, int task) {
      if (draft != null) {
        draft.sorter().finish();
      }
      exchange.publish(
          RUN, stage, task, draft == null ? exchange.empty() : draft.sorter().output());
    }

    @Override
    public Partitions input(int position) {
      return inputs.get(position);
    }

    @Override
    public PartitionWriter output(int partitions) {
      draft = exchange.draft(partitions, memory());
      return draft.sorter();
    }

    @Override
    public Scratch scratch(int partitions) {
      return exchange.draft(partitions, memory());
    }

    @Override
    public FileSource files() {
      return Drill.this.files();
    }

    @Override
    public FileSink sink() {
      return (content, length) -> {
        FileRef file = Drill.this.sink().save(content, length);
        saved.add(file);
        return file;
      };
    }

    @Override
    public <T> T decision(String name, Class<T> type) {
      return Wire.decode(Objects.requireNonNull(decisions.get(name)), type);
    }

    @Override
    public <T> T cached(
        String key, Class<T> type, Supplier<T> loader, ToLongFunction<T> heapBytes) {
      if (!cache.containsKey(key)) {
        cache.put(key, loader.get());
      }
      return type.cast(Objects.requireNonNull(cache.get(key)));
    }

    @Override
    public long memory() {
      return TASK_MEMORY;
    }

    @Override
    public void progress(long comparisons) {
      compared += comparisons;
      if (!wanted.getAsBoolean()) {
        throw Failure.notNow("the node has real work");
      }
    }

    @Override
    public void close() {
      inputs.forEach(PartitionSet::close);
      if (draft != null) {
        draft.close();
      }
    }
  }
}
