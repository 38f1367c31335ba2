/**
 * Sorts the records that a task writes into partitions, and keeps them on the heap or in scratch
 * files.
 */
@NullMarked
package org.evenmatch.partition;

import org.jspecify.annotations.NullMarked;
