/**
 * Stored batches of records, and the snapshots that jobs read from them.
 *
 * <ul>
 *   <li>Writing: {@code BatchWriter}, {@code Batch}, {@code Segment}
 *   <li>The index of ids: {@code IndexFile}, {@code IndexMerge}, {@code RecordLookup}
 *   <li>Reading: {@code Snapshot}, {@code SnapshotParts}, {@code DeadRowResolver}
 *   <li>Comparing two snapshots: {@code SnapshotDiff}
 *   <li>Compaction: {@code CompactionPlanner}, {@code CompactionFlow}
 * </ul>
 */
@NullMarked
package org.evenmatch.dataset;

import org.jspecify.annotations.NullMarked;
