package org.evenmatch.membership;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices a disk that fails or stalls under a live process, by a small synced write now and then.
 * It also waits for the Raft log's writes and the reads of copies that are under way. Time is
 * counted in ticks of its own thread, so a pause of the process is no stall.
 */
public final class DiskMonitor {
  static final int STALL_TICKS = 20;
  static final int FAILURES = 3;
  private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);

  /** On a virtual thread, a probe that gets no carrier would pass for a stalled disk. */
  private static final Executor PROBES =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("disk-probe").factory());

  /** A write that returns once it is on the disk. */
  interface Probe {
    void write() throws IOException;
  }

  private final Probe probe;
  private final Duration tick;
  private final Vitals vitals = new Vitals();
  private volatile @Nullable String fault;
  private volatile Runnable logSync = () -> {};
  private volatile String awaited = "";
  private int failures;

  DiskMonitor(Probe probe, Duration tick) {
    this.probe = probe;
    this.tick = tick;
  }

  /** Watches until the thread is interrupted. */
  public Thread start() {
    return Threads.repeat("disk-monitor", tick, this::step);
  }

  /** Has each probe also wait for the Raft log, whose syncs may hang while other writes work. */
  public void alsoAwait(Runnable pendingLogWrites) {
    logSync = pendingLogWrites;
  }

  public Vitals vitals() {
    return vitals;
  }

  /** What is wrong with the disk, or null if it works. A full one works. */
  public @Nullable String fault() {
    return fault;
  }

  /** Throws NOT_NOW if the disk has a fault, or cannot show by a write now that it works. */
  public void require() {
    String known = fault;
    if (known != null) {
      throw Failure.notNow("its disk " + known);
    }
    String error = Threads.get(startProbe(probe, Thread::startVirtualThread));
    if (!error.isEmpty()) {
      throw failing(error);
    }
  }

  public static Failure failing(String error) {
    return Failure.notNow("its disk fails: " + error);
  }

  /** Whether an error's text says that no file could be opened. Java has no type for that. */
  public static boolean lacksDescriptors(String error) {
    return error.contains("Too many open files");
  }

  void step() {
    awaited = "a write";
    Future<String> error = startProbe(this::wholeProbe, PROBES);
    int ticks = 0;
    while (!Threads.await(error, tick)) {
      if (Thread.currentThread().isInterrupted()) {
        return;
      }
      if (++ticks % STALL_TICKS == 0) {
        report(
            "has not finished "
                + awaited
                + " in "
                + tick.multipliedBy(STALL_TICKS).toSeconds()
                + " s");
      }
    }
    String message = Threads.get(error);
    if (lacksDescriptors(message)) {
      return;
    }
    failures = message.isEmpty() ? 0 : failures + 1;
    if (failures == FAILURES) {
      report("fails: " + message);
    } else if (failures == 0 && ticks < STALL_TICKS && fault != null) {
      fault = null;
      LOG.info("the disk works again");
    }
  }

  private void wholeProbe() throws IOException {
    vitals.syncs().begin();
    try {
      probe.write();
    } finally {
      vitals.syncs().end();
    }
    awaited = "a write of the Raft log";
    logSync.run();
    awaited = "a read";
    PendingRead.awaitAll(tick);
  }

  private static Future<String> startProbe(Probe probe, Executor threads) {
    FutureTask<String> error =
        new FutureTask<>(
            () -> {
              try {
                probe.write();
                return "";
              } catch (IOException e) {
                return DiskSpace.ranOut(e) ? "" : e.toString();
              }
            });
    threads.execute(error);
    return error;
  }

  /** The log may be on that disk, so it comes last. */
  private void report(String what) {
    if (!what.equals(fault)) {
      fault = what;
      LOG.error("this node counts as down, as its disk {}", what);
    }
  }
}
