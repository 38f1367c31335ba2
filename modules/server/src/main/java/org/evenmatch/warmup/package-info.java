/** A node's warm-up: synthetic jobs that get its code compiled before the first real one. */
@NullMarked
package org.evenmatch.warmup;

import org.jspecify.annotations.NullMarked;
