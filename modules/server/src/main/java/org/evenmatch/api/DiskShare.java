package org.evenmatch.api;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.Cluster;
import org.jspecify.annotations.Nullable;

/**
 * The body of a library's change. It breaks off once the library would hold more than the cluster
 * has left, so one library takes at most half of the room that the others leave.
 */
final class DiskShare extends ProxyInputStream {
  private static final int CHECK_BYTES = 64 << 10;

  private final Cluster cluster;
  private long held;
  private long checked;

  DiskShare(InputStream body, Cluster cluster) {
    super(body);
    this.cluster = cluster;
  }

  /** Counts what the library has in each data set, but for one in which the body replaces that. */
  void addStored(Map<String, Long> bytes, @Nullable String replaced) {
    for (Map.Entry<String, Long> each : bytes.entrySet()) {
      if (!each.getKey().equals(replaced)) {
        held += each.getValue();
      }
    }
    checked = held;
  }

  @Override
  protected void afterRead(int count) throws IOException {
    held += Math.max(0, count);
    if (held - checked >= CHECK_BYTES) {
      requireRoom(held, cluster.storage(), cluster.tolerate() + 1);
      checked = held;
    }
  }

  /** Fails as a broken connection does, so that no reader takes it for a bad record. */
  static void requireRoom(long held, List<Cluster.Peer> nodes, int copies) throws IOException {
    // A node that a new leader has not heard from yet has no figure.
    double each =
        nodes.stream()
            .mapToLong(Cluster.Peer::freeBytes)
            .filter(free -> free > 0)
            .average()
            .orElse(Double.POSITIVE_INFINITY);
    long room = (long) (each * nodes.size() / copies);
    if (held > room) {
      throw new IOException(
          new Failure(
              Failure.Kind.DISK_FULL,
              ("this library would hold %d MiB, which is more than the %d MiB that the cluster has"
                      + " left for all; ask the operator for more disks")
                  .formatted(Math.ceilDiv(held, 1 << 20), room >> 20)));
    }
  }
}
