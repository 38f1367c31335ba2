/**
 * Merges batches and packs small files. {@code CompactionPlanner} chooses the work, and {@code
 * CompactionFlow} does it.
 */
@NullMarked
package org.evenmatch.dataset.compact;

import org.jspecify.annotations.NullMarked;
