package org.evenmatch.metadata;

import org.jspecify.annotations.Nullable;

/**
 * What a confirmed load or delete did. The input had {@code records + deletions + rejected} rows.
 *
 * @param batch its number, which grows with the order of confirmation
 * @param records the records read, displaced ones included
 * @param displaced the records that a later row of the same batch replaced or deleted
 * @param unknown the ids of a {@code delete} that named no record
 * @param fingerprint of what was uploaded; null if a release before 0.3.0 confirmed it
 */
public record BatchReceipt(
    String dataset,
    long batch,
    long records,
    long displaced,
    long deletions,
    long unknown,
    long rejected,
    @Nullable Integer fingerprint) {}
