package org.evenmatch.metadata;

import org.evenmatch.dataset.Batch;
import org.jspecify.annotations.Nullable;

/** Confirms an upload's batch. */
public record CommitBatch(
    DatasetTable.Upload upload,
    Batch batch,
    long rejected,
    long unknown,
    @Nullable Integer fingerprint)
    implements Command<BatchReceipt> {
  @Override
  public BatchReceipt apply(ClusterState state) {
    return state.datasets().commit(this, state.files());
  }

  @Override
  public Class<BatchReceipt> answerType() {
    return BatchReceipt.class;
  }
}
