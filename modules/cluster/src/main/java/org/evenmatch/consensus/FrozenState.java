package org.evenmatch.consensus;

import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.commons.io.output.CountingOutputStream;
import org.evenmatch.base.FrameParts;
import org.evenmatch.base.Frozen;
import org.evenmatch.base.Wire;
import org.evenmatch.metadata.ClusterState;

/**
 * One moment of the state. Only taking it needs the state's lock. Encoding it takes seconds in a
 * large cluster, while the log and all readers go on.
 */
final class FrozenState {
  /** A state with fewer items is encoded in about a tenth of a second. */
  static final int MANY_ITEMS = 30_000;

  /** What a field name takes on the heap beside its letters. */
  private static final int NAME_BYTES = 48;

  /** A listing or a snapshot may hold all names, and is copied on its way from the leader. */
  private static final int NAME_COPIES = 5;

  /** Snapshots and restarts hold several compressed copies. Usual states shrink far more. */
  private static final int COMPRESSED_WEIGHT = 2;

  private final Frozen tables;
  private final Scale scale;
  private final Consumer<Long> onSize;

  /** What counts towards a state's size beside its encoded bytes. */
  record Scale(LongSupplier nameBytes, long least, boolean restoring) {
    static Scale of(ClusterState state) {
      Stream<String> names = state.datasets().fieldNames();
      return new Scale(
          () -> names.mapToLong(Scale::bytes).sum(),
          StateLimit.leastSize(state),
          state.backups().restoring != null);
    }

    private static long bytes(String name) {
      return NAME_BYTES + (long) NAME_COPIES * name.getBytes(StandardCharsets.UTF_8).length;
    }

    /** The size that {@link StateLimit} bounds. Call it once. */
    long size(long plain, FrameParts frame) {
      // A restore's parts are compressed already, and it has passed a limit of its own.
      return restoring
          ? plain / BackupState.OVERSHOOT
          : Math.max(
              Math.max(least, plain + nameBytes.getAsLong()), COMPRESSED_WEIGHT * frame.bytes());
    }
  }

  /** Call it under the state's lock. Encoding tells the listener the state's size. */
  FrozenState(ClusterState state, Consumer<Long> onSize) {
    tables = Frozen.of(state);
    scale = Scale.of(state);
    this.onSize = onSize;
  }

  boolean isLarge() {
    return tables.items() >= MANY_ITEMS;
  }

  /** Call it once. */
  FrameParts encode() {
    long[] plain = new long[1];
    FrameParts frame =
        FrameParts.compress(
            out -> {
              CountingOutputStream counted = new CountingOutputStream(out);
              Wire.write(tables, counted);
              plain[0] = counted.getByteCount();
            });
    onSize.accept(scale.size(plain[0], frame));
    return frame;
  }
}
