package org.evenmatch.consensus;

import java.time.Duration;
import java.util.Collection;
import java.util.Locale;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.Refusals;
import org.evenmatch.runtime.MemoryPlan;
import org.jspecify.annotations.Nullable;

/**
 * The leader's guard against a state that outgrows a voter. Any member may become one, so the
 * smallest heap counts. Measuring takes long, so the size of the latest snapshot serves until
 * enough has been logged to matter, also for a new leader. Only the log's writer uses it, between
 * entries, so a measurement misses no admitted command.
 */
public final class StateLimit {
  /** Below this, the keys that the cluster remembers could use up the limit. */
  private static final long LEAST_BYTES = 32 << 20;

  /** What a node holds without metadata, and the least that its work needs beside that. */
  private static final long NODE_BYTES = 80 << 20;

  /** A decoded batch, with its files and its share of a snapshot. */
  private static final int BATCH_HEAP_BYTES = 2048;

  /** The state is measured again after commands of this share of the limit. */
  private static final int STEPS = 16;

  /** How soon a full state is measured again, as a drop may have made room. */
  private static final Duration RECHECK = Duration.ofSeconds(1);

  /** Counts that are cheap to take. While they stay, so does the state's size, nearly. */
  private record Census(
      long changes, long batches, int uploads, int runs, int unfinished, long members) {
    static Census of(ClusterState state) {
      return new Census(
          state.datasets().sequence(),
          state.datasets().keptBatches(),
          state.datasets().uploads().size(),
          state.runs().all().size(),
          state.runs().unfinished().size(),
          state.members().version());
    }
  }

  private final LockedState state;
  private @Nullable Census measured;
  private long limit;
  private long size;
  private long measuredAt;
  private long loggedSince;

  StateLimit(LockedState state) {
    this.state = state;
  }

  /** Counts a command of so many bytes. Throws METADATA_FULL if it adds to a state that is full. */
  void admit(boolean grows, int bytes) {
    if (grows && !hasRoom()) {
      if (size <= limit || mayHaveShrunk()) {
        takeLatest();
        if (!hasRoom()) {
          measured = state.read(Census::of);
          var _ = state.freeze().encode();
          takeLatest();
          measuredAt = System.nanoTime();
        }
      }
      if (size > limit) {
        throw Refusals.full(
            String.format(
                Locale.ROOT,
                "takes %,d MiB, which is over the limit of %,d MiB, a quarter of the"
                    + " smallest node's heap; drop old jobs or data sets, or give the nodes more --memory",
                Math.ceilDiv(size, 1 << 20),
                limit >> 20));
      }
    }
    loggedSince += bytes;
  }

  private void takeLatest() {
    LockedState.Size latest = state.size();
    if (latest != null) {
      size = latest.bytes();
      loggedSince = latest.logged();
      limit = state.read(now -> bytesFor(now.members().all()));
    }
  }

  /** Whether {@link #admit} would neither measure nor refuse. */
  boolean hasRoom() {
    return size <= limit && loggedSince < limit / STEPS;
  }

  private boolean mayHaveShrunk() {
    return Threads.passed(RECHECK, measuredAt) && !state.read(Census::of).equals(measured);
  }

  /**
   * The size that a state counts as for its batches alone. It reaches the limit when they would
   * fill the smallest heap, which on the smallest nodes comes before their encoded bytes do.
   */
  static long leastSize(ClusterState state) {
    return state.datasets().keptBatches() * bytesFor(state.members().all()) / mostBatches(state);
  }

  /** So many batches would fill the smallest heap. A heap that is not known sets no limit. */
  public static long mostBatches(ClusterState state) {
    long most = (Member.smallestHeap(state.members().all()) - NODE_BYTES) / BATCH_HEAP_BYTES;
    return most <= 0 ? Long.MAX_VALUE : most;
  }

  /** The most that the state of a cluster with these members may take. */
  public static long bytesFor(Collection<Member> members) {
    return Math.max(LEAST_BYTES, MemoryPlan.outsideBudget(Member.smallestHeap(members)));
  }
}
