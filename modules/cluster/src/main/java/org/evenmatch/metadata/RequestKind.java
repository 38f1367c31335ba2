package org.evenmatch.metadata;

/**
 * A kind of request, which has idempotency keys of its own.
 *
 * @param name as snapshots store it
 */
record RequestKind<T>(String name, Class<T> answerType) {
  /** Under DATASET/KEY. */
  static final RequestKind<BatchReceipt> BATCH = new RequestKind<>("batch", BatchReceipt.class);

  /** The reason, under DATASET/KEY, a space and the fingerprint. */
  static final RequestKind<String> REFUSED_BATCH = new RequestKind<>("refused-batch", String.class);

  /** Whether the data set existed, under DATASET/KEY. */
  static final RequestKind<Boolean> DROP = new RequestKind<>("drop", Boolean.class);

  /** Under DATASET/SOURCE/KEY. */
  static final RequestKind<UndoBatch.Answer> UNDO =
      new RequestKind<>("undo", UndoBatch.Answer.class);

  /** Under DATASET/KEY. */
  static final RequestKind<ChangeOverrides.Answer> OVERRIDE =
      new RequestKind<>("override", ChangeOverrides.Answer.class);

  /** Under KEY, also after the job has been dropped. */
  static final RequestKind<FindRun.Answer> JOB = new RequestKind<>("job", FindRun.Answer.class);

  /** The reason, under KEY, a space and the job file's checksum. */
  static final RequestKind<String> REFUSED_JOB = new RequestKind<>("refused-job", String.class);

  /** Under SCOPE/KEY. */
  static final RequestKind<SwapOnce.Receipt> SWAP =
      new RequestKind<>("swap", SwapOnce.Receipt.class);

  /** Under KEY. */
  static final RequestKind<ChangeCredentials.Answer> CREDENTIAL =
      new RequestKind<>("credential", ChangeCredentials.Answer.class);

  /** What a request shares with all others that would use the same key: an undo's source is out. */
  String scope(String request) {
    return equals(UNDO)
        ? request.substring(0, request.indexOf('/')) + request.substring(request.lastIndexOf('/'))
        : request;
  }
}
