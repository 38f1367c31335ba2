package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.DumpNote;
import org.evenmatch.dataset.write.BatchEffect;
import org.evenmatch.record.LossyOriginals;
import org.jspecify.annotations.Nullable;

/**
 * What a confirmed load or delete did. The input had {@code records + deletions + rejected} rows.
 * The counts of the {@link BatchEffect} and of the {@link BatchInfo} are null where they are not
 * known.
 *
 * @param batch its number, which grows with the order of confirmation
 * @param records the records read, displaced ones included
 * @param displaced the records that a later row of the same batch replaced or deleted
 * @param unknown the ids of a {@code delete} that named no record; null if other changes kept
 *     getting in while they were counted
 * @param renamed the records that got new ids; null without any and without a table
 * @param held all held records of its source
 * @param heldBecause why its dump holds any
 * @param unknownIds the first of those, if there are any
 * @param fingerprint of what was uploaded; null if a release before 0.3.0 confirmed it
 * @param storedTitles as in {@link StagedBatch}, so that a repeat finds the same rejects
 * @param digest as in {@link StagedBatch}; null before format 5
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record BatchReceipt(
    String dataset,
    long batch,
    long records,
    long displaced,
    long deletions,
    @Nullable Long unknown,
    long rejected,
    @Nullable Long added,
    @Nullable Long replaced,
    @Nullable Long removed,
    @Nullable Long renamed,
    @Nullable Long live,
    @Nullable Long held,
    @Nullable String heldBecause,
    @Nullable List<String> unknownIds,
    @Nullable BatchFingerprint fingerprint,
    @Nullable String digest,
    @Nullable LossyOriginals lossyOriginals,
    @Nullable String storedTitles) {
  static BatchReceipt of(
      BatchCommit commit, long number, @Nullable BatchInfo info, List<String> unknownIds) {
    Batch batch = commit.batch();
    BatchEffect effect = info == null ? null : info.effect();
    DumpNote.Hold hold = batch.hold();
    BatchCommit.Renamed renamed = commit.renamed();
    boolean stale = commit.unknown() == BatchCommit.NOT_COUNTED;
    return new BatchReceipt(
        commit.upload().dataset(),
        number,
        batch.rows() - commit.kept(),
        batch.displaced(),
        batch.deletions() - (renamed == null ? 0 : renamed.deletions()),
        stale ? null : commit.unknown(),
        commit.rejected(),
        effect == null ? null : effect.added(),
        effect == null ? null : effect.replaced(),
        effect == null ? null : effect.removed(),
        renamed == null ? null : renamed.records(),
        info == null ? null : info.live(),
        info == null ? null : info.held(),
        hold == null ? null : hold.reason(),
        stale || unknownIds.isEmpty() ? null : unknownIds,
        commit.fingerprint(),
        commit.digest(),
        commit.lossyOriginals(),
        commit.storedTitles());
  }

  /** Whether it confirms that upload. Without a fingerprint it confirms none. */
  public boolean isOf(BatchFingerprint other, @Nullable String otherDigest) {
    return fingerprint != null
        && fingerprint.matches(other)
        && (digest == null || digest.equals(otherDigest));
  }
}
