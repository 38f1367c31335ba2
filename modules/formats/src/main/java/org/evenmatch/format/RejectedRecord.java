package org.evenmatch.format;

import org.jspecify.annotations.Nullable;

/**
 * A reject, with what is known of the record that it stands for.
 *
 * @param id with its source. It is set only if the ordinary parser read a valid id from a record
 *     whose structure is sound. Any reject may stand for further records.
 * @param hash as of a {@link Flaw}; null if neither its id nor its content is known
 */
public record RejectedRecord(Reject reject, @Nullable String id, @Nullable Long hash) {
  /** The same, if so many more lines, rows or records came before it. */
  RejectedRecord shifted(long count) {
    return new RejectedRecord(reject.shifted(count), id, hash);
  }
}
