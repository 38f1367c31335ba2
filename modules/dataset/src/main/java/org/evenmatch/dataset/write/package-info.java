/** Stores a batch, and counts what it does to the live records. Start at {@code BatchWriter}. */
@NullMarked
package org.evenmatch.dataset.write;

import org.jspecify.annotations.NullMarked;
