package org.evenmatch.metadata;

import java.util.List;
import org.evenmatch.dataset.Batch;
import org.evenmatch.files.FileRef;
import org.evenmatch.record.LossyOriginals;
import org.jspecify.annotations.Nullable;

/**
 * A batch that has passed all checks, with what its receipt says of its upload.
 *
 * @param kept the rows that are no input, but stored versions of rejected or held records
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
    @Nullable String storedTitles,
    @Nullable Renamed renamed) {
  /**
   * What renamings have done, if it had a table or any did something.
   *
   * @param tables their files
   * @param deletions those of the batch's that are no input
   */
  public record Renamed(long records, List<FileRef> tables, int deletions) {}

  /** In place of the number of unknown ids. */
  public static final long NOT_COUNTED = -1;
}
