package org.evenmatch.metadata;

import org.evenmatch.base.Failure;
import org.evenmatch.dataset.NameRules;

/** The failures that promise that nothing has changed or will, and that the log must so record. */
public final class Refusals {
  private static final int LONGEST_REASON = 300;

  private Refusals() {}

  public static boolean isRefusal(Failure failure) {
    return failure.kind() == Failure.Kind.BAD_INPUT || failure.kind() == Failure.Kind.NOT_FOUND;
  }

  public static String reason(Failure failure) {
    return NameRules.shorten(failure.getMessage(), LONGEST_REASON);
  }
}
