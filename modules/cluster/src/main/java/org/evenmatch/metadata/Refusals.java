package org.evenmatch.metadata;

import org.evenmatch.base.Failure;
import org.evenmatch.dataset.NameRules;

/** The failures that promise that nothing has changed or will, and that the log must so record. */
public final class Refusals {
  private static final int LONGEST_REASON = 300;

  private Refusals() {}

  public static boolean isRefusal(Failure failure) {
    return failure.kind() == Failure.Kind.BAD_INPUT
        || failure.kind() == Failure.Kind.NOT_FOUND
        || isFull(failure);
  }

  /** The refusal of whatever adds to the metadata. The detail goes on from its subject. */
  public static Failure full(String detail) {
    return new Failure(Failure.Kind.METADATA_FULL, "the cluster's metadata " + detail);
  }

  public static boolean isFull(Failure failure) {
    return failure.kind() == Failure.Kind.METADATA_FULL;
  }

  public static String reason(Failure failure) {
    return NameRules.shorten(failure.getMessage(), LONGEST_REASON);
  }
}
