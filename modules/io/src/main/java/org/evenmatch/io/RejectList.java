package org.evenmatch.io;

import java.util.Collection;
import org.evenmatch.base.Failure;
import org.evenmatch.format.Reject;

/** Collects a batch's unreadable records, up to a limit. */
public final class RejectList {
  public static final int MAX_SIZE = 100_000;

  private RejectList() {}

  public static void add(Reject reject, Collection<Reject> rejects) {
    if (rejects.size() == MAX_SIZE) {
      throw Failure.badInput(
          "the batch is over the limit of %d unreadable records; the first is %s"
              .formatted(MAX_SIZE, rejects.iterator().next().message()));
    }
    rejects.add(reject);
  }
}
