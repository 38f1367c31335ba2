package org.evenmatch.format;

import org.jspecify.annotations.Nullable;

/**
 * A reject, with what is known of the record that it stands for.
 *
 * @param id with its source. It is set only if the ordinary parser read a valid id from a record
 *     whose structure is sound. Any reject may stand for further records.
 */
public record RejectedRecord(Reject reject, @Nullable String id) {
  /** The same, if so many more lines, rows or records came before it. */
  RejectedRecord shifted(long count) {
    return new RejectedRecord(reject.shifted(count), id);
  }
}
