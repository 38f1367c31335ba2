/**
 * The stored form of a job's pairs, and the manifest that publishes it.
 *
 * <p>A result is a manifest, result files, match files, rank lists and mask files. The manifest is
 * a version byte (8) and then CBOR in a zstd frame.
 *
 * <p>The manifest is also the index for {@code pairs --record}: a key's hash gives its shard and so
 * the files of its unsplit block. For a split block it names a rank list for each run (32 bits of
 * each member's id hash, in rank order) and the sizes of the run's slices. Those give the record's
 * sub-block, and so its tiles' files. A key's hash is the first half of its SHA-256. Split blocks
 * own their pairs first, in the manifest's order.
 */
@NullMarked
package org.evenmatch.result;

import org.jspecify.annotations.NullMarked;
