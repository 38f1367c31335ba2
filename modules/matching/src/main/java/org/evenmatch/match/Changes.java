package org.evenmatch.match;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotChanges;
import org.evenmatch.dataset.diff.ChangedRecords;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.task.FlowContext;

/** The versions that went and came between a job's parent and the job, in parts for tasks. */
record Changes(
    List<SnapshotParts.Placed> went,
    List<SnapshotParts.Placed> came,
    long changedRecords,
    SnapshotChanges batches) {
  /** The changed batches stand for all in the size of a record. */
  static Changes of(FlowContext flow, ChangedRecords found, Set<String> fields) {
    SnapshotChanges batches = found.batches();
    Snapshot some =
        new Snapshot(
            Stream.of(batches.appended(), batches.before(), batches.after())
                .flatMap(each -> each.batches().stream())
                .toList());
    return new Changes(
        SnapshotParts.place(flow, "diff-went", found.went(), some, fields),
        SnapshotParts.place(flow, "diff-came", found.came(), some, fields),
        found.records(),
        batches);
  }

  boolean isEmpty() {
    return went.isEmpty() && came.isEmpty();
  }

  long wentRecords() {
    return rows(went);
  }

  long cameRecords() {
    return rows(came);
  }

  private static long rows(List<SnapshotParts.Placed> parts) {
    return parts.stream().mapToLong(placed -> placed.part().rows()).sum();
  }
}
