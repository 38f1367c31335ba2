package org.evenmatch.metadata.batch;

import java.util.List;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.PendingRestore;

/**
 * Gives up those of some uploads that are still open, and releases batches that nothing needs. With
 * it a log begins to hold released files back, so earlier entries replay as they did.
 */
public record ReleaseBatches(List<String> abandoned) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    state.files().retention().startHolding();
    release(abandoned, state);
    PendingRestore.dropIfOvertaken(state);
    return true;
  }

  public static void release(List<String> abandoned, ClusterState state) {
    abandoned.forEach(upload -> state.datasets().abandon(upload, state.files()));
    state.datasets().releaseUnneeded(state.files());
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
