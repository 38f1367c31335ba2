package org.evenmatch.metadata.file;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.FileTable;
import org.evenmatch.metadata.LostHistories;
import org.evenmatch.metadata.PendingRestore;
import org.evenmatch.metadata.Query;

/** Looks files up by name. One that is neither known nor garbage may still be adopted. */
public record FindFiles(List<String> names) implements Query<FindFiles.Found> {
  /** Keeps a message small, and the leader's lock short. */
  public static final int NAMES_PER_MESSAGE = 5_000;

  /**
   * The files that something refers to, with their current holders, and those that are garbage.
   *
   * @param deletable false while a recovery could still need garbage
   * @param held the garbage that a recovery could need even then
   * @param spent the garbage that may go although the rest is not deletable, as it is newer than
   *     any other log, or a restore has abandoned it
   */
  public record Found(
      List<FileRef> known,
      List<String> garbage,
      boolean deletable,
      List<String> held,
      List<String> spent) {
    /** The garbage whose copies may be deleted now. */
    public List<String> unneeded() {
      Set<String> needed = Set.copyOf(held);
      return (deletable ? garbage : spent).stream().filter(name -> !needed.contains(name)).toList();
    }
  }

  @Override
  public Found read(ClusterState state) {
    FileTable files = state.files();
    LostHistories lost = state.members().lostHistories();
    List<String> garbage = names.stream().filter(files::isGarbage).toList();
    PendingRestore restore = state.backups().restoring;
    boolean settled = files.retention().namesWhatWaits() && restore == null;
    Predicate<String> spent =
        restore != null
            ? restore::hasAbandoned
            : name -> settled && state.recoveryMayBeUndone() && lost.precede(name);
    return new Found(
        names.stream().flatMap(name -> files.find(name).stream()).toList(),
        garbage,
        settled && !state.recoveryMayBeUndone(),
        names.stream()
            .filter(name -> files.retention().awaitsCheckpoint(name) || lost.mayNeed(name))
            .toList(),
        garbage.stream().filter(spent).toList());
  }

  @Override
  public Class<Found> answerType() {
    return Found.class;
  }
}
