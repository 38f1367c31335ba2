package org.evenmatch.metadata;

import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileRef;

/** How a command that confirms a load or a result takes its new files into the table. */
public final class Adoption {
  /** Voters of earlier versions only count the copies. */
  private static final int SINCE = 8;

  private Adoption() {}

  /**
   * Adopts files that their sender found durable. Throws NOT_NOW if one no longer is, because a
   * holder has been drained or has left since.
   */
  public static void confirm(ClusterState state, String owner, List<FileRef> files) {
    for (FileRef file : files) {
      if (state.members().clusterVersion() >= SINCE && state.files().find(file.name()).isEmpty()) {
        List<String> staying = state.files().locations().admit(file).holders();
        if (staying.size() < file.holders().size()
            && !DurabilityRule.of(state.members()).isDurable(staying)) {
          throw Failure.notNow("file " + file.name() + " is left in one zone, and needs two");
        }
      }
    }
    state.files().adopt(owner, files);
  }
}
