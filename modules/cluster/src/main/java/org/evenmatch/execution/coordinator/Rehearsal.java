package org.evenmatch.execution.coordinator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.ValueCache;
import org.evenmatch.base.Wire;
import org.evenmatch.execution.worker.InProcessTasks;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.RunFiles;
import org.evenmatch.metadata.Member;
import org.evenmatch.schedule.Assignments;
import org.evenmatch.schedule.AttemptResult;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/**
 * One play of a flow that leaves no trace. It reads the store, but has no way to write to it or to
 * the log: its files stay on the heap, under names that no run has. It ends with a NOT_NOW failure
 * before work that one idle thread should not take on.
 */
final class Rehearsal implements FlowContext, AutoCloseable {
  /** The planned time of all its stages. */
  static final double MOST_NANOS = 2e9;

  private static final Duration STAGE_LIMIT = Duration.ofSeconds(10);

  private final RunKey key = new RunKey("rehearsal-" + UUID.randomUUID(), 0);
  private final Worker self;
  private final HeapFiles files;
  private final InProcessTasks inProcess;
  private final InProcessTasks.Play here;
  private final Map<String, byte[]> decisions = new HashMap<>();
  private double plannedNanos;
  private long comparisons;

  Rehearsal(Member member, FileSource store, MemoryBudget budget, InProcessTasks inProcess) {
    this.self = new Worker(member.id(), member.name(), 1, budget.quota(MemoryUse.TASK).share());
    this.files = new HeapFiles(store, budget.open(MemoryUse.UNSAVED));
    this.inProcess = inProcess;
    this.here = inProcess.open(key, files, false);
  }

  @Override
  public List<Worker> workers() {
    return List.of(self);
  }

  @Override
  public <T> T decide(String name, Class<T> type, Supplier<T> decision) {
    if (!decisions.containsKey(name)) {
      byte[] value = Wire.encode(decision.get());
      decisions.put(name, value);
      here.share(name, Wire.decode(value, type));
    }
    return Wire.decode(decisions.get(name), type);
  }

  @Override
  public void phase(String name) {}

  @Override
  public void expect(double nanos) {
    requireSmall(nanos, 0);
  }

  @Override
  public void useAllWorkers() {
    requireSmall(Double.POSITIVE_INFINITY, 0);
  }

  private static void requireSmall(double nanos, long pairs) {
    if (nanos > MOST_NANOS || pairs > Demand.COMPARISONS_PER_WORKER) {
      throw Failure.notNow("the rest is too large");
    }
  }

  @Override
  public <S> Stage<S> submit(String name, Class<S> summary, List<Task<S>> tasks) {
    plannedNanos += tasks.stream().mapToDouble(Task::cost).sum();
    comparisons += tasks.stream().mapToLong(task -> Math.max(0, task.comparisons())).sum();
    requireSmall(plannedNanos, comparisons);
    List<Assignments.Assignment> assignments = new ArrayList<>();
    for (Task<S> task : tasks) {
      assignments.add(
          here.assignment(
              name,
              assignments.size(),
              task,
              input -> Collections.nCopies(input.endTask() - input.firstTask(), self.id())));
    }
    List<Stage.Accepted<S>> accepted = new ArrayList<>();
    for (AttemptResult result :
        here.run(assignments, STAGE_LIMIT).orElseThrow(() -> Failure.notNow(name + " is late"))) {
      if (!(result instanceof AttemptResult.Done done)) {
        throw Failure.notNow("a task of " + name + " ended with " + result);
      }
      accepted.add(
          new Stage.Accepted<>(Wire.decode(done.summary(), summary), done.files(), self.id()));
    }
    return new SmallFlowContext.Done<>(name, tasks.size(), accepted);
  }

  @Override
  public void release(Stage<?> stage) {}

  @Override
  public FileSource files() {
    return files;
  }

  @Override
  public ValueCache kept() {
    return inProcess.cache();
  }

  @Override
  public FileSink sink() {
    return files;
  }

  @Override
  public void close() {
    here.close();
    files.close();
  }

  private final class HeapFiles implements RunFiles, FileSink {
    private final FileSource store;
    private final MemoryBudget.Reservation memory;
    private final Map<String, byte[]> contents = new ConcurrentHashMap<>();
    private long bytes;
    private boolean closed;

    HeapFiles(FileSource store, MemoryBudget.Reservation memory) {
      this.store = store;
      this.memory = memory;
    }

    @Override
    public synchronized FileRef save(byte[] content, int length) {
      if (closed || memory.resize(bytes, bytes + length) < bytes + length) {
        throw Failure.notNow("its files have no room");
      }
      bytes += length;
      String name = FileNames.of(key.id(), String.valueOf(contents.size()));
      contents.put(name, Arrays.copyOf(content, length));
      return new FileRef(name, length, List.of(self.id()));
    }

    @Override
    public byte[] read(FileRef file, int offset, int length) {
      if (!isOwn(file)) {
        return store.read(file, offset, length);
      }
      byte[] content = contents.get(file.name());
      if (content == null) {
        throw Failure.notNow("the rehearsal has ended");
      }
      return Arrays.copyOfRange(content, offset, offset + length);
    }

    @Override
    public byte[] readShared(FileRef file, int offset, int length) {
      return isOwn(file) ? read(file, offset, length) : store.readShared(file, offset, length);
    }

    private boolean isOwn(FileRef file) {
      return FileNames.owner(file.name()).equals(key.id());
    }

    @Override
    public FileSink sink(String owner) {
      return this;
    }

    @Override
    public FileSink spreadingSink(String owner) {
      return this;
    }

    @Override
    public List<FileRef> restore(List<FileRef> kept) {
      throw new UnsupportedOperationException("a rehearsal commits nothing");
    }

    synchronized void close() {
      closed = true;
      contents.clear();
      memory.close();
    }
  }
}
