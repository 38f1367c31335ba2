package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/** What a cluster knows of its backups and restores. A restore leaves this table in place. */
public final class BackupTable {
  /**
   * Starts the name under which a backup holds files. No owner's id or reference's pin starts so.
   */
  public static final String HOLD_PREFIX = "+backup/";

  /** Asks whether the cluster goes on from an earlier state, by a restore or a recovery. */
  public record WentBack() implements Query<Boolean> {
    @Override
    public Boolean read(ClusterState state) {
      return state.backups().wentBack;
    }

    @Override
    public Class<Boolean> answerType() {
      return Boolean.class;
    }
  }

  /** The number of the latest backup's moment. */
  @JsonProperty public long moments;

  /** The restore that has begun and not finished. */
  @JsonProperty public @Nullable PendingRestore restoring;

  /** The id of the restore that has filled this cluster. */
  @JsonProperty public @Nullable String restored;

  @JsonProperty private boolean wentBack;

  /** Notes that users may have seen changes that this state lacks. */
  public void noteGoingBack() {
    wentBack = true;
  }

  /** Frees the files of backups that have lapsed. */
  public static void releaseLapsed(ClusterState state) {
    state.files().releaseHolds(HOLD_PREFIX, keeper -> !state.runs().readers().isHeld(keeper));
  }
}
