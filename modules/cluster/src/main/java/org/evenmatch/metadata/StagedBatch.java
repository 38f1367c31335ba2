package org.evenmatch.metadata;

import java.util.List;
import org.evenmatch.dataset.Batch;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * A batch whose files are stored, with all that a node needs to confirm it.
 *
 * @param deletion whether it is a list of ids to delete
 * @param maxShrink the percentage of its source's records that a replacing batch may remove
 * @param digest of the content that the fingerprint covers, and proof against crafted files
 * @param unknownIds the first ids of a deletion that were not live when it was last counted
 * @param firstIds the start of an overtaken deletion's list, from which those are named again
 * @param openFile a file of a replacing batch whose last line may be cut
 * @param unread lists the ids of the rejects that a replacing batch lacks, if there are any
 * @param unidentified the message of a replacing batch's first reject whose id is hidden
 * @param oaiEnds the first ids of a harvest of only deletions, if they may keep a prefix
 */
public record StagedBatch(
    DatasetTable.Upload upload,
    Batch batch,
    boolean deletion,
    double maxShrink,
    long rejected,
    long fingerprint,
    @Nullable String digest,
    List<String> files,
    List<String> unknownIds,
    @Nullable List<String> firstIds,
    @Nullable String openFile,
    @Nullable FileRef unread,
    @Nullable String unidentified,
    @Nullable List<String> oaiEnds) {
  public StagedBatch(
      DatasetTable.Upload upload,
      Batch batch,
      boolean deletion,
      double maxShrink,
      long rejected,
      long fingerprint,
      List<String> files) {
    this(
        upload,
        batch,
        deletion,
        maxShrink,
        rejected,
        fingerprint,
        null,
        files,
        List.of(),
        null,
        null,
        null,
        null,
        null);
  }

  public StagedBatch withFirstIds(List<String> ids) {
    return new StagedBatch(
        upload,
        batch,
        deletion,
        maxShrink,
        rejected,
        fingerprint,
        digest,
        files,
        unknownIds,
        ids,
        openFile,
        unread,
        unidentified,
        oaiEnds);
  }

  public StagedBatch with(Batch copy, List<String> unknown) {
    return new StagedBatch(
        upload,
        copy,
        deletion,
        maxShrink,
        rejected,
        fingerprint,
        digest,
        files,
        unknown,
        firstIds,
        openFile,
        unread,
        unidentified,
        oaiEnds);
  }
}
