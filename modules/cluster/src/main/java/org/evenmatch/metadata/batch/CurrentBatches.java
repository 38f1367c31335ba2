package org.evenmatch.metadata.batch;

import java.util.List;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.write.BinaryIds;
import org.evenmatch.metadata.BatchList;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.HeldCount;
import org.evenmatch.metadata.LiveCounts;
import org.evenmatch.metadata.Query;
import org.jspecify.annotations.Nullable;

/**
 * The batches that now decide which ids of a source are live, or for null of the data set. Nothing
 * pins them, so their files may go while they are read.
 *
 * @param ids narrows them to those that affect these ids
 * @param most more batches than this are not wanted
 */
public record CurrentBatches(
    String dataset, @Nullable String source, @Nullable IdRange ids, int most)
    implements Query<CurrentBatches.Answer> {
  /**
   * The batches, or null if they are too many.
   *
   * @param changedAt the position of the latest change that concerns them
   * @param live the records of the source or data set, if the log knows them
   * @param held those of the source, if it may have any
   * @param lacksChecks whether the index of any of the batches does
   * @param binaryIds the {@link BinaryIds#lengths} of all batches, wanted or not
   */
  public record Answer(
      long position,
      long changedAt,
      boolean datasetExists,
      boolean sourceExists,
      @Nullable Long live,
      @Nullable Snapshot batches,
      @Nullable HeldCount held,
      boolean lacksChecks,
      List<Integer> binaryIds) {
    /** The same with other batches. */
    public Answer with(Snapshot wanted) {
      return new Answer(
          position,
          changedAt,
          datasetExists,
          sourceExists,
          live,
          wanted,
          held,
          wanted.batches().stream().anyMatch(Batch::lacksChecks),
          binaryIds);
    }
  }

  @Override
  public Answer read(ClusterState state) {
    DatasetTable table = state.datasets();
    List<BatchList.Entry> entries = table.batches(dataset).currentOf(source);
    List<Batch> wanted =
        entries.stream()
            .map(BatchList.Entry::batch)
            .filter(batch -> ids == null || batch.affects(ids))
            .toList();
    return new Answer(
        table.sequence(),
        table.changedAt(dataset, source),
        table.contains(dataset),
        source == null || entries.stream().anyMatch(entry -> entry.batch().source() != null),
        source == null ? new LiveCounts(entries).total() : LiveCounts.of(source, entries),
        wanted.size() > most ? null : DatasetTable.withHolders(wanted, state.files()),
        source == null ? null : HeldCount.of(source, entries),
        wanted.stream().anyMatch(Batch::lacksChecks),
        BinaryIds.lengths(entries.stream().map(BatchList.Entry::batch), source));
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
