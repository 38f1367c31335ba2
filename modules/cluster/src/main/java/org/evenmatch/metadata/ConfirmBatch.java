package org.evenmatch.metadata;

import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.BatchEffect;
import org.jspecify.annotations.Nullable;

/**
 * Adds a staged batch to its data set, unless it was overtaken or its counts are out of date.
 * Counts never are if no batch reaches into its range of ids.
 *
 * @param position its client's, as for {@link UnlessOvertaken}; an overtaken batch stays staged
 * @param countedAt the {@link DatasetPosition} for which the counts in {@code info} hold
 * @param exact whether counts that are out of date stop the batch, or are only left out
 */
public record ConfirmBatch(
    StagedBatch staged, @Nullable Long position, BatchInfo info, long countedAt, boolean exact)
    implements Command<ConfirmBatch.Answer> {
  /** With neither, it must be counted again. */
  public record Answer(@Nullable BatchReceipt receipt, @Nullable Long overtakenAt) {}

  @Override
  public Answer apply(ClusterState state) {
    DatasetTable table = state.datasets();
    DatasetTable.Upload upload = staged.upload();
    String source = staged.batch().source();
    BatchInfo counts =
        table.changedSince(upload.dataset(), source, countedAt) ? countIfApart(state) : info;
    if (table.receipt(upload).isEmpty()) {
      table.requireOpen(upload);
      if (position != null && table.overtaken(upload.dataset(), source, position)) {
        table.stage(staged);
        return new Answer(null, table.sequence());
      }
      if (counts == null && exact) {
        return new Answer(null, null);
      }
      if (staged.deletion()) {
        table.requireKnown(upload.dataset());
      }
    }
    BatchInfo kept = counts == null ? new BatchInfo(info.time(), info.files(), null, null) : counts;
    BatchEffect effect = info.effect();
    long unknown = effect == null || !staged.deletion() ? 0 : effect.unknown();
    CommitBatch commit =
        new CommitBatch(upload, staged.batch(), staged.rejected(), unknown, staged.fingerprint());
    return new Answer(table.commit(commit, kept, staged.unknownIds(), state.files()), null);
  }

  /**
   * Many machines may each load a part of one source. Such a batch only adds, which needs no index.
   */
  private @Nullable BatchInfo countIfApart(ClusterState state) {
    Batch batch = staged.batch();
    if (batch.replaces() || batch.rows() == 0) {
      return null;
    }
    CurrentBatches.Answer now =
        new CurrentBatches(staged.upload().dataset(), batch.source(), batch.ids(), 0).read(state);
    long added = (long) batch.rows() - batch.displaced();
    return now.batches() == null
        ? null
        : new BatchInfo(
            info.time(),
            info.files(),
            new BatchEffect(added, 0, 0, 0),
            now.live() == null ? null : now.live() + added);
  }

  /** Whether it can be added just as it is. */
  boolean isDue(DatasetTable table) {
    String dataset = staged.upload().dataset();
    String source = staged.batch().source();
    return table.receipt(staged.upload()).isEmpty()
        && !table.changedSince(dataset, source, countedAt)
        && (position == null || !table.overtaken(dataset, source, position));
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }

  @Override
  public boolean grows() {
    return true;
  }
}
