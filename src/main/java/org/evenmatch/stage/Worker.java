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
import java.util.concurrent.TimeUnit;
import org.evenmatch.base.Failure;
import org.evenmatch.cluster.Cluster;
import org.evenmatch.exchange.Exchange;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.Tally;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.schedule.Holdings;
import org.evenmatch.schedule.Orders;
import org.evenmatch.schedule.Result;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.schedule.Scheduler;
import org.evenmatch.schedule.Sync;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the attempts that the leader orders, and reports on them. */
final class Worker implements Holdings.Hands<RunningTask>, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
  private static final long RETRY_MILLIS = 200;

  private final Cluster cluster;
  private final Rpc rpc;
  private final Cluster.Peer self;
  private final Workshop shop;
  private final Meter lifetime;
  private final Holdings<RunningTask> holdings;
  private final PriorityQueue<RunningTask> waiting =
      new PriorityQueue<>(Comparator.comparingDouble(task -> task.assignment.priority()));
  private final Set<RunningTask> running = new HashSet<>();
  private final Map<String, Meter> meters = new HashMap<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("task-", 0).factory());
  private final ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();
  private List<Orders.LiveRun> runs = List.of();
  private long tasksDone;
  private boolean hasResults;
  private boolean closed;

  /** The message whose answer is awaited, or zero. */
  private long awaited;

  private long nextSyncAt = System.nanoTime();

  Worker(Cluster cluster, Rpc rpc, RunFiles files, Path folder) {
    this.cluster = cluster;
    this.rpc = rpc;
    this.self = cluster.self();
    Member member = self.member();
    this.lifetime = new Meter(member.threads(), 0, null);
    MemoryPlan memory = MemoryPlan.of(member);
    Exchange exchange =
        new Exchange(
            member.id(),
            rpc,
            id -> cluster.peer(id).map(peer -> peer.member().address()),
            folder,
            memory.partitions());
    this.shop =
        new Workshop(
            cluster,
            files,
            exchange,
            new RunCache(memory.cache()),
            new Permits(member.threads()),
            memory.task());
    this.holdings = new Holdings<>(member.id(), self.boot(), this);
    Thread.ofPlatform().daemon().name("worker").start(this::keepInTouch);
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
  public synchronized void close() {
    closed = true;
    waiting.clear();
    running.forEach(RunningTask::cancel);
    keepRuns(List.of());
    threads.shutdown();
    calls.shutdownNow();
    notifyAll();
  }

  synchronized StageService.Totals totals() {
    Tally all = lifetime.read("", "", 0);
    return new StageService.Totals(
        all.comparisons(),
        all.busyNanos() / 1e9,
        tasksDone,
        running.size(),
        shop.exchange().heapUsed());
  }

  private Meter meter(RunKey run) {
    return meters.computeIfAbsent(
        run.id(), _ -> new Meter(self.member().threads(), rpc.bytesSent(), lifetime));
  }

  private void forget(RunKey run) {
    shop.exchange().drop(run.name(), _ -> true);
    shop.cache().forget(run);
  }

  private void admit() {
    while (running.size() < Scheduler.slots(self.member().threads()) && !waiting.isEmpty()) {
      RunningTask task = waiting.remove();
      running.add(task);
      task.queueUp();
      threads.execute(() -> finished(task, task.run()));
    }
  }

  private synchronized void finished(RunningTask task, Result result) {
    running.remove(task);
    tasksDone += result instanceof Result.Done ? 1 : 0;
    RunKey run = task.assignment.task().run();
    if (holdings.finish(task.assignment.attempt(), result)) {
      hasResults = true;
      notifyAll();
    } else if (runs.stream().noneMatch(live -> live.key().equals(run))) {
      forget(run);
    }
    admit();
  }

  /** Sends a message when there are results, or when the last one's pause is over. */
  private synchronized void keepInTouch() {
    try {
      while (!closed) {
        long pause = awaited != 0 ? Long.MAX_VALUE / 2 : nextSyncAt - System.nanoTime();
        if (hasResults || pause <= 0) {
          Sync sync = holdings.sync(tallies());
          hasResults = false;
          awaited = sync.sequence();
          calls.execute(() -> send(sync));
        } else {
          TimeUnit.NANOSECONDS.timedWait(this, pause);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Map<String, Tally> tallies() {
    Map<String, Tally> tallies = new HashMap<>();
    meters.forEach(
        (id, meter) ->
            tallies.put(id, meter.read(self.member().name(), self.boot(), rpc.bytesSent())));
    return tallies;
  }

  private void send(Sync sync) {
    long pauseMillis = RETRY_MILLIS;
    try {
      Orders orders = cluster.callLeader(LeaderCalls.SYNC, sync, LeaderCalls.PATIENCE);
      pauseMillis = orders.pauseMillis();
      synchronized (this) {
        if (!closed) {
          holdings.obey(orders);
        }
      }
    } catch (Failure e) {
      LOG.debug("no orders from the leader: {}", e.getMessage());
    } finally {
      answered(sync, pauseMillis);
    }
  }

  private synchronized void answered(Sync sync, long pauseMillis) {
    if (awaited == sync.sequence()) {
      awaited = 0;
      nextSyncAt = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(pauseMillis);
      notifyAll();
    }
  }
}
