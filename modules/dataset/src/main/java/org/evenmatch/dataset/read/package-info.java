/**
 * Finds a snapshot's live rows: in parts for a flow's tasks ({@code SnapshotParts}), or by id
 * ({@code RecordLookup}).
 */
@NullMarked
package org.evenmatch.dataset.read;

import org.jspecify.annotations.NullMarked;
