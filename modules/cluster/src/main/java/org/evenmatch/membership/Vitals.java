package org.evenmatch.membership;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.evenmatch.base.Packed;

/**
 * Measures this machine, for the leader's {@link OutlierJudge}. Every node makes the same small
 * probes whatever its work, so that the times compare, and an avoided node can show its recovery.
 * What the node's own work explains is taken off: a busy machine is not a slow one.
 */
public final class Vitals {
  /**
   * Milliseconds.
   *
   * @param pause by how much a sleeping thread wakes late
   */
  public record Readings(int sync, int read, int pause) implements Packed {
    public static final Readings SOUND = new Readings(0, 0, 0);
  }

  public static final Duration PROBE_EVERY = Duration.ofSeconds(1);

  private static final Duration NAP = Duration.ofMillis(200);

  /** Together they last less than the judge's doubt, so that a single pause passes. */
  private static final int NAPS = 8;

  private static final int PROBES = 3;

  /** A probe may queue behind the process's own traffic, on a disk of 50 MB/s. */
  private static final double QUEUE_NANOS_PER_BYTE = 20;

  private static final double QUEUE_MEMORY_NANOS = 5e9;

  /** No disk queues at 10 MB/s, which is so much in that time. */
  private static final double UNQUEUED_BYTES = 50e6;

  private static final Path LINUX_COUNTERS = Path.of("/proc/self/io");

  private final LongSupplier nanoClock;
  private final LongSupplier diskBytes;
  private final RecentTimes syncs;
  private final RecentTimes reads;
  private final RecentTimes pauses;
  private long countedAt;
  private long counted;
  private double recentBytes;

  public Vitals() {
    this(System::nanoTime, Vitals::diskBytes);
  }

  Vitals(LongSupplier nanoClock, LongSupplier diskBytes) {
    this.nanoClock = nanoClock;
    this.diskBytes = diskBytes;
    syncs = new RecentTimes(PROBES, nanoClock);
    reads = new RecentTimes(PROBES, nanoClock);
    pauses = new RecentTimes(NAPS, nanoClock);
    countedAt = nanoClock.getAsLong();
    counted = diskBytes.getAsLong();
  }

  /** Watches for pauses until the thread is interrupted. */
  public Thread start() {
    List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    LongSupplier collecting =
        () -> collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum();
    return Threads.repeat(
        "pause-probe",
        Duration.ZERO,
        () -> {
          long collected = collecting.getAsLong();
          long start = nanoClock.getAsLong();
          Threads.sleep(NAP);
          long late = nanoClock.getAsLong() - start - NAP.toNanos();
          pauses.add(Math.max(0, late - (collecting.getAsLong() - collected) * 1_000_000));
        });
  }

  RecentTimes syncs() {
    return syncs;
  }

  public RecentTimes reads() {
    return reads;
  }

  synchronized Readings readings() {
    long now = nanoClock.getAsLong();
    long bytes = diskBytes.getAsLong();
    recentBytes *= Math.exp((countedAt - now) / QUEUE_MEMORY_NANOS);
    recentBytes += Math.max(0, bytes - counted);
    countedAt = now;
    counted = bytes;
    long queue = (long) (Math.max(0, recentBytes - UNQUEUED_BYTES) * QUEUE_NANOS_PER_BYTE);
    return new Readings(
        millis(syncs.median() - queue), millis(reads.median() - queue), millis(pauses.mean()));
  }

  private static int millis(long nanos) {
    return Math.clamp(nanos / 1_000_000, 0, Integer.MAX_VALUE);
  }

  /** What this process has moved to and from disks, or 0 where the system does not say. */
  private static long diskBytes() {
    try {
      return Files.readAllLines(LINUX_COUNTERS).stream()
          .filter(line -> line.startsWith("read_bytes: ") || line.startsWith("write_bytes: "))
          .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
          .sum();
    } catch (IOException | NumberFormatException e) {
      return 0;
    }
  }
}
