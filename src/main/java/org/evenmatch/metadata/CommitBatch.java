package org.evenmatch.metadata;

import org.evenmatch.dataset.Batch;

/** Confirms an upload's batch. */
public record CommitBatch(DatasetTable.Upload upload, Batch batch, long rejected, long unknown)
    implements Command<BatchReceipt> {
  @Override
  public BatchReceipt apply(ClusterState state) {
    return state.datasets().commit(upload, batch, rejected, unknown, state.files());
  }

  @Override
  public Class<BatchReceipt> answerType() {
    return BatchReceipt.class;
  }
}
