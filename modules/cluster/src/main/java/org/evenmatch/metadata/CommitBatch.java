package org.evenmatch.metadata;

import java.util.List;
import org.evenmatch.dataset.Batch;
import org.jspecify.annotations.Nullable;

/** Confirms an upload's batch with no check. Logs before format 4 hold it. */
public record CommitBatch(
    DatasetTable.Upload upload,
    Batch batch,
    long rejected,
    long unknown,
    @Nullable Long fingerprint)
    implements Command<BatchReceipt> {
  /** In place of the number of unknown ids. */
  static final long NOT_COUNTED = -1;

  @Override
  public BatchReceipt apply(ClusterState state) {
    return state.datasets().commit(this, null, List.of(), state.files());
  }

  @Override
  public Class<BatchReceipt> answerType() {
    return BatchReceipt.class;
  }
}
