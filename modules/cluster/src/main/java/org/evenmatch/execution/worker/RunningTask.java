package org.evenmatch.execution.worker;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Failure;
import org.evenmatch.base.HeapTooSmall;
import org.evenmatch.base.Parallel;
import org.evenmatch.base.Wire;
import org.evenmatch.exchange.PartitionLocations;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.membership.DiskMonitor;
import org.evenmatch.partition.PartitionSet;
import org.evenmatch.partition.PartitionsLost;
import org.evenmatch.partition.ScratchDiskFull;
import org.evenmatch.partition.TaskPartitions;
import org.evenmatch.rpc.Operation;
import org.evenmatch.runtime.AbstractTaskContext;
import org.evenmatch.runtime.RunCache;
import org.evenmatch.runtime.TaskMemory;
import org.evenmatch.schedule.Assignments;
import org.evenmatch.schedule.AttemptResult;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.schedule.TaskKey;
import org.evenmatch.schedule.WorkerReport;
import org.evenmatch.task.Input;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * One attempt on a worker. It holds a permit while it computes, and none while it waits for I/O.
 */
final class RunningTask extends AbstractTaskContext {
  private static final Logger LOG = LoggerFactory.getLogger(RunningTask.class);

  /** An attempt that has computed for less than this loses little by being moved. */
  private static final long BEGUN_NANOS = 20_000_000;

  /**
   * A run fails when so many of its tasks have run out on one node with no other task beside them.
   */
  private static final int TIMES_OUT_OF_MEMORY = 4;

  /** So many times more do not count if loads or exports ran, which may have filled the heap. */
  private static final int TIMES_BESIDE_REQUESTS = 12;

  /** How a run's tasks have lacked memory on this node. */
  private static final class Shortage {
    final AtomicInteger timesAlone = new AtomicInteger();
    final AtomicInteger timesBesideRequests = new AtomicInteger();
    volatile boolean oneAtATime;
  }

  final Assignments.Assignment assignment;
  private final WorkerResources resources;
  private final WorkMeter meter;
  private final RunKey run;
  private final Shortage shortage;

  private ComputePermits.@Nullable Ticket ticket;
  private long compared;
  private long computingSince;
  private long computedNanos;
  private final LongAdder readNanos = new LongAdder();
  private final LongAdder saveNanos = new LongAdder();
  private volatile @Nullable Thread thread;
  private volatile @Nullable String unreadable;
  private volatile WorkerReport.Step step;
  private volatile boolean cancelled;
  private final AtomicInteger pulse = new AtomicInteger();

  RunningTask(Assignments.Assignment assignment, WorkerResources resources, WorkMeter meter) {
    TaskPartitions partitions =
        new TaskPartitions(resources.exchange().store(), resources.memory().share());
    super(assignment.task().run().name(), partitions, resources.cache(), resources.memory());
    this.assignment = assignment;
    this.resources = resources;
    this.meter = meter;
    this.run = assignment.task().run();
    RunCache.Key key = new RunCache.Key(run.name(), "memory", "");
    this.shortage = (Shortage) resources.cache().get(key, Shortage::new, _ -> 0, Runnable::run);
    this.step =
        assignment.inputs().isEmpty() ? WorkerReport.Step.FETCHED : WorkerReport.Step.WAITING;
  }

  WorkerReport.Step step() {
    return step;
  }

  int pulse() {
    return pulse.get();
  }

  synchronized void cancel() {
    cancelled = true;
    if (thread != null) {
      thread.interrupt();
    }
  }

  /** Joins the line for a permit before the thread starts, so that tasks compute in order. */
  void queueUp() {
    if (assignment.inputs().isEmpty()) {
      ticket = resources.permits().request(assignment.priority());
    }
  }

  AttemptResult run() {
    runOn(Thread.currentThread());
    meter.running(1);
    MDC.put("job", run.id());
    MDC.put("task", assignment.task().stage() + "/" + assignment.task().index());
    long start = System.nanoTime();
    long fetched = start;
    try {
      checkWanted();
      if (!assignment.inputs().isEmpty() && shortage.oneAtATime) {
        lease.takeAll(Runnable::run);
      }
      assignment.inputs().forEach(source -> partitions.addInput(source.input(), fetch(source)));
      fetched = System.nanoTime();
      step = WorkerReport.Step.FETCHED;
      takePermit();
      lease.begin(this::block);
      if (shortage.oneAtATime) {
        lease.takeAll(this::block);
      }
      Work<?> work = Wire.decode(assignment.work(), Work.class);
      byte[] summary = Wire.encode(work.run(this));
      return new AttemptResult.Done(summary, publish(), List.copyOf(saved), compared);
    } catch (PartitionsLost e) {
      return new AttemptResult.InputLost(e.node(), String.valueOf(e.getMessage()), e.late());
    } catch (ScratchDiskFull e) {
      return failed(Failure.Kind.DISK_FULL, String.valueOf(e.getMessage()));
    } catch (HeapTooSmall e) {
      return new AttemptResult.Failed(e.kind(), e.getMessage(), null, true);
    } catch (Failure e) {
      return failed(e.kind(), e.getMessage());
    } catch (RuntimeException | Error e) {
      if (TaskMemory.ranOut(e)) {
        LOG.warn("{} ran out of memory", assignment.task(), e);
        return new AttemptResult.Failed(
            blame(), TaskMemory.complaint(assignment.task().stage()), null, lease.hasAll());
      }
      if (!cancelled) {
        LOG.warn("{} failed", assignment.task(), e);
      }
      return failed(Failure.Kind.INTERNAL, e.toString());
    } finally {
      runOn(null);
      Thread.interrupted();
      givePermit();
      partitions.close();
      lease.end();
      meter.running(-1);
      LOG.debug(
          "{} after {} ms: {} fetching its input, {} reading, {} computing, {} saving",
          cancelled ? "cancelled" : "ended",
          (System.nanoTime() - start) / 1_000_000,
          (fetched - start) / 1_000_000,
          readNanos.sum() / 1_000_000,
          computedNanos / 1_000_000,
          saveNanos.sum() / 1_000_000);
    }
  }

  @Override
  public FileSource files() {
    FileSource store = resources.files();
    return new FileSource() {
      @Override
      public byte[] read(FileRef file, int offset, int length) {
        return waiting(readNanos, () -> reading(file, () -> store.read(file, offset, length)));
      }

      @Override
      public boolean isAtHand(FileRef file, int offset, int length) {
        return store.isAtHand(file, offset, length);
      }

      @Override
      public byte[] readShared(FileRef file, int offset, int length) {
        return waiting(
            readNanos, () -> reading(file, () -> store.readShared(file, offset, length)));
      }

      @Override
      public FileWork.@Nullable Runner holders() {
        FileWork.Runner others = resources.holders().get();
        String self = resources.cluster().self().member().id();
        // A small run's own files may be on this heap alone.
        Predicate<FileRef> isHere =
            file -> file.holders().contains(self) || FileNames.owner(file.name()).equals(run.id());
        return others == null
            ? null
            : new TaskLookUps(
                this,
                others,
                isHere,
                wait ->
                    waiting(
                        readNanos,
                        () -> {
                          wait.run();
                          return true;
                        }));
      }

      @Override
      public List<byte[]> readAll(List<FileRange> ranges) {
        return waiting(
            readNanos,
            () ->
                Parallel.map(
                    ranges,
                    ranges.size(),
                    range -> reading(range.file(), () -> range.read(store))));
      }
    };
  }

  private byte[] reading(FileRef file, Supplier<byte[]> read) {
    try {
      return read.get();
    } catch (Failure e) {
      unreadable = file.name();
      throw e;
    }
  }

  @Override
  public FileSink sink() {
    return recording(resources.files().sink(run.id()));
  }

  @Override
  public FileSink spreadingSink() {
    return recording(resources.files().spreadingSink(run.id()));
  }

  private FileSink recording(FileSink store) {
    return new FileSink() {
      @Override
      public FileRef save(byte[] content, int length) {
        FileRef file = waiting(saveNanos, () -> store.save(content, length));
        saved.add(file);
        return file;
      }

      @Override
      public List<FileRef> saveAll(List<byte[]> contents) {
        List<FileRef> files =
            waiting(
                saveNanos,
                () -> Parallel.map(contents, contents.size(), c -> store.save(c, c.length)));
        saved.addAll(files);
        return files;
      }
    };
  }

  @Override
  protected <T> T fetchDecision(String name, Class<T> type) {
    return ask(LeaderCalls.DECISION, new LeaderCalls.Decision(run, name), type);
  }

  @Override
  public void progress(long comparisons) {
    compared += comparisons;
    pulse.incrementAndGet();
    meter.compared(comparisons);
    lease.check();
    checkWanted();
    if (resources.permits().outranked(assignment.priority())) {
      waiting(() -> true);
    }
  }

  /** A fault counts against a task only if its node's disk works, and it could open files. */
  private AttemptResult failed(Failure.Kind kind, String message) {
    if (kind != Failure.Kind.BAD_INPUT && DiskMonitor.lacksDescriptors(message)) {
      return new AttemptResult.Failed(Failure.Kind.NOT_NOW, message, null);
    }
    try {
      if (kind != Failure.Kind.NOT_NOW && !cancelled) {
        resources.cluster().requireDisk();
      }
      return new AttemptResult.Failed(kind, message, unreadable);
    } catch (Failure disk) {
      return new AttemptResult.Failed(Failure.Kind.NOT_NOW, disk.getMessage(), null);
    }
  }

  /** A lack of memory counts against a task only if it ran alone, as the run's tasks now will. */
  private Failure.Kind blame() {
    shortage.oneAtATime = true;
    if (!lease.hasAll()) {
      return Failure.Kind.NOT_NOW;
    }
    if (lease.ranBesideRequests()
        && shortage.timesBesideRequests.incrementAndGet() <= TIMES_BESIDE_REQUESTS) {
      lease.pauseRequests();
      return Failure.Kind.NOT_NOW;
    }
    return shortage.timesAlone.incrementAndGet() < TIMES_OUT_OF_MEMORY
        ? Failure.Kind.INTERNAL
        : Failure.Kind.BAD_INPUT;
  }

  private synchronized void runOn(@Nullable Thread runner) {
    thread = runner;
  }

  private void checkWanted() {
    if (cancelled) {
      throw Failure.notNow("the attempt was cancelled");
    }
  }

  private PartitionSet fetch(Assignments.Source source) {
    Input input = source.input();
    PartitionLocations table = source.table();
    if (table == null) {
      LeaderCalls.Locate request =
          new LeaderCalls.Locate(
              run, input.stage(), input.firstTask(), input.endTask(), source.version());
      String name = input.stage() + " " + input.firstTask() + " " + source.version();
      table =
          shared(
              "sources",
              name,
              PartitionLocations.class,
              () -> ask(LeaderCalls.LOCATE, request, PartitionLocations.class),
              found -> found.nodeOfTask().length * 16L);
    }
    return resources.exchange().fetch(run.name(), input, table);
  }

  /** Keeps the output for its readers, and returns its digest. */
  private long publish() {
    TaskKey task = assignment.task();
    long digest = partitions.finish(!saved.isEmpty());
    synchronized (this) {
      checkWanted();
      partitions.publish(run.name(), task.stage(), task.index());
    }
    return digest;
  }

  private <Q, T> T ask(Operation<Q, byte[]> operation, Q request, Class<T> type) {
    byte[] answer =
        waiting(() -> resources.cluster().callLeader(operation, request, LeaderCalls.TIMEOUT));
    return Wire.decode(Compression.decompress(answer), type);
  }

  @Override
  protected void block(Runnable wait) {
    waiting(
        () -> {
          wait.run();
          return true;
        });
  }

  private <T> T waiting(LongAdder nanos, Supplier<T> action) {
    return waiting(
        () -> {
          long start = System.nanoTime();
          try {
            return action.get();
          } finally {
            nanos.add(System.nanoTime() - start);
          }
        });
  }

  /** Lets another task compute meanwhile. */
  private <T> T waiting(Supplier<T> action) {
    checkWanted();
    if (!Thread.currentThread().equals(thread) || ticket == null) {
      return action.get();
    }
    givePermit();
    try {
      return action.get();
    } finally {
      takePermit();
    }
  }

  private void takePermit() {
    if (ticket == null) {
      ticket = resources.permits().request(assignment.priority());
    }
    resources.permits().await(ticket);
    computingSince = System.nanoTime();
    step = WorkerReport.Step.COMPUTING;
  }

  private void givePermit() {
    if (ticket != null) {
      computedNanos += computingSince == 0 ? 0 : System.nanoTime() - computingSince;
      computingSince = 0;
      step = computedNanos < BEGUN_NANOS ? WorkerReport.Step.FETCHED : WorkerReport.Step.COMPUTING;
      resources.permits().giveBack(ticket);
      ticket = null;
    }
  }
}
