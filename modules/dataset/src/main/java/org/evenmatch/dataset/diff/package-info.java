/** Compares two snapshots by content. Start at {@code SnapshotDiff}. */
@NullMarked
package org.evenmatch.dataset.diff;

import org.jspecify.annotations.NullMarked;
