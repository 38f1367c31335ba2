package org.evenmatch.metadata;

import static org.evenmatch.metadata.RequestKind.BATCH;
import static org.evenmatch.metadata.RequestKind.REFUSED_BATCH;

import java.util.Optional;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.jspecify.annotations.Nullable;

/** What became of uploads' keys. */
public final class BatchKeys {
  /** A client's key has no space in it. */
  private static final String DATED = " at ";

  private BatchKeys() {}

  /**
   * The key of a request that was first sent at this position or later. It leaves nothing behind
   * when its answer is forgotten, as its age then suffices to refuse it.
   */
  public static String dated(String key, long position) {
    return key + DATED + position;
  }

  private static @Nullable Long dateOf(Upload upload) {
    int at = upload.key().lastIndexOf(DATED);
    return at < 0 ? null : Long.valueOf(upload.key().substring(at + DATED.length()));
  }

  /** Throws BAD_INPUT if a dated key without a receipt may have saved a batch. */
  public static void requireRecent(ClusterState state, Upload upload, @Nullable String source) {
    Long date = dateOf(upload);
    if (date != null
        && state.requests().mayBeForgotten(BATCH, date)
        && state.datasets().changedSince(upload.dataset(), source, date)) {
      throw Failure.badInput(
          "this Idempotency-Key is too old for the cluster to know whether it was applied;"
              + " it is not applied now, so take a new key for a new request");
    }
  }

  public static Optional<BatchReceipt> receipt(ClusterState state, Upload upload) {
    return Optional.ofNullable(state.requests().answer(BATCH, request(upload)));
  }

  static void save(
      ClusterState state, Upload upload, @Nullable String source, BatchReceipt receipt) {
    // An open upload has passed the check of its age, and may last longer than this answer.
    boolean repeated =
        state.datasets().uploads().stream().anyMatch(open -> open.key().equals(upload.key()));
    state
        .requests()
        .rememberFor(source, BATCH, request(upload), receipt, repeated ? null : dateOf(upload));
  }

  /** Throws the key's first refusal if that was another. */
  public static void refuse(ClusterState state, Upload upload, Refusals.Stored refusal) {
    Refusals.store(state.requests(), RequestKind.BATCH_REFUSAL, request(upload), refusal, "batch");
  }

  /** As before format 8, when a refusal bound a key only for the same files and options. */
  public static void refuse(
      ClusterState state, Upload upload, BatchFingerprint fingerprint, String reason) {
    state.requests().remember(REFUSED_BATCH, request(upload, fingerprint), reason);
  }

  /** Throws BAD_INPUT if the key of a batch without a receipt cannot save it. */
  public static void check(ClusterState state, StagedBatch batch) {
    Refusals.requireNone(
        state.requests(), RequestKind.BATCH_REFUSAL, request(batch.upload()), "batch");
    if (batch.fingerprint().coversRest()) {
      String refused = request(batch.upload(), batch.fingerprint());
      state.requests().requireNotForgotten(BATCH, request(batch.upload()));
      state.requests().requireNotForgotten(REFUSED_BATCH, refused);
      String reason = state.requests().answer(REFUSED_BATCH, refused);
      if (reason != null) {
        throw new Refusals.Stored(Failure.Kind.BAD_INPUT, reason).again("batch");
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
