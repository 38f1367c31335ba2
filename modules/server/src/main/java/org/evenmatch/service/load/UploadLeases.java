package org.evenmatch.service.load;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Ids;
import org.evenmatch.membership.Threads;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;

/**
 * The leader's list of what each library's uploads have taken so far, on all nodes. It is not in
 * the log: a new leader learns it from the next renewals.
 */
final class UploadLeases {
  /** With no bytes, it ends the lease. */
  record Renewal(String id, String node, String source, long bytes) {}

  private record Held(Renewal renewal, long since) {}

  private static final Operation<Renewal, Long> RENEW =
      new Operation<>("dataset.lease", Renewal.class, Long.class);
  private static final Duration TERM = Duration.ofMinutes(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /**
   * An upload tells the leader of each such part of the room, so none does while disks are ample.
   */
  private static final int STEPS = 256;

  private final Map<String, Held> leases = new HashMap<>();

  private UploadLeases() {}

  static void serve(Rpc rpc) {
    rpc.serve(RENEW, new UploadLeases()::renew);
  }

  /** Returns what the source's uploads on the other nodes have taken. */
  private synchronized long renew(Renewal renewal) {
    leases.put(renewal.id, new Held(renewal, System.nanoTime()));
    leases.values().removeIf(held -> held.renewal.bytes == 0 || Threads.passed(TERM, held.since));
    return leases.values().stream()
        .map(Held::renewal)
        .filter(other -> other.source.equals(renewal.source) && !other.node.equals(renewal.node))
        .mapToLong(Renewal::bytes)
        .sum();
  }

  /** One upload's side. */
  static final class Lease implements AutoCloseable {
    private final Cluster cluster;
    private final String source;
    private final String id = Ids.next();
    private long told;
    private long toldAt;
    private long elsewhere;
    private boolean closed;

    Lease(Cluster cluster, String source) {
      this.cluster = cluster;
      this.source = source;
    }

    /** Notes the upload's size, and returns that of its library's uploads on other nodes. */
    synchronized long take(long bytes, long room) {
      boolean due =
          bytes - told > room / STEPS || (told > 0 && Threads.passed(TERM.dividedBy(3), toldAt));
      if (due && !closed) {
        tell(bytes);
      }
      return elsewhere;
    }

    private void tell(long bytes) {
      told = bytes;
      toldAt = System.nanoTime();
      try {
        Renewal renewal = new Renewal(id, cluster.self().member().id(), source, bytes);
        elsewhere = cluster.callLeader(RENEW, renewal, TIMEOUT);
      } catch (Failure _) {
        // The upload goes on through an election, and is checked again when it is confirmed.
      }
    }

    @Override
    public synchronized void close() {
      closed = true;
      if (told > 0) {
        tell(0);
      }
    }
  }
}
