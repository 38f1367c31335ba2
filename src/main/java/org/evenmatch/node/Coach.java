package org.evenmatch.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.evenmatch.base.Failure;
import org.evenmatch.cluster.Threads;
import org.evenmatch.score.Scorers;
import org.evenmatch.stage.StageService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a new node's code compiled before its first job. One small {@link Drill} loads the classes,
 * and larger ones follow whenever the node has a core to spare.
 *
 * @param self the node's id
 */
record Coach(NodeConfig config, String self, StageService stages) implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Coach.class);
  private static final int SMALL_BLOCK = 150;
  private static final int LARGE_BLOCK = 2000;

  /** After so many, the compilers have little left to do. */
  private static final int ROUNDS = 20;

  private static final Duration GLANCE = Duration.ofMillis(100);

  @Override
  public void run() {
    drill(SMALL_BLOCK, 0);
    Scorers.warmUp();
    if (!config.crowded()) {
      for (int round = 1; round <= ROUNDS; round++) {
        awaitSpareCore();
        drill(LARGE_BLOCK, round);
      }
    }
    LOG.info("warmed up");
  }

  private void drill(int largestBlock, int round) {
    try {
      Drill.run(
          self,
          stages.exchange(),
          config.data(),
          DrillRecords.make(largestBlock, round),
          stages::isIdle);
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
    } while (busyCores > config.threads() - 0.5 || !stages.isIdle());
  }
}
