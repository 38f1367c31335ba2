package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.evenmatch.dataset.Batch;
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
    @Nullable Long live,
    @Nullable List<String> unknownIds,
    @Nullable BatchFingerprint fingerprint,
    @Nullable String digest,
    @Nullable LossyOriginals lossyOriginals,
    @Nullable String storedTitles) {
  static BatchReceipt of(
      BatchCommit commit, long number, @Nullable BatchInfo info, List<String> unknownIds) {
    Batch batch = commit.batch();
    BatchEffect effect = info == null ? null : info.effect();
    boolean stale = commit.unknown() == BatchCommit.NOT_COUNTED;
    return new BatchReceipt(
        commit.upload().dataset(),
        number,
        batch.rows() - commit.kept(),
        batch.displaced(),
        batch.deletions(),
        stale ? null : commit.unknown(),
        commit.rejected(),
        effect == null ? null : effect.added(),
        effect == null ? null : effect.replaced(),
        effect == null ? null : effect.removed(),
        info == null ? null : info.live(),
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
