package org.evenmatch.stage;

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
import org.evenmatch.cluster.Cluster;
import org.evenmatch.exchange.Exchange;
import org.evenmatch.exchange.PartitionStore;
import org.evenmatch.files.RunFiles;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.Tally;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.runtime.MemoryPlan;
import org.evenmatch.runtime.RunCache;
import org.evenmatch.runtime.TaskMemory;
import org.evenmatch.schedule.Holdings;
import org.evenmatch.schedule.Orders;
import org.evenmatch.schedule.Result;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.schedule.Scheduler;
import org.evenmatch.schedule.Sync;

/** Runs the attempts that the leader orders, and reports on them. */
public final class Worker implements Holdings.Hands<RunningTask>, AutoCloseable {
  /** What this node has done since it started, and what it holds now. */
  public record Totals(
      long comparisons,
      double busySeconds,
      long tasksDone,
      int tasksRunning,
      long partitionHeapBytes) {}

  private final Rpc rpc;
  private final Cluster.Peer self;
  private final Workshop shop;
  private final Meter lifetime;
  private final Contact<RunningTask> contact;
  private final PriorityQueue<RunningTask> waiting =
      new PriorityQueue<>(Comparator.comparing(task -> task.assignment.priority()));
  private final Set<RunningTask> running = new HashSet<>();
  private final Map<String, Meter> meters = new HashMap<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("task-", 0).factory());

  private List<Orders.LiveRun> runs = List.of();
  private long tasksDone;

  Worker(Cluster cluster, Rpc rpc, RunFiles files, Path folder) {

    this.rpc = rpc;
    this.self = cluster.self();
    Member member = self.member();
    this.lifetime = new Meter(member.threads(), rpc, null);
    MemoryPlan memory = memoryPlan(member);
    Exchange exchange =
        new Exchange(
            member.id(),
            rpc,
            id -> cluster.peer(id).map(peer -> peer.member().address()),
            new PartitionStore(member.id(), folder, memory.partitions()));
    this.shop =
        new Workshop(
            cluster,
            files,
            exchange,
            new RunCache(memory.cache()),
            new Permits(member.threads()),
            new TaskMemory(memory.tasks(), memory.task()));
    this.contact =
        new Contact<>(
            new Holdings<>(member.id(), self.boot(), this),
            Scheduler.slots(member.threads()),
            this::tallies,
            sync -> cluster.callLeader(LeaderCalls.SYNC, sync, LeaderCalls.PATIENCE));
    contact.start();
  }

  static MemoryPlan memoryPlan(Member member) {
    int threads = member.threads();
    return MemoryPlan.of(
        member.memory(), Scheduler.slots(threads) + Scheduler.urgentSlots(threads));
  }

  PartitionStore partitions() {
    return shop.exchange().store();
  }

  @Override
  public synchronized void keepRuns(List<Orders.LiveRun> live) {
    if (live.equals(runs)) {
      return;
    }
    List<RunKey> keys = live.stream().map(Orders.LiveRun::key).toList();
    runs.stream().map(Orders.LiveRun::key).filter(key -> !keys.contains(key)).forEach(this::forget);
    meters.keySet().retainAll(keys.stream().map(RunKey::id).toList());
    for (Orders.LiveRun run : live) {
      meter(run.key());
      shop.exchange().drop(run.key().name(), run.dropped()::contains);
    }
    runs = live;
  }

  @Override
  public synchronized RunningTask start(Orders.Assignment assignment) {
    RunningTask task = new RunningTask(assignment, shop, meter(assignment.task().run()));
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
  public Sync.Step step(RunningTask task) {
    return task.step();
  }

  @Override
  public void close() {
    contact.close();
    synchronized (this) {
      waiting.clear();
      running.forEach(RunningTask::cancel);
      keepRuns(List.of());
      threads.shutdown();
    }
  }

  synchronized boolean isIdle() {
    return runs.isEmpty() && running.isEmpty();
  }

  synchronized Totals totals() {
    Tally all = lifetime.read("", "");
    return new Totals(
        all.comparisons(),
        all.busyNanos() / 1e9,
        tasksDone,
        running.size(),
        partitions().heapUsed());
  }

  private Meter meter(RunKey run) {
    return meters.computeIfAbsent(run.id(), _ -> new Meter(self.member().threads(), rpc, lifetime));
  }

  private void forget(RunKey run) {
    shop.exchange().drop(run.name(), _ -> true);
    shop.cache().forget(run.name());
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

  private void finished(RunningTask task, Result result) {
    synchronized (this) {
      running.remove(task);
      tasksDone += result instanceof Result.Done ? 1 : 0;
      RunKey run = task.assignment.task().run();
      if (runs.stream().noneMatch(live -> live.key().equals(run))) {
        forget(run);
      }
      admit();
    }
    contact.finish(task.assignment.attempt(), result);
  }

  private synchronized Map<String, Tally> tallies() {
    Map<String, Tally> tallies = new HashMap<>();
    meters.forEach((id, meter) -> tallies.put(id, meter.read(self.member().name(), self.boot())));
    return tallies;
  }
}
