package org.evenmatch.metadata;

import org.evenmatch.dataset.Batch;
import org.evenmatch.record.LossyOriginals;
import org.jspecify.annotations.Nullable;

/**
 * A batch that has passed all checks, with what its receipt says of its upload.
 *
 * @param kept the rows that are no input, but stored versions of rejected records
 */
public record BatchCommit(
    DatasetTable.Upload upload,
    Batch batch,
    long rejected,
    long unknown,
    @Nullable BatchFingerprint fingerprint,
    int kept,
    @Nullable String digest,
    @Nullable LossyOriginals lossyOriginals,
    @Nullable String storedTitles) {
  /** In place of the number of unknown ids. */
  public static final long NOT_COUNTED = -1;
}
