package org.evenmatch.drill;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import org.evenmatch.base.Failure;
import org.evenmatch.cluster.Threads;
import org.evenmatch.score.Scorers;
import org.evenmatch.stage.StageService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a new node's code compiled before its first job. One small {@link Drill} loads the classes,
 * and larger ones follow whenever the node has a core to spare. A voter of a large cluster also
 * plays {@link LeaderDrill}s, and those first.
 *
 * @param self the node's id
 * @param crowded whether the machine has too few cores for more than the small drill
 */
public record Coach(String self, StageService stages, Path scratch, int threads, boolean crowded) {
  private static final Logger LOG = LoggerFactory.getLogger(Coach.class);
  private static final int SMALL_BLOCK = 150;
  private static final int LARGE_BLOCK = 2000;

  /** After so many, the compilers have little left to do. */
  private static final int ROUNDS = 20;

  private static final int LEADER_ROUNDS = 12;

  private static final Duration WATCH = Duration.ofSeconds(5);
  private static final Duration GLANCE = Duration.ofMillis(100);

  public void start() {
    Thread.ofPlatform().daemon().name("warm-up").start(this::run);
  }

  private void run() {
    drill(SMALL_BLOCK, 0);
    Scorers.warmUp();
    int led = 0;
    for (int round = 1; round <= ROUNDS && !crowded; round++) {
      led = drillAsLeader(led);
      awaitSpareCore();
      drill(LARGE_BLOCK, round);
    }
    LOG.info("warmed up");
    // The cluster may yet grow, and any node may become a voter.
    while (!crowded && led < LEADER_ROUNDS) {
      Threads.sleep(WATCH);
      led = drillAsLeader(led);
    }
  }

  /** Goes on from so many rounds while the node may have to lead, and returns their number. */
  private int drillAsLeader(int done) {
    int led = done;
    while (led < LEADER_ROUNDS && stages.mayLeadMany()) {
      int round = led++;
      awaitSpareCore();
      attempt(() -> LeaderDrill.run(round, stages::isIdle));
    }
    return led;
  }

  private void drill(int largestBlock, int round) {
    attempt(
        () ->
            Drill.run(
                self,
                stages.exchange(),
                scratch,
                DrillRecords.make(largestBlock, round),
                stages::isIdle));
  }

  private static void attempt(Runnable drill) {
    try {
      drill.run();
    } catch (Failure | OutOfMemoryError e) {
      LOG.debug("a drill ended early: {}", e.getMessage());
    }
  }

  private void awaitSpareCore() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    double busyCores;
    do {
      long before = system.getProcessCpuTime();
      Threads.sleep(GLANCE);
      busyCores = (double) (system.getProcessCpuTime() - before) / GLANCE.toNanos();
    } while (busyCores > threads - 0.5 || !stages.isIdle());
  }
}
