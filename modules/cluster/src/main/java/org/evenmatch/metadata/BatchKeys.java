package org.evenmatch.metadata;

import static org.evenmatch.metadata.RequestKind.BATCH;
import static org.evenmatch.metadata.RequestKind.REFUSED_BATCH;

import java.util.Optional;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.jspecify.annotations.Nullable;

/** What became of uploads' keys. A refusal binds a key only for the same files and options. */
public final class BatchKeys {
  private BatchKeys() {}

  public static Optional<BatchReceipt> receipt(ClusterState state, Upload upload) {
    return Optional.ofNullable(state.requests().answer(BATCH, request(upload)));
  }

  static void save(
      ClusterState state, Upload upload, @Nullable String source, BatchReceipt receipt) {
    state.requests().rememberFor(source, BATCH, request(upload), receipt);
  }

  public static void refuse(
      ClusterState state, Upload upload, BatchFingerprint fingerprint, String reason) {
    state.requests().remember(REFUSED_BATCH, request(upload, fingerprint), reason);
  }

  /** Throws BAD_INPUT if the key of a batch without a receipt cannot save it. */
  public static void check(ClusterState state, StagedBatch batch) {
    if (batch.fingerprint().coversRest()) {
      String refused = request(batch.upload(), batch.fingerprint());
      state.requests().requireNotForgotten(BATCH, request(batch.upload()));
      state.requests().requireNotForgotten(REFUSED_BATCH, refused);
      String reason = state.requests().answer(REFUSED_BATCH, refused);
      if (reason != null) {
        throw Failure.badInput(
            "this batch was refused under the same Idempotency-Key, so take a new key; the reason was: "
                + reason);
      }
    }
  }

  public static boolean isNew(ClusterState state, StagedBatch batch) {
    try {
      check(state, batch);
      return receipt(state, batch.upload()).isEmpty();
    } catch (Failure _) {
      return false;
    }
  }

  private static String request(Upload upload, BatchFingerprint fingerprint) {
    return request(upload) + " " + fingerprint.number();
  }

  private static String request(Upload upload) {
    return upload.dataset() + "/" + upload.key();
  }
}
