package org.evenmatch.metadata.batch;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.KeyedCommand;
import org.evenmatch.metadata.RequestKind;
import org.evenmatch.metadata.order.OwnJobs;
import org.evenmatch.metadata.reference.KeepOldIds;
import org.jspecify.annotations.Nullable;

/**
 * Removes a data set, and answers whether it existed. A repeat of the key changes nothing, however
 * late a cut-off node sends it, so it spares what has been loaded since.
 *
 * @param keptBy the overrides stay if a reference's name starts with this; null before format 7
 */
public record DropDatasetOnce(String dataset, String key, @Nullable String keptBy)
    implements KeyedCommand<Boolean> {
  public DropDatasetOnce(String dataset, String key) {
    this(dataset, key, null);
  }

  @Override
  public Boolean apply(ClusterState state) {
    Boolean earlier = state.requests().answer(RequestKind.DROP, request());
    if (earlier != null) {
      return earlier;
    }
    boolean exists = state.datasets().contains(dataset);
    state.requests().remember(RequestKind.DROP, request(), exists);
    if (exists) {
      boolean kept = keptBy != null && !state.files().named().names(keptBy).isEmpty();
      drop(dataset, Long.MAX_VALUE, kept, state);
    }
    return exists;
  }

  /** Removes the batches up to a number. Jobs keep the snapshots that they pinned. */
  public static void drop(
      String dataset, long lastBatch, boolean keepsOverrides, ClusterState state) {
    state.members().lostHistories().giveUpDataset(state, dataset);
    state.files().retention().noteDrop(dataset, state.datasets().sequence() + 1, keepsOverrides);
    OwnJobs.endOrderAndJobs(state, dataset);
    state.datasets().drop(dataset, lastBatch);
    KeepOldIds.forgetUnneeded(state, dataset);
    if (!keepsOverrides) {
      // No publication is left, which could need those or, in an older log, earlier batches.
      state.datasets().dropOverrides(dataset);
      state.files().retention().markDropped(dataset);
    }
    state.datasets().releaseUnneeded(state.files());
    state.keepRecovery();
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }

  @Override
  public boolean repeats(ClusterState state) {
    return state.requests().answer(RequestKind.DROP, request()) != null;
  }

  @Override
  public void checkKey(ClusterState state) {
    state.requests().requireNotForgotten(RequestKind.DROP, request());
  }

  private String request() {
    return dataset + "/" + key;
  }
}
