package org.evenmatch.metadata.legacy;

import java.util.List;
import org.evenmatch.dataset.Batch;
import org.evenmatch.metadata.BatchCommit;
import org.evenmatch.metadata.BatchCommitter;
import org.evenmatch.metadata.BatchFingerprint;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.DatasetTable;
import org.jspecify.annotations.Nullable;

/** Confirms an upload's batch with no check. Logs before format 4 hold it. */
public record CommitBatch(
    DatasetTable.Upload upload,
    Batch batch,
    long rejected,
    long unknown,
    @Nullable BatchFingerprint fingerprint)
    implements Command<BatchReceipt> {
  @Override
  public BatchReceipt apply(ClusterState state) {
    BatchCommit commit =
        new BatchCommit(upload, batch, rejected, unknown, fingerprint, 0, null, null, null, null);
    return new BatchCommitter(state).commit(commit, null, List.of());
  }

  @Override
  public Class<BatchReceipt> answerType() {
    return BatchReceipt.class;
  }
}
