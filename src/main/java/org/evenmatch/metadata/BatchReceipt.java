package org.evenmatch.metadata;

/**
 * What a confirmed load or delete did. The input had {@code records + deletions + rejected} rows.
 *
 * @param batch its number, which grows with the order of confirmation
 * @param records the records read, displaced ones included
 * @param displaced the records that a later row of the same batch replaced or deleted
 * @param unknown the ids of a {@code delete} that named no record
 */
public record BatchReceipt(
    String dataset,
    long batch,
    long records,
    long displaced,
    long deletions,
    long unknown,
    long rejected) {}
