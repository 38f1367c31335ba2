package org.evenmatch.execution.worker;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.ValueCache;
import org.evenmatch.exchange.ExchangeService;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.RunFiles;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.WorkerCounters;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.runtime.MemoryPlan;
import org.evenmatch.runtime.RunCache;
import org.evenmatch.runtime.TaskMemory;
import org.evenmatch.schedule.Assignments;
import org.evenmatch.schedule.AttemptResult;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.schedule.Scheduler;
import org.evenmatch.schedule.WorkerAttempts;
import org.evenmatch.schedule.WorkerReport;

/** Runs the attempts that the leader assigns, and reports on them. */
public final class Worker implements WorkerAttempts.AttemptExecutor<RunningTask>, AutoCloseable {
  /** What this node has done since it started, and what it holds now. */
  public record Totals(
      long comparisons,
      double busySeconds,
      long tasksDone,
      int tasksRunning,
      long partitionHeapBytes) {}

  private final Rpc rpc;
  private final Cluster.Peer self;
  private final WorkerResources resources;
  private final WorkMeter lifetime;
  private final LeaderPoller<RunningTask> poller;
  private final PriorityQueue<RunningTask> waiting =
      new PriorityQueue<>(Comparator.comparing(task -> task.assignment.priority()));
  private final Set<RunningTask> running = new HashSet<>();
  private final Map<String, WorkMeter> meters = new HashMap<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("task-", 0).factory());

  private List<Assignments.LiveRun> runs = List.of();
  private long tasksDone;

  public Worker(Cluster cluster, Rpc rpc, RunFiles files, Path folder, MemoryBudget budget) {

    this.rpc = rpc;
    this.self = cluster.self();
    Member member = self.member();
    this.lifetime = new WorkMeter(member.threads(), rpc, null);
    ExchangeService exchange =
        new ExchangeService(
            member.id(),
            rpc,
            id -> cluster.peer(id).map(peer -> peer.member().address()),
            new PartitionStore(member.id(), folder, budget));
    this.resources =
        new WorkerResources(
            cluster,
            member.stores() ? files : new ThrottledFiles(files, cluster::peers),
            exchange,
            new RunCache(budget),
            new ComputePermits(member.threads()),
            new TaskMemory(budget),
            new AtomicReference<>());
    this.poller =
        new LeaderPoller<>(
            new WorkerAttempts<>(member.id(), self.boot(), this),
            Scheduler.slots(member.threads()),
            this::tallies,
            report -> cluster.callLeader(LeaderCalls.SYNC, report, LeaderCalls.TIMEOUT));
    poller.start();
  }

  public static MemoryPlan memoryPlan(Member member) {
    int threads = member.threads();
    return MemoryPlan.of(
        member.memory(), Scheduler.slots(threads) + Scheduler.urgentSlots(threads));
  }

  /** A new budget for all work on this member. */
  public static MemoryBudget budget(Member member) {
    return memoryPlan(member).nodeBudget(member.threads());
  }

  /** A runner for the leader on this node. */
  public InProcessTasks inProcess() {
    return new InProcessTasks(
        resources, () -> new WorkMeter(self.member().threads(), rpc, lifetime), threads);
  }

  /** A compute node goes on reading the files itself, as storage nodes may be few. */
  public void lookUpThrough(FileWork.Runner holders) {
    if (self.member().stores()) {
      resources.holders().set(holders);
    }
  }

  public ValueCache cache() {
    return resources.cache();
  }

  public PartitionStore partitions() {
    return resources.exchange().store();
  }

  @Override
  public synchronized void keepRuns(List<Assignments.LiveRun> live) {
    if (live.equals(runs)) {
      return;
    }
    List<RunKey> keys = live.stream().map(Assignments.LiveRun::key).toList();
    runs.stream()
        .map(Assignments.LiveRun::key)
        .filter(key -> !keys.contains(key))
        .forEach(this::forget);
    meters.keySet().retainAll(keys.stream().map(RunKey::id).toList());
    for (Assignments.LiveRun run : live) {
      meter(run.key());
      resources.exchange().drop(run.key().name(), run.dropped()::contains);
    }
    runs = live;
  }

  @Override
  public synchronized RunningTask start(Assignments.Assignment assignment) {
    RunningTask task = new RunningTask(assignment, resources, meter(assignment.task().run()));
    waiting.add(task);
    admit();
    return task;
  }

  @Override
  public synchronized void cancel(RunningTask task) {
    waiting.remove(task);
    task.cancel();
  }

  @Override
  public WorkerReport.Step step(RunningTask task) {
    return task.step();
  }

  @Override
  public int pulse(RunningTask task) {
    return task.pulse();
  }

  @Override
  public void close() {
    poller.close();
    synchronized (this) {
      waiting.clear();
      running.forEach(RunningTask::cancel);
      keepRuns(List.of());
      threads.shutdown();
    }
  }

  public synchronized boolean isIdle() {
    return runs.isEmpty() && running.isEmpty();
  }

  public synchronized Totals totals() {
    WorkerCounters all = lifetime.read("", "");
    return new Totals(
        all.comparisons(),
        all.busyNanos() / 1e9,
        tasksDone,
        running.size(),
        partitions().heapUsed());
  }

  private WorkMeter meter(RunKey run) {
    return meters.computeIfAbsent(
        run.id(), _ -> new WorkMeter(self.member().threads(), rpc, lifetime));
  }

  private void forget(RunKey run) {
    resources.exchange().drop(run.name(), _ -> true);
    resources.cache().forget(run.name());
  }

  private void admit() {
    while (!waiting.isEmpty() && running.size() < slots(waiting.element())) {
      RunningTask task = waiting.remove();
      running.add(task);
      task.queueUp();
      threads.execute(() -> finished(task, task.run()));
    }
  }

  private int slots(RunningTask task) {
    int threads = self.member().threads();
    return Scheduler.slots(threads)
        + (task.assignment.priority().urgent() ? Scheduler.urgentSlots(threads) : 0);
  }

  private void finished(RunningTask task, AttemptResult result) {
    synchronized (this) {
      running.remove(task);
      tasksDone += result instanceof AttemptResult.Done ? 1 : 0;
      RunKey run = task.assignment.task().run();
      if (runs.stream().noneMatch(live -> live.key().equals(run))) {
        forget(run);
      }
      admit();
    }
    poller.finish(task.assignment.attempt(), result);
  }

  private synchronized Map<String, WorkerCounters> tallies() {
    Map<String, WorkerCounters> tallies = new HashMap<>();
    meters.forEach((id, meter) -> tallies.put(id, meter.read(self.member().name(), self.boot())));
    return tallies;
  }
}
