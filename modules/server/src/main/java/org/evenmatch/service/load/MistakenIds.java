package org.evenmatch.service.load;

import java.util.Objects;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.write.SourcePrefixes;
import org.evenmatch.files.FileSource;
import org.evenmatch.io.RoundedIds;
import org.evenmatch.metadata.StagedBatch;
import org.jspecify.annotations.Nullable;

/** Finds the ids that the stored ones show to be an export's, or rounded. */
final class MistakenIds {
  private MistakenIds() {}

  /** The batch's refusal, or null. The source's batches are needed only if there is a doubt. */
  static @Nullable String refusal(
      FileSource files,
      StagedBatch staged,
      StoredVersions.Unread unread,
      @Nullable Snapshot before) {
    Batch batch = staged.batch();
    String refusal =
        unread.doubled() != null
            ? SourcePrefixes.refusalOfExport(
                files, unread.doubled(), Objects.requireNonNull(before))
            : null;
    return refusal == null && unread.rounded() != null
        ? RoundedIds.refusal(
            unread.rounded(), batch.source(), files, Objects.requireNonNull(before))
        : refusal;
  }
}
