package org.evenmatch.metadata.restore;

import org.evenmatch.base.Failure;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.BackupTable;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.PendingRestore;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.run.DropRun;
import org.jspecify.annotations.Nullable;

/**
 * The commands by which a backup keeps the files of its moment while they are copied. A backup
 * refers to the files as a {@code Reference} does, and lapses as a {@linkplain ReaderTable reader}
 * does.
 */
public final class BackupHolds {

  private static final String READER = "backup";

  private BackupHolds() {}

  /**
   * A hold that has begun.
   *
   * @param number rises from hold to hold
   * @param alone whether no other backup has one
   * @param epoch tells it from a hold of the same number in another history
   */
  public record Hold(long number, boolean alone, @Nullable String epoch) {}

  /**
   * Holds all live files but those of unfinished work. A repeat only adds files. The epoch is null
   * before format 7.
   */
  public record Begin(String id, @Nullable String epoch) implements Command<Hold> {
    @Override
    public Hold apply(ClusterState state) {
      if (state.backups().restoring != null && !PendingRestore.isOvertaken(state)) {
        throw Failure.badInput("this cluster's restore has not finished, so it has no data yet");
      }
      PendingRestore.dropIfOvertaken(state);
      state.files().holdAll(BackupTable.HOLD_PREFIX, id);
      state.runs().readers().hold(BackupTable.HOLD_PREFIX + id, READER);
      return new Hold(
          state.backups().nextMoment(epoch),
          state.runs().readers().countHeld(BackupTable.HOLD_PREFIX) == 1,
          epoch);
    }

    @Override
    public Class<Hold> answerType() {
      return Hold.class;
    }
  }

  /** Renews a hold, or throws NOT_FOUND. */
  public record Renew(String id) implements Command<Boolean> {
    @Override
    public Boolean apply(ClusterState state) {
      state.runs().readers().hold(keeper(state, id), READER);
      return true;
    }

    @Override
    public Class<Boolean> answerType() {
      return Boolean.class;
    }
  }

  /** Lets a backup's files go. */
  public record End(String id) implements Command<Boolean> {
    @Override
    public Boolean apply(ClusterState state) {
      state.runs().readers().release(BackupTable.HOLD_PREFIX + id, READER);
      DropRun.removeUnread(state);
      BackupTable.releaseLapsed(state);
      return true;
    }

    @Override
    public Class<Boolean> answerType() {
      return Boolean.class;
    }
  }

  /** One of a backup's files, with its current holders. */
  public record FindFile(String id, String name) implements Query<FileRef> {
    @Override
    public FileRef read(ClusterState state) {
      if (!state.files().keeps(keeper(state, id), name)) {
        throw Failure.notFound("the backup has no file " + name);
      }
      return state.files().find(name).orElseThrow();
    }

    @Override
    public Class<FileRef> answerType() {
      return FileRef.class;
    }
  }

  private static String keeper(ClusterState state, String id) {
    if (!state.runs().readers().isHeld(BackupTable.HOLD_PREFIX + id)) {
      throw Failure.notFound("the cluster no longer holds the files of backup " + id);
    }
    return BackupTable.HOLD_PREFIX + id;
  }
}
