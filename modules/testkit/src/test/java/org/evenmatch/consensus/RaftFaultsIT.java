package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.evenmatch.consensus.RaftScenario.Tally;
import org.evenmatch.security.Credentials;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** Seeds of {@link RaftScenario}. The test runs a few, and {@link #main} any number. */
final class RaftFaultsIT {
  /** Loggers that report each injected fault, or each reading of a log that is being written. */
  private static final Map<String, Level> QUIETER =
      Map.of(
          "org.apache.ratis", Level.ERROR,
          "org.apache.ratis.server.RaftServer$Division", Level.OFF,
          "org.apache.ratis.server.impl.SnapshotInstallationHandler", Level.OFF,
          "org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogInputStream", Level.OFF,
          "org.evenmatch.consensus.StoredLog", Level.OFF);

  @Test
  void replicasAgreeAndLoseNothing(@TempDir Path dir) {
    Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();

    Tally tally = run(dir, LongStream.range(0, 6), 3, failures);

    assertThat(failures).isEmpty();
    assertThat(tally.confirmed()).isPositive();
  }

  /** Takes a scratch folder, the first seed, the number of seeds, and how many run at once. */
  static void main(String[] arguments) {
    long first = Long.parseLong(arguments[1]);
    LongStream seeds = LongStream.range(first, first + Long.parseLong(arguments[2]));
    Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();
    Tally tally = run(Path.of(arguments[0]), seeds, Integer.parseInt(arguments[3]), failures);
    System.out.println(failures.size() + " seeds failed; the others: " + tally);
    System.exit(failures.isEmpty() ? 0 : 1);
  }

  /** A failed seed's logs stay in the folder. */
  private static Tally run(Path dir, LongStream seeds, int atOnce, Map<Long, Throwable> failures) {
    Credentials keys = ReplicaGroup.keys(dir);
    AtomicReference<Tally> total = new AtomicReference<>(new Tally(0, 0, 0));
    QUIETER.forEach((name, level) -> logger(name).setLevel(level));
    try (ExecutorService pool = Executors.newFixedThreadPool(atOnce)) {
      seeds.forEach(
          seed ->
              pool.execute(
                  () -> {
                    Path logs = dir.resolve("seed" + seed);
                    try {
                      total.accumulateAndGet(new RaftScenario(seed, logs, keys).run(), Tally::plus);
                      StoredLog.delete(logs);
                    } catch (AssertionError | IOException | RuntimeException e) {
                      failures.put(seed, e);
                      LoggerFactory.getLogger(RaftFaultsIT.class).error("seed {} failed", seed, e);
                    }
                  }));
    } finally {
      QUIETER.keySet().forEach(name -> logger(name).setLevel(null));
    }
    return total.get();
  }

  private static Logger logger(String name) {
    return (Logger) LoggerFactory.getLogger(name);
  }
}
