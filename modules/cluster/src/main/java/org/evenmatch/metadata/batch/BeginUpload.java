package org.evenmatch.metadata.batch;

import org.evenmatch.metadata.BatchKeys;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.DatasetTable;
import org.jspecify.annotations.Nullable;

/**
 * Opens an upload, unless its key has been applied already.
 *
 * @param source that of its batch, if it has one
 * @param pinned whether it holds the data set as it is now, as deletions did before format 4
 * @param reuses true if its batch may list files that the data set has now, so that those are held
 */
public record BeginUpload(
    DatasetTable.Upload upload, @Nullable String source, boolean pinned, @Nullable Boolean reuses)
    implements Command<BeginUpload.Answer> {
  public BeginUpload(DatasetTable.Upload upload, @Nullable String source, boolean pinned) {
    this(upload, source, pinned, false);
  }

  /**
   * What the upload meets.
   *
   * @param earlier the receipt of the upload with the same key, if there was one
   * @param closed whether its id cannot be used, as it is too old
   * @param before its source as it is now, with batches only if there are none
   */
  public record Answer(
      @Nullable BatchReceipt earlier, boolean closed, CurrentBatches.Answer before) {}

  @Override
  public Answer apply(ClusterState state) {
    BatchReceipt earlier = BatchKeys.receipt(state, upload).orElse(null);
    if (earlier == null) {
      BatchKeys.requireRecent(state, upload, source);
      state.datasets().begin(upload, pinned, state.files());
      if (Boolean.TRUE.equals(reuses)) {
        HeldBatches.hold(state, upload, source);
      }
    }
    return new Answer(
        earlier,
        earlier == null && state.files().isClosed(upload.id()),
        new CurrentBatches(upload.dataset(), source, null, 0).read(state));
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
