/** Stored batches of records, and the snapshots that jobs read from them. */
@NullMarked
package org.evenmatch.dataset;

import org.jspecify.annotations.NullMarked;
