package org.evenmatch.catalogue.publish;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.diff.AppendedRows;
import org.evenmatch.dataset.diff.ChangedRecords;
import org.evenmatch.dataset.diff.SnapshotDiff;
import org.evenmatch.dataset.read.DeadRowResolver;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.PrefixedFlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;

/**
 * The versions of the records whose content may differ from the latest publication's.
 *
 * @param records about their number
 */
record ContentChanges(
    List<FileShares.Share<DigestVersions.Versions>> shares,
    ToLongFunction<DigestVersions.Versions> costs,
    long records) {
  static final ContentChanges NONE = new ContentChanges(List.of(), _ -> 0, 0);

  /** In nanoseconds. */
  private static final FileShares.Limits LIMITS = new FileShares.Limits(60_000_000, 1_000_000_000);

  static ContentChanges of(FlowContext flow, PublishFlow.Previous previous, Snapshot snapshot) {
    List<DigestVersions.Versions> all = new ArrayList<>();
    if (previous.hasRecords()) {
      AppendedRows few =
          AppendedRows.of(
              flow, "content-rows", previous.snapshot(), previous.changesUntil(snapshot));
      few.went().forEach(rows -> all.add(DigestVersions.Versions.of(rows, false)));
      few.came().forEach(rows -> all.add(DigestVersions.Versions.of(rows, true)));
      if (few.rest() != null) {
        ChangedRecords many =
            ChangedRecords.of(flow, "content", previous.snapshot(), few.rest(), null);
        many.went().forEach(piece -> all.add(new DigestVersions.Versions(piece, null, false)));
        many.came().forEach(piece -> all.add(new DigestVersions.Versions(piece, null, true)));
      }
    } else {
      DeadRowResolver.settle(
              new PrefixedFlowContext(flow, "content"),
              SnapshotDiff.mayDiffer(previous.snapshot(), snapshot))
          .forEach(piece -> all.add(new DigestVersions.Versions(piece, null, true)));
    }
    if (all.isEmpty()) {
      return NONE;
    }
    ToLongFunction<DigestVersions.Versions> costs = DigestVersions.costs(all);
    flow.expect((double) all.stream().mapToLong(costs).sum());
    return new ContentChanges(
        FileShares.plan(flow, "content-shares", all, DigestVersions.Versions::file, costs, LIMITS),
        costs,
        Math.max(rows(all, true), rows(all, false)));
  }

  private static long rows(List<DigestVersions.Versions> all, boolean came) {
    return all.stream()
        .filter(each -> each.came() == came)
        .mapToLong(each -> each.piece().rows())
        .sum();
  }

  /** Starts to send the digests, if there are any. */
  @Nullable Stage<ShapeSurvey.Counts> digest(FlowContext flow, ShardRange parts) {
    return shares.isEmpty()
        ? null
        : flow.submit(
            "digests",
            ShapeSurvey.Counts.class,
            shares.stream()
                .map(
                    share ->
                        new Task<>(
                            new DigestVersions(share.items(), parts),
                            List.of(),
                            share.worker(),
                            0,
                            (double) share.items().stream().mapToLong(costs).sum()))
                .toList());
  }
}
