package org.evenmatch.match;

/** Ends an {@link IncrementalFlow} in favour of a full job. It is no failure. */
final class FullJobNeeded extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String reason;

  /** The reason is for the job's report. */
  FullJobNeeded(String reason) {
    super(reason);
    this.reason = reason;
  }

  String reason() {
    return reason;
  }
}
