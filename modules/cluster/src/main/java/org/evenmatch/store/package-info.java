/** Replicated, checksummed files, and their healing, scrubbing and collection. */
@NullMarked
package org.evenmatch.store;

import org.jspecify.annotations.NullMarked;
