package org.evenmatch.consensus;

import java.time.Duration;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.HeldFiles;
import org.evenmatch.metadata.member.TakesWork;
import org.jspecify.annotations.Nullable;

/**
 * Tells when a checkpoint is due: at once after a compaction, and for held files when the releases
 * pause or much is held. One that has lost a holder is taken again, and so is one that full disks
 * have refused. A larger state costs more to encode, so it waits for a longer pause, and rests
 * after each.
 */
final class CheckpointSchedule {
  private static final Duration LEAST_PAUSE = Duration.ofSeconds(2);
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);
  private static final Duration PAUSE_PER_BATCH = Duration.ofMillis(5);
  private static final long MOST_HELD_BYTES = 256 << 20;

  /** Releases that never pause hold no more than a share of the files, however small those are. */
  private static final int HELD_SHARE = 10;

  private static final int FEW_FILES = 500;

  /** About twenty times what a file costs a checkpoint. */
  private static final Duration REST_PER_FILE = Duration.ofNanos(100_000);

  private static final int UNRESTED_FILES = 10_000;

  private @Nullable Long last;
  private long releases = -1;
  private long since;

  synchronized boolean isDue(ClusterState state, long nanos) {
    long rest = REST_PER_FILE.toNanos() * (state.files().locations().count() - UNRESTED_FILES);
    if (state.recoveryMayBeUndone() || (last != null && nanos - last < rest)) {
      return false;
    }
    boolean due = isWanted(state, nanos);
    last = due ? Long.valueOf(nanos) : last;
    return due;
  }

  private boolean isWanted(ClusterState state, long nanos) {
    if (!state.files().retention().checkpointed()) {
      return true;
    }
    HeldFiles held = state.files().held();
    long bytes = held.bytes();
    boolean much =
        bytes >= MOST_HELD_BYTES
            || held.count() >= Math.max(FEW_FILES, state.files().locations().count() / HELD_SHARE);
    if (releases < 0 || (held.releases() != releases && !much)) {
      since = nanos;
    }
    releases = held.releases();
    boolean whole =
        state.files().retention().checkpointHolders().stream()
            .allMatch(id -> new TakesWork(id).read(state));
    if ((bytes == 0 && whole && !held.owesCheckpoint())
        || nanos - since < (much ? LEAST_PAUSE.toNanos() : pauseNanos(state))) {
      return false;
    }
    since = nanos;
    return true;
  }

  private static long pauseNanos(ClusterState state) {
    return Math.clamp(
        PAUSE_PER_BATCH.toNanos() * state.datasets().keptBatches(),
        LEAST_PAUSE.toNanos(),
        LONGEST_PAUSE.toNanos());
  }
}
