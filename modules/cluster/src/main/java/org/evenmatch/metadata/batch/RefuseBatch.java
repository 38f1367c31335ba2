package org.evenmatch.metadata.batch;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.BatchFingerprint;
import org.evenmatch.metadata.BatchKeys;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.Refusals;
import org.jspecify.annotations.Nullable;

/**
 * Makes the refusal of a batch final under its key, so that an attempt which is still on its way
 * saves nothing. If one has saved it already, its receipt is the answer instead. A key keeps its
 * first refusal.
 *
 * @param fingerprint only before format 8
 * @param kind null before format 8
 */
public record RefuseBatch(
    DatasetTable.Upload upload,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BatchFingerprint fingerprint,
    String reason,
    @JsonInclude(JsonInclude.Include.NON_NULL) Failure.@Nullable Kind kind)
    implements Command<RefuseBatch.Answer> {

  public static RefuseBatch of(DatasetTable.Upload upload, Failure failure) {
    return new RefuseBatch(upload, null, Refusals.reason(failure), failure.kind());
  }

  /** Without a receipt, the refusal stands. */
  public record Answer(@Nullable BatchReceipt receipt) {}

  @Override
  public Answer apply(ClusterState state) {
    BatchReceipt receipt = BatchKeys.receipt(state, upload).orElse(null);
    if (receipt == null && kind != null) {
      BatchKeys.refuse(state, upload, new Refusals.Stored(kind, reason));
    } else if (receipt == null) {
      BatchKeys.refuse(state, upload, Objects.requireNonNull(fingerprint), reason);
    }
    state.datasets().abandon(upload.id(), state.files());
    return new Answer(receipt);
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
