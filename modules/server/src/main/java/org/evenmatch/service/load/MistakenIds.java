package org.evenmatch.service.load;

import java.util.Objects;
import java.util.function.Supplier;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.write.BinaryIds;
import org.evenmatch.dataset.write.SourcePrefixes;
import org.evenmatch.files.FileSource;
import org.evenmatch.io.RoundedIds;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.metadata.batch.CurrentBatches;
import org.jspecify.annotations.Nullable;

/** Finds the ids that the stored ones show to be an export's, rounded, or of another kind. */
final class MistakenIds {
  private MistakenIds() {}

  /** Whether the batch must not pass unchecked. */
  static boolean doubts(
      StagedBatch staged, StoredVersions.Unread unread, CurrentBatches.Answer before) {
    return unread.doubled() != null
        || staged.batch().binaryIds() != null
        || !before.binaryIds().isEmpty();
  }

  /**
   * The batch's refusal, or null. The source's batches are needed only if there is a doubt.
   *
   * @param all gives them all, if {@code before} has only some
   */
  static @Nullable String refusal(
      FileSource files,
      StagedBatch staged,
      StoredVersions.Unread unread,
      CurrentBatches.Answer before,
      Supplier<Snapshot> all) {
    Batch batch = staged.batch();
    String refusal =
        Boolean.FALSE.equals(staged.prefixedIds())
            ? BinaryIds.refusal(files, batch, before.binaryIds(), all)
            : null;
    if (refusal == null && unread.doubled() != null) {
      refusal =
          SourcePrefixes.refusalOfExport(
              files, unread.doubled(), Objects.requireNonNull(before.batches()));
    }
    return refusal == null && unread.rounded() != null
        ? RoundedIds.refusal(
            unread.rounded(), batch.source(), files, Objects.requireNonNull(before.batches()))
        : refusal;
  }
}
