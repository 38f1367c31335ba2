package org.evenmatch.execution.coordinator;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.Wire;
import org.evenmatch.exchange.PartitionLocations;
import org.evenmatch.execution.worker.InProcessTasks;
import org.evenmatch.execution.worker.LeaderCalls;
import org.evenmatch.files.LeaderFiles;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Leadership;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.WorkerCounters;
import org.evenmatch.schedule.Assignments;
import org.evenmatch.schedule.WorkerReport;
import org.evenmatch.task.Flow;
import org.evenmatch.task.Input;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives the unfinished runs and answers workers, for one term of a leader. */
public final class Coordinator {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);

  /** A new leader lets workers wait this long at most while it replays the flows. */
  private static final Duration REPLAY_TIMEOUT = Duration.ofSeconds(10);

  /** After a restart of the whole cluster, runs wait this long for nodes that are yet to come. */
  private static final Duration GATHER_TIMEOUT = Duration.ofSeconds(3);

  private static final int WARM_UP_FROM_NODES = 50;

  static final String LACKS_MEMORY = "memory on the leader, which earlier runs hold";

  /** A driver holds lists of files as long as the cluster's. */
  private static final long RUN_BYTES_PER_FILE = 128;

  final Cluster cluster;
  final Leadership leadership;
  final LeaderFiles files;
  final MemoryBudget budget;
  final LeaderMemory memory;
  final InProcessTasks inProcess;

  /** How long a small run may go without logging its steps. */
  final Supplier<Duration> unlogged;

  /** The planned work of the stages that run in this process now. */
  final LongAdder nanosInProcess = new LongAdder();

  final Dispatcher dispatcher = new Dispatcher();
  private final Map<String, FlowFactory> flows;
  private final LocatedBatches batches = new LocatedBatches();
  private final long startedAt = System.nanoTime();
  private final Map<String, RunDriver> drivers = new ConcurrentHashMap<>();

  private List<Cluster.Peer> peers = List.of();
  private volatile WorkerSet workerSet =
      new WorkerSet(List.of(), List.of(), List.of(), "its nodes");
  private boolean warm;
  private boolean lacksMemory;
  private volatile List<String> unfinished = List.of();
  private final CompletableFuture<Boolean> replayed = new CompletableFuture<>();

  public Coordinator(
      Cluster cluster,
      Leadership leadership,
      LeaderFiles files,
      MemoryBudget budget,
      InProcessTasks inProcess,
      Supplier<Duration> unlogged,
      Map<String, FlowFactory> flows) {
    this.budget = budget;
    this.inProcess = inProcess;
    this.unlogged = unlogged;
    this.cluster = cluster;
    this.leadership = leadership;
    this.files = files;
    this.flows = flows;
    this.memory = new LeaderMemory(budget, heap());
  }

  /** Works until the thread is interrupted. It calls {@code ready} once it can answer. */
  public void lead(Runnable ready) {
    Thread thread = Thread.currentThread();
    leadership.onChange(() -> LockSupport.unpark(thread));
    try {
      followPeers();
      gather();
      followRuns();
      ready.run();
      Thread.startVirtualThread(this::awaitReplay);
      for (long tickAt = System.nanoTime(); !thread.isInterrupted(); ) {
        LockSupport.parkNanos(tickAt - System.nanoTime());
        followPeers();
        followRuns();
        if (System.nanoTime() - tickAt >= 0) {
          dispatcher.tick();
          memory.reserve();
          warmUpIfLarge();
          tickAt = System.nanoTime() + period().toNanos() / 10;
        }
      }
    } finally {
      dispatcher.close();
      drivers.values().forEach(RunDriver::stop);
      memory.close();
    }
  }

  public boolean ended() {
    return dispatcher.closed();
  }

  public boolean hasRuns() {
    return !ended() && !unfinished.isEmpty();
  }

  /** Whether this leader has yet to replay the flows that it took over. */
  boolean isReplaying() {
    return !replayed.isDone();
  }

  long heap() {
    return cluster.self().member().memory();
  }

  AdmissionControl admission() {
    return new AdmissionControl(unfinished);
  }

  WorkerSet workerSet() {
    return workerSet;
  }

  Flow flow(RunInfo run) {
    FlowFactory factory = flows.get(run.kind());
    if (factory == null) {
      throw Failure.badInput("this release cannot run " + run.id() + ", of the kind " + run.kind());
    }
    return factory.create(run, new FlowFactory.Pinned(leadership, batches, run));
  }

  public CompletableFuture<Assignments> sync(WorkerReport report) {
    // Before the replay, the worker would be told to drop attempts of stages not known yet.
    return replayed.thenCompose(
        _ -> dispatcher.sync(report, period(), () -> report.tallies().forEach(this::count)));
  }

  public byte[] locate(LeaderCalls.Locate request) {
    RunDriver driver = drivers.get(request.run().id());
    if (driver == null) {
      throw Failure.notNow(request.run().id() + " is not running");
    }
    Assignments.Source source =
        driver.locate(new Input(request.stage(), request.firstTask(), request.endTask(), 0, 0));
    PartitionLocations table = Objects.requireNonNull(source.table());
    return driver.answers.computeIfAbsent(source.version(), _ -> compress(Wire.encode(table)));
  }

  public byte[] decision(LeaderCalls.Decision request) {
    RunDriver driver = drivers.get(request.run().id());
    byte[] value =
        Optional.ofNullable(driver)
            .flatMap(it -> it.deferredDecision(request.run(), request.name()))
            .orElseGet(() -> loggedDecision(request));
    return driver == null
        ? compress(value)
        : driver.answers.computeIfAbsent(request, _ -> compress(value));
  }

  private byte[] loggedDecision(LeaderCalls.Decision request) {
    return leadership.read(
        state -> {
          Run run = state.runs().get(request.run().id());
          if (!StepLog.keyOf(run).equals(request.run()) || run.info().state().ended()) {
            throw new Failure(Failure.Kind.JOB_ENDED, "the attempt is out of date");
          }
          return run.decision(request.name())
              .orElseThrow(() -> Failure.notFound("nothing was decided on " + request.name()));
        });
  }

  /** Whether the run has ended or is unknown. The caller then reads its state from the log. */
  public boolean await(RunClient.Await request) {
    Supplier<Boolean> over =
        () -> leadership.read(state -> !state.runs().unfinished().contains(request.id()));
    List<String> before = unfinished;
    if (!over.get()) {
      dispatcher.await(() -> !unfinished.equals(before), Duration.ofMillis(request.millis()));
    }
    return over.get();
  }

  public RunProgress progress(String id) {
    RunDriver driver = drivers.get(id);
    if (driver != null) {
      return driver.progress();
    }
    String waitingFor =
        !unfinished.contains(id)
            ? null
            : admission().mayBegin(id) ? LACKS_MEMORY : admission().turn(id);
    return new RunProgress(waitingFor, List.of(), leadership.read(s -> s.runs().get(id).figures()));
  }

  /** How often busy workers report. It keeps the leader's load level as the cluster grows. */
  Duration period() {
    return Duration.ofMillis(Math.clamp(workerSet.nodes().size() * 2L, 500, 10_000));
  }

  private void warmUpIfLarge() {
    warm |= !unfinished.isEmpty();
    if (!warm && workerSet.nodes().size() >= WARM_UP_FROM_NODES) {
      warm = true;
      Thread.ofPlatform()
          .daemon()
          .name("dispatcher-warm-up")
          .start(() -> new DispatcherWarmUp().run(() -> !ended() && !hasRuns()));
    }
  }

  private void awaitReplay() {
    try {
      replayed.complete(
          dispatcher.await(
              () -> drivers.values().stream().allMatch(RunDriver::caughtUp), REPLAY_TIMEOUT));
    } catch (Failure deposed) {
      replayed.completeExceptionally(deposed);
    }
  }

  private void count(String id, WorkerCounters tally) {
    RunDriver driver = drivers.get(id);
    if (driver != null) {
      driver.stats.count(tally);
    }
  }

  private void gather() {
    while (peers.stream().anyMatch(peer -> peer.boot().isEmpty())
        && leadership.read(state -> !state.runs().unfinished().isEmpty())
        && System.nanoTime() - startedAt < GATHER_TIMEOUT.toNanos()
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(20_000_000);
      followPeers();
    }
  }

  @SuppressWarnings("ReferenceEquality") // The cluster keeps one list until it changes.
  private void followPeers() {
    List<Cluster.Peer> latest = cluster.peers();
    if (latest != peers) {
      peers = latest;
      WorkerSet next = WorkerSet.of(latest, cluster.self().member().id(), cluster.tolerate());
      if (!next.equals(workerSet)) {
        if (next.shortage() != null && !unfinished.isEmpty()) {
          LOG.info("runs wait for {}", next.shortage());
        }
        dispatcher.change(
            _ -> {
              dispatcher.setNodes(next.nodes());
              workerSet = next;
            });
      }
    }
  }

  private void followRuns() {
    List<String> latest = leadership.read(state -> state.runs().unfinished());
    if (latest.equals(unfinished) && !lacksMemory) {
      return;
    }
    lacksMemory = false;
    // A run gets every node that had joined when it started.
    followPeers();
    dispatcher.change(_ -> unfinished = latest);
    for (String id : List.copyOf(drivers.keySet())) {
      if (!latest.contains(id)) {
        Objects.requireNonNull(drivers.remove(id)).stop();
        memory.end(id);
        LOG.info(
            "{} is {}",
            id,
            leadership.read(
                state ->
                    state
                        .runs()
                        .find(id)
                        .map(run -> run.info().state().label())
                        .orElse("dropped")));
      }
    }
    for (String id : latest) {
      if (!drivers.containsKey(id) && admission().mayBegin(id) && reserveFor(id)) {
        RunDriver driver = new RunDriver(this, id);
        drivers.put(id, driver);
        driver.start();
      }
    }
  }

  /** A run without room is tried again at the next tick. */
  private boolean reserveFor(String id) {
    long bytes =
        LeaderMemory.RUN_BYTES
            + RUN_BYTES_PER_FILE * leadership.read(s -> s.files().locations().count());
    boolean begun = memory.begin(id, bytes, admission().isFirst(id));
    lacksMemory |= !begun;
    return begun;
  }

  private static byte[] compress(byte[] bytes) {
    return Compression.compress(bytes, 0, bytes.length);
  }
}
