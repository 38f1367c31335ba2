package org.evenmatch.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.evenmatch.base.Supervisor;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.Threads;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dumps a node's threads and ends it, once work under the {@link Supervisor} has ended or stands
 * still. Only time in which the process ran, and its disk worked, counts as standing still.
 */
final class NodeWatchdog {
  static final Duration TICK = Duration.ofSeconds(5);

  /** Five minutes. The others go on without a silent node within seconds. */
  static final int STILL_TICKS = 60;

  private static final Logger LOG = LoggerFactory.getLogger(NodeWatchdog.class);
  private static final Duration LATE = Duration.ofSeconds(1);
  private static final Duration DUMP_LIMIT = Duration.ofSeconds(20);
  private static final int EXIT_CODE = 3;

  private final BooleanSupplier excused;
  private final Consumer<String> end;

  NodeWatchdog(BooleanSupplier excused, Consumer<String> end) {
    this.excused = excused;
    this.end = end;
  }

  static void start(DataFolder folder, Cluster cluster) {
    Path dump = folder.path().toAbsolutePath().resolve("threads.txt");
    Supervisor.onEnd((name, cause) -> halt(dump, name + " has ended", cause));
    NodeWatchdog watchdog =
        new NodeWatchdog(
            () -> folder.disk().fault() != null || awaitsADisk(cluster),
            why -> halt(dump, why, null));
    // All calls between nodes run on these.
    Supervisor.Watch carriers = Supervisor.watch("the scheduler of virtual threads");
    Threads.repeat(
        "watchdog",
        Duration.ZERO,
        () -> {
          Thread.startVirtualThread(carriers::progress);
          long start = System.nanoTime();
          Threads.sleep(TICK);
          watchdog.tick(Threads.since(start));
        });
  }

  /** A leader's log waits for the other voters' disks. */
  private static boolean awaitsADisk(Cluster cluster) {
    return cluster.leader().isPresent()
        && cluster.peers().stream().anyMatch(peer -> peer.voter() && peer.diskFault() != null);
  }

  /** A tick that comes late shows that the process was paused or starved, and does not count. */
  void tick(Duration slept) {
    if (excused.getAsBoolean()) {
      Supervisor.excuse();
    } else if (slept.compareTo(TICK.plus(LATE)) < 0) {
      List<String> still = Supervisor.tick(STILL_TICKS);
      if (!still.isEmpty()) {
        end.accept(
            "%s has stood still for %d minutes"
                .formatted(
                    String.join(" and ", still), TICK.multipliedBy(STILL_TICKS).toMinutes()));
      }
    }
  }

  private static synchronized void halt(Path dump, String why, @Nullable Throwable cause) {
    try {
      Thread.ofPlatform().daemon().start(() -> explain(dump, why, cause)).join(DUMP_LIMIT);
    } catch (InterruptedException _) {
      // The process ends all the same.
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }

  private static void explain(Path dump, String why, @Nullable Throwable cause) {
    LOG.error("the node ends, as {}; it writes its threads to {}", why, dump, cause);
    try {
      dumpThreads(dump);
    } catch (IOException e) {
      LOG.error("cannot write {}: {}", dump, e.toString());
    }
  }

  /** With the virtual ones, and the locks that each holds. */
  static void dumpThreads(Path file) throws IOException {
    Files.deleteIfExists(file);
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .dumpThreads(file.toString(), HotSpotDiagnosticMXBean.ThreadDumpFormat.TEXT_PLAIN);
  }
}
