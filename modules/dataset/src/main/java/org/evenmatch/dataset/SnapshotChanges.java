package org.evenmatch.dataset;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What differs between two snapshots of a data set. No id is both in {@code appended} and in one of
 * the other two, and all ids that none of them affects have the same record in both snapshots.
 *
 * @param appended loads and deletions that apply on top of the earlier snapshot, in order. None
 *     replaces its source.
 * @param before the earlier snapshot's batches of the sources that changed in any other way, as by
 *     a dump or an undo
 * @param after the later snapshot's batches of those sources
 * @param gained how many more live records the later snapshot has, by the counts that its loads got
 *     when they were confirmed; null if those do not tell
 */
public record SnapshotChanges(
    Snapshot appended, Snapshot before, Snapshot after, @Nullable Long gained) {
  /** For a caller that has only the two snapshots. */
  public static SnapshotChanges between(Snapshot before, Snapshot after) {
    return new SnapshotChanges(new Snapshot(List.of()), before, after, null);
  }
}
