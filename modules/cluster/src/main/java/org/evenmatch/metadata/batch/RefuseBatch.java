package org.evenmatch.metadata.batch;

import org.evenmatch.metadata.BatchFingerprint;
import org.evenmatch.metadata.BatchKeys;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.DatasetTable;
import org.jspecify.annotations.Nullable;

/**
 * Makes the refusal of a batch final under its key, so that an attempt which is still on its way
 * saves nothing. If one has saved it already, its receipt is the answer instead.
 */
public record RefuseBatch(DatasetTable.Upload upload, BatchFingerprint fingerprint, String reason)
    implements Command<RefuseBatch.Answer> {
  /** Without a receipt, the refusal stands. */
  public record Answer(@Nullable BatchReceipt receipt) {}

  @Override
  public Answer apply(ClusterState state) {
    state.datasets().abandon(upload.id(), state.files());
    BatchReceipt receipt = BatchKeys.receipt(state, upload).orElse(null);
    if (receipt == null) {
      BatchKeys.refuse(state, upload, fingerprint, reason);
    }
    return new Answer(receipt);
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
