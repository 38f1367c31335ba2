package org.evenmatch.metadata.legacy;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;

/** Frees the files of so many releases ahead of their checkpoint, for which disks have no room. */
public record FreeHeldFiles(long releases) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    state.files().held().freeEarly(releases);
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
