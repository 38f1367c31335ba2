package org.evenmatch.metadata;

import java.util.List;
import org.evenmatch.dataset.Batch;
import org.jspecify.annotations.Nullable;

/**
 * Confirms an upload's batch with no check. Logs before format 4 hold it.
 *
 * @param kept the rows that are no input, but stored versions of rejected records
 */
public record CommitBatch(
    DatasetTable.Upload upload,
    Batch batch,
    long rejected,
    long unknown,
    @Nullable BatchFingerprint fingerprint,
    @Nullable Integer kept,
    @Nullable String digest)
    implements Command<BatchReceipt> {
  /** In place of the number of unknown ids. */
  static final long NOT_COUNTED = -1;

  public CommitBatch(
      DatasetTable.Upload upload,
      Batch batch,
      long rejected,
      long unknown,
      @Nullable BatchFingerprint fingerprint) {
    this(upload, batch, rejected, unknown, fingerprint, null, null);
  }

  @Override
  public BatchReceipt apply(ClusterState state) {
    return state.datasets().commit(this, null, List.of(), state);
  }

  @Override
  public Class<BatchReceipt> answerType() {
    return BatchReceipt.class;
  }
}
