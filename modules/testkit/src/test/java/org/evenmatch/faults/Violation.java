package org.evenmatch.faults;

/** A broken promise, with the evidence. */
record Violation(Rule rule, String evidence) {
  enum Rule {
    LOST_BATCH,
    FUTURE_BATCH,
    BATCH_ORDER,
    WRONG_UNDO,
    WRONG_PAIRS,
    WRONG_ENTITIES,
    WRONG_REPORT,
    WRONG_PUBLICATION,
    WRONG_CATALOGUE_READ,
    WRONG_RECORDS,
    WRONG_HARVEST,
    WRONG_ORDER,
    WRONG_RESTORE,
    PARTIAL_READ,
    STATE_WENT_BACK,
    LOST_JOB,
    BROKEN_READ,
    REPEATED_JOB_ID,
    APPLIED_TWICE,
    JOB_FAILED,
    WRONG_EXIT,
    WRONG_STATUS,
    STUCK,
    NODE_DIED,
    BAD_COPIES,
    NOT_COLLECTED,
    HIDDEN_ERROR,
    /** The run proves less than it was asked to. */
    FAULT_MISSED
  }

  @Override
  public String toString() {
    return rule + ": " + evidence;
  }
}
