package org.evenmatch.metadata;

import java.util.List;
import org.evenmatch.files.FileRef;

/** Looks files up by name. One that is neither known nor garbage may still be adopted. */
public record FindFiles(List<String> names) implements Query<FindFiles.Found> {
  /**
   * The files that something refers to, with their current holders, and those that are garbage.
   *
   * @param deletable false while a recovery could still need garbage
   */
  public record Found(List<FileRef> known, List<String> garbage, boolean deletable) {}

  @Override
  public Found read(ClusterState state) {
    FileTable files = state.files();
    return new Found(
        names.stream().flatMap(name -> files.find(name).stream()).toList(),
        names.stream().filter(files::isGarbage).toList(),
        files.checkpointed() && !state.recoveryMayBeUndone());
  }

  @Override
  public Class<Found> answerType() {
    return Found.class;
  }
}
