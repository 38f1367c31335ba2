package org.evenmatch.metadata.file;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;

/**
 * Lets the files of what was dropped go before their checkpoint, because full disks have refused
 * it, or too few nodes are left for its copies. A drop is the operator's only way to make room, and
 * nobody wants these files any more. The nodes have noted the drops first.
 */
public record FreeDroppedFiles(long releases) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    state.files().held().freeDroppedEarly(releases);
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
