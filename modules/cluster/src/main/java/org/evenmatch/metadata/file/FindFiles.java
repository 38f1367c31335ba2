package org.evenmatch.metadata.file;

import java.util.List;
import java.util.Set;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.FileTable;
import org.evenmatch.metadata.Query;

/** Looks files up by name. One that is neither known nor garbage may still be adopted. */
public record FindFiles(List<String> names) implements Query<FindFiles.Found> {
  /**
   * The files that something refers to, with their current holders, and those that are garbage.
   *
   * @param deletable false while a recovery could still need garbage
   * @param held the garbage that a recovery could need even then
   */
  public record Found(
      List<FileRef> known, List<String> garbage, boolean deletable, List<String> held) {}

  @Override
  public Found read(ClusterState state) {
    FileTable files = state.files();
    Set<String> held = files.retention().awaitingCheckpoint();
    return new Found(
        names.stream().flatMap(name -> files.find(name).stream()).toList(),
        names.stream().filter(files::isGarbage).toList(),
        files.retention().namesWhatWaits()
            && !state.recoveryMayBeUndone()
            && state.backups().restoring == null,
        names.stream().filter(held::contains).toList());
  }

  @Override
  public Class<Found> answerType() {
    return Found.class;
  }
}
