package org.evenmatch.record;

import org.jspecify.annotations.Nullable;

/**
 * The MARC records of a load whose originals have bytes that could not be decoded, or lack a
 * malformed part. No derived field depends on either.
 *
 * @param first the id of the first such record
 */
public record LossyOriginals(long records, String first) {
  /** Adds up two stretches of the input. Null stands for no such record. */
  public static @Nullable LossyOriginals sum(
      @Nullable LossyOriginals earlier, @Nullable LossyOriginals later) {
    if (earlier == null || later == null) {
      return earlier == null ? later : earlier;
    }
    return new LossyOriginals(earlier.records + later.records, earlier.first);
  }
}
