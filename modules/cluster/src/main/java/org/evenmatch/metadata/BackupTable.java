package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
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

  /**
   * Asks whether this state comes after a backup's moment. Its epoch is "none" if it is from before
   * format 7. Without one, the number decides.
   */
  public record Follows(long moment, @Nullable String epoch) implements Query<Boolean> {
    @Override
    public Boolean read(ClusterState state) {
      BackupTable table = state.backups();
      String known = Objects.requireNonNullElse(table.epochOf(moment), "none");
      return moment <= table.moments && (epoch == null || epoch.equals(known));
    }

    @Override
    public Class<Boolean> answerType() {
      return Boolean.class;
    }
  }

  /** The number of the latest backup's moment. */
  @JsonProperty private long moments;

  /**
   * For each process that has taken moments, by the first of each series, a random id. A state that
   * was put back gives out numbers again, but under another epoch. Empty before format 7.
   */
  @JsonProperty private final TreeMap<Long, String> epochs = new TreeMap<>();

  /** The restore that has begun and not finished. */
  @JsonProperty public @Nullable PendingRestore restoring;

  /** The id of the restore that has filled this cluster. */
  @JsonProperty public @Nullable String restored;

  @JsonProperty private boolean wentBack;

  /** Gives out the number of a new moment. */
  public long nextMoment(@Nullable String epoch) {
    moments++;
    if (epoch != null && !epoch.equals(epochOf(moments))) {
      epochs.put(moments, epoch);
    }
    return moments;
  }

  private @Nullable String epochOf(long moment) {
    Map.Entry<Long, String> begun = epochs.floorEntry(moment);
    return begun == null ? null : begun.getValue();
  }

  /** Notes that users may have seen changes that this state lacks. */
  public void noteGoingBack() {
    wentBack = true;
  }

  /** Frees the files of backups that have lapsed. */
  public static void releaseLapsed(ClusterState state) {
    state.files().releaseHolds(HOLD_PREFIX, keeper -> !state.runs().readers().isHeld(keeper));
  }
}
