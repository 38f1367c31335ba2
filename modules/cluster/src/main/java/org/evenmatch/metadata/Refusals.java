package org.evenmatch.metadata;

import org.evenmatch.base.Failure;
import org.evenmatch.dataset.NameRules;

/** The failures that promise that nothing has changed or will, and that the log must so record. */
public final class Refusals {
  private static final int LONGEST_REASON = 300;

  /** Enough for a night of all sources. All reasons together would fill a small node's share. */
  private static final int REASONS_KEPT = 5000;

  private static final String FULL = "the cluster's metadata ";

  private Refusals() {}

  public static boolean isRefusal(Failure failure) {
    return failure.kind() == Failure.Kind.BAD_INPUT || failure.kind() == Failure.Kind.NOT_FOUND;
  }

  /** The refusal of whatever adds to the metadata. The detail goes on from its subject. */
  public static Failure full(String detail) {
    return Failure.badInput(FULL + detail);
  }

  public static boolean isFull(Failure failure) {
    return failure.getMessage().startsWith(FULL);
  }

  /** Notes a refusal, unless its key has one. */
  static void remember(RecentKeys<String> refusals, String key, String reason) {
    if (refusals.get(key) == null) {
      refusals.put(key, reason);
      refusals.shorten(REASONS_KEPT, _ -> "(too old)");
    }
  }

  public static String reason(Failure failure) {
    return NameRules.shorten(failure.getMessage(), LONGEST_REASON);
  }
}
