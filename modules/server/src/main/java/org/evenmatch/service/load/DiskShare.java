package org.evenmatch.service.load;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.write.BatchEffect;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.BatchKeys;
import org.evenmatch.metadata.batch.SourceHolding;
import org.jspecify.annotations.Nullable;

/**
 * A library may hold no more than the cluster has left, so it takes at most half of the room that
 * the others leave.
 */
public final class DiskShare {
  private static final int CHECK_BYTES = 64 << 10;

  private final Cluster cluster;

  public DiskShare(Cluster cluster) {
    this.cluster = cluster;
  }

  /** What a library still holds after a batch for this data set, without that batch. */
  public long heldBeside(String source, String dataset, boolean dump) {
    return cluster.metadata().query(new SourceHolding(source, dataset, dump));
  }

  /** The same for a load, or empty if it repeats a saved one, and so stores nothing. */
  public OptionalLong heldBesideLoad(
      String source, String dataset, boolean dump, @Nullable String key) {
    return key != null && cluster.metadata().query(new BatchKeys.HasSaved(dataset, key))
        ? OptionalLong.empty()
        : OptionalLong.of(heldBeside(source, dataset, dump));
  }

  /**
   * A body that breaks off once it and {@code held} bytes, unless empty, are more than the share.
   */
  public InputStream bound(InputStream body, Supplier<OptionalLong> held) {
    return new ProxyInputStream(body) {
      private long read;
      private long checked;

      @Override
      protected void afterRead(int count) throws IOException {
        read += Math.max(0, count);
        if (read - checked >= CHECK_BYTES) {
          try {
            held.get().ifPresent(bytes -> requireRoom(bytes + read));
          } catch (Failure full) {
            // As from a broken connection, so that no reader takes it for a bad record.
            throw new IOException(full);
          }
          checked = read;
        }
      }
    };
  }

  /**
   * Throws unless a library may keep a batch, as it is stored. This covers all that can pile up,
   * however small each upload is. A dump cannot, as it takes the place of the earlier batches.
   */
  void check(String dataset, Batch batch, @Nullable BatchEffect effect) {
    if (!batch.replaces() && !mostlyRemoves(batch, effect)) {
      String source = Objects.requireNonNull(batch.source());
      requireRoom(heldBeside(source, dataset, false) + batch.bytes());
    }
  }

  /** Each deleted id is stored, even an unknown one. But a record can be removed only once. */
  private static boolean mostlyRemoves(Batch batch, @Nullable BatchEffect effect) {
    return batch.rows() == 0 && effect != null && batch.deletions() <= 2 * effect.removed();
  }

  void requireRoom(long held) {
    List<Cluster.Peer> nodes = cluster.storage();
    // A node that a new leader has not heard from yet has no figure.
    double each =
        nodes.stream()
            .mapToLong(Cluster.Peer::freeBytes)
            .filter(free -> free > 0)
            .average()
            .orElse(Double.POSITIVE_INFINITY);
    long room = (long) (each * nodes.size() / (cluster.tolerate() + 1));
    if (held > room) {
      throw new Failure(
          Failure.Kind.DISK_FULL,
          ("this library would hold %d MiB, which is more than the %d MiB that the cluster has"
                  + " left for all; replace its records by a smaller dump, or ask the operator for more disks")
              .formatted(Math.ceilDiv(held, 1 << 20), room >> 20));
    }
  }
}
