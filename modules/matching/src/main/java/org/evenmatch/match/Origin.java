package org.evenmatch.match;

import org.jspecify.annotations.Nullable;

/**
 * How a job came by its result.
 *
 * @param parent the job that it built on, if any
 * @param changedRecords those that were added, changed or deleted since the parent
 * @param fullBecause why it has no parent
 */
public record Origin(
    @Nullable String parent, @Nullable Long changedRecords, @Nullable String fullBecause) {
  public static final String ASKED = "a full job was asked for";
  public static final String NO_PARENT =
      "no kept job has the same data set, fields, blocking rules and levels";

  static Origin full(String because) {
    return new Origin(null, null, because);
  }
}
