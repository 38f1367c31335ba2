package org.evenmatch.service.load;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.Failure;
import org.evenmatch.base.TemporaryFile;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.dataset.write.BatchEffect;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.batch.SourceHolding;
import org.jspecify.annotations.Nullable;

/**
 * A library may hold no more than the cluster has left, so it takes at most half of the room that
 * the others leave.
 */
final class DiskShare {
  private final Cluster cluster;
  private final Supplier<DiskSpace> ownDisk;
  private final Set<Claim> claims = new HashSet<>();

  /** Takes the disk on which this node spools its uploads. */
  DiskShare(Cluster cluster, Supplier<DiskSpace> ownDisk) {
    this.cluster = cluster;
    this.ownDisk = ownDisk;
  }

  /** What a library still holds after a batch for this data set, without that batch. */
  long heldBeside(String source, String dataset, boolean dump) {
    return cluster.metadata().query(new SourceHolding(source, dataset, dump));
  }

  /** The meter of one upload. It stops none but a library's. */
  UploadMeter meter(String dataset, Caller caller, @Nullable String source) {
    return caller.library() ? new Claim(Objects.requireNonNull(source), dataset) : UploadMeter.NONE;
  }

  /** What an upload takes. It counts against its library's other uploads. */
  private final class Claim implements UploadMeter {
    private static final int CHECK_BYTES = 64 << 10;

    private final String source;
    private final String dataset;
    private final UploadLeases.Lease lease;
    private final AtomicLong read = new AtomicLong();
    private final AtomicLong stored = new AtomicLong();
    private volatile Kind kind = Kind.LOAD;

    private volatile long roomAtStart;
    private volatile long held;
    private volatile long checked;
    private long taken;
    private boolean closed;

    Claim(String source, String dataset) {
      this.source = source;
      this.dataset = dataset;
      lease = new UploadLeases.Lease(cluster, source);
    }

    @Override
    public void begin(Kind kind) {
      this.kind = kind;

      roomAtStart = room();
      countHolding();
    }

    /** Whether a deletion makes room is known only once its ids have been counted. */
    private void countHolding() {
      if (kind == Kind.LOAD || kind == Kind.DUMP) {
        held = heldBeside(source, dataset, kind == Kind.DUMP);
      }
    }

    @Override
    public void read(long bytes) {
      read.addAndGet(bytes);
      checkIfGrown();
    }

    @Override
    public void stored(long bytes) {
      stored.addAndGet(bytes);
      checkIfGrown();
    }

    @Override
    public void end() {
      if (checked > 0) {
        countHolding();
        check();
      }
    }

    /** A body may be spooled whole, and a packed one may grow. */
    private long size() {
      return Math.max(read.get(), stored.get());
    }

    private void checkIfGrown() {
      if (size() - checked >= CHECK_BYTES) {
        check();
      }
    }

    private void check() {
      long size = size();
      if (kind == Kind.REPEAT) {
        // It stores nothing, but the thread that reads its body spools some formats.
        long spooled = Math.min(size, TemporaryFile.bytesOfThisThread());
        if (spooled >= CHECK_BYTES) {
          take(spooled, 0, Math.max(0, ownDisk.get().room()));
        }
      } else {
        // The nodes' figures lag behind a fast upload.
        long room = Math.min(room(), Math.max(0, roomAtStart - stored.get()));
        take(size, lease.take(size, room), room);
      }
      checked = size;
    }

    private void take(long bytes, long elsewhere, long room) {
      synchronized (claims) {
        // A refused upload leaves at once, or it could take another with it.
        claims.remove(this);
        long others = claims.stream().filter(this::competes).mapToLong(it -> it.taken).sum();
        require(held + elsewhere + others + bytes, room);
        taken = bytes;
        // A writer's thread may still report after a failure.
        if (!closed) {
          claims.add(this);
        }
      }
    }

    private boolean competes(Claim other) {
      return other.source.equals(source) && (other.kind == Kind.REPEAT) == (kind == Kind.REPEAT);
    }

    @Override
    public void close() {
      synchronized (claims) {
        closed = true;
        claims.remove(this);
      }
      lease.close();
    }
  }

  /**
   * Throws unless a library may keep a batch, as it is stored. This covers all that can pile up,
   * however small each upload is. A dump cannot, as it takes the place of the earlier batches,
   * unless it renames records.
   */
  void check(String dataset, Batch batch, @Nullable BatchEffect effect, List<Renaming> renamings) {
    long tables =
        renamings.stream().flatMap(each -> each.storedParts().stream()).mapToLong(Part::size).sum();
    if (tables > 0 || (!batch.replaces() && !mostlyRemoves(batch, effect))) {
      String source = Objects.requireNonNull(batch.source());
      requireRoom(heldBeside(source, dataset, batch.replaces()) + batch.bytes() + tables);
    }
  }

  /** Each deleted id is stored, even an unknown one. But a record can be removed only once. */
  private static boolean mostlyRemoves(Batch batch, @Nullable BatchEffect effect) {
    return batch.rows() == 0 && effect != null && batch.deletions() <= 2 * effect.removed();
  }

  void requireRoom(long held) {
    require(held, room());
  }

  private long room() {
    List<Cluster.Peer> nodes = cluster.storage();
    // A node that a new leader has not heard from yet has no figure.
    double each =
        nodes.stream()
            .mapToLong(Cluster.Peer::freeBytes)
            .filter(free -> free > 0)
            .average()
            .orElse(Double.POSITIVE_INFINITY);
    return (long) (each * nodes.size() / (cluster.tolerate() + 1));
  }

  private static void require(long held, long room) {
    if (held > room) {
      throw new Failure(
          Failure.Kind.DISK_FULL,
          ("this library would hold %d MiB, which is more than the %d MiB that the cluster has"
                  + " left for all; replace its records by a smaller dump, or ask the operator for more disks")
              .formatted(Math.ceilDiv(held, 1 << 20), room >> 20));
    }
  }
}
