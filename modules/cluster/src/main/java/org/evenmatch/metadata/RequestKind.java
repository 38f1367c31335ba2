package org.evenmatch.metadata;

/**
 * A kind of request, which has idempotency keys of its own.
 *
 * @param name as snapshots store it
 */
public record RequestKind<T>(String name, Class<T> answerType) {
  /** Under DATASET/KEY. */
  public static final RequestKind<BatchReceipt> BATCH =
      new RequestKind<>("batch", BatchReceipt.class);

  /** Under DATASET/KEY. */
  public static final RequestKind<Refusals.Stored> BATCH_REFUSAL =
      new RequestKind<>("batch-refusal", Refusals.Stored.class);

  /** Before format 8: the reason, under DATASET/KEY, a space and the fingerprint. */
  public static final RequestKind<String> REFUSED_BATCH =
      new RequestKind<>("refused-batch", String.class);

  /** Whether the data set existed, under DATASET/KEY. */
  public static final RequestKind<Boolean> DROP = new RequestKind<>("drop", Boolean.class);

  /** Under DATASET/SOURCE/KEY. */
  public static final RequestKind<UndoAnswer> UNDO = new RequestKind<>("undo", UndoAnswer.class);

  /** Under KEY, also after the job has been dropped. */
  public static final RequestKind<RequestedRun> JOB = new RequestKind<>("job", RequestedRun.class);

  /** Under KEY. */
  public static final RequestKind<Refusals.Stored> JOB_REFUSAL =
      new RequestKind<>("job-refusal", Refusals.Stored.class);

  /** Before format 8: the reason, under KEY, a space and the job file's checksum. */
  public static final RequestKind<String> REFUSED_JOB =
      new RequestKind<>("refused-job", String.class);

  /** What a request shares with all others that would use the same key: an undo's source is out. */
  String scope(String request) {
    return equals(UNDO)
        ? request.substring(0, request.indexOf('/')) + request.substring(request.lastIndexOf('/'))
        : request;
  }
}
