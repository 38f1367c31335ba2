package org.evenmatch.analysis.frequency;

import java.util.BitSet;
import java.util.function.Function;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.dataset.diff.RenewedVersions;
import org.evenmatch.dataset.diff.StoreVersions;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.job.CommonValues;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Renews a part's unchanged records that have a value whose band has changed since the parent job.
 * All other unchanged records have the same fields under both jobs' tables.
 */
public record RenewRebanded(SnapshotPart part) implements Work<StoreVersions.Stored> {
  @Override
  public StoreVersions.Stored run(TaskContext context) {
    CommonValues before = RunJob.ofParent(context).requireCommonValues();
    CommonValues now = RunJob.of(context).requireCommonValues();
    CountedValues values = new CountedValues(context);
    Function<RecordChunk, BitSet> rebanded =
        chunk -> {
          BitSet rows = new BitSet();
          values.forEach(
              chunk,
              (row, _, value) -> {
                if (before.band(value) != now.band(value)) {
                  rows.set(row);
                }
              });
          return rows;
        };
    return new RenewedVersions(
            values.loadedFields(), rebanded, RunJob.uncounted(context).loadedFields())
        .store(context, part);
  }
}
