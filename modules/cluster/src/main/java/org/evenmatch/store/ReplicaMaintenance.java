package org.evenmatch.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Retry;
import org.evenmatch.membership.Threads;
import org.evenmatch.store.ReplicaDisk.Condition;

/** A node's background work on its copies: audits, scrubbing and repairs. */
final class ReplicaMaintenance {
  private static final Duration AUDIT_GAP = Duration.ofSeconds(2);

  /** Holds the audits that reach the leader to about 30 a second. */
  private static final Duration AUDIT_GAP_PER_NODE = Duration.ofMillis(30);

  /** An audit lists a node's copies, so the leader lists about 10,000 a second. */
  private static final Duration AUDIT_GAP_PER_COPY = Duration.ofNanos(100_000);

  /** While new files arrive, an audit finds them unlisted and costs a busy leader two queries. */
  private static final int ROUNDS_SKIPPED = 2;

  private static final Duration MAX_AUDIT_GAP = Duration.ofSeconds(30);
  private static final Duration RETRY_GAP = Duration.ofSeconds(1);
  private static final Duration SCRUB_GAP = Duration.ofSeconds(10);
  private static final long SCRUB_BYTES_PER_SECOND = 8 << 20;
  private static final int SCRUB_MIN_BYTES = 16 << 10;

  private final Set<String> suspects = new LinkedHashSet<>();

  /** Asks for a copy to be checked and, if it is bad, repaired. */
  synchronized void suspect(String name) {
    suspects.add(name);
    notifyAll();
  }

  /** Starts the work. It ends when the threads are interrupted. */
  void start(ExecutorService threads, Cluster cluster, ReplicaDisk disk, ReplicaManager replicas) {
    threads.execute(() -> Retry.repeat("repair", Duration.ZERO, () -> repair(replicas)));
    threads.execute(() -> Retry.repeat("scrub", Duration.ZERO, () -> scrub(disk)));
    threads.execute(
        () ->
            Retry.repeat(
                "audit", Duration.ZERO, () -> audit(replicas, disk, cluster.storage().size())));
  }

  private void repair(ReplicaManager replicas) {
    if (!replicas.repair(awaitSuspects())) {
      Threads.sleep(RETRY_GAP);
    }
  }

  private synchronized List<String> awaitSuspects() {
    try {
      while (suspects.isEmpty()) {
        wait();
      }
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    }
    List<String> taken = List.copyOf(suspects);
    suspects.clear();
    return taken;
  }

  private static void audit(ReplicaManager replicas, ReplicaDisk disk, int nodes) {
    long start = System.nanoTime();
    long writes = disk.writes();
    int copies = replicas.audit();
    Duration round = AUDIT_GAP_PER_NODE.multipliedBy(nodes);
    long least = Math.max(AUDIT_GAP.toNanos(), round.toNanos());
    long earned =
        Math.max(20 * (System.nanoTime() - start), AUDIT_GAP_PER_COPY.toNanos() * copies * nodes);
    long gap = Math.max(least, Math.min(earned, MAX_AUDIT_GAP.toNanos()));
    Threads.sleep(Duration.ofNanos(ThreadLocalRandom.current().nextLong(gap / 2, gap * 3 / 2)));
    for (int i = 0; i < ROUNDS_SKIPPED && disk.writes() != writes; i++) {
      writes = disk.writes();
      Threads.sleep(round);
    }
  }

  private void scrub(ReplicaDisk disk) {
    // In a new order each time, or a node that restarts often would never reach the last files.
    List<String> names = new ArrayList<>(disk.names());
    Collections.shuffle(names, ThreadLocalRandom.current());
    for (String name : names) {
      Condition found = disk.check(name);
      if (found == Condition.DAMAGED || found == Condition.UNKNOWN) {
        suspect(name);
      }
      long bytes = Math.max(SCRUB_MIN_BYTES, disk.storedBytes(name));
      Threads.sleep(Duration.ofNanos(TimeUnit.SECONDS.toNanos(bytes) / SCRUB_BYTES_PER_SECOND));
    }
    Threads.sleep(SCRUB_GAP);
  }
}
