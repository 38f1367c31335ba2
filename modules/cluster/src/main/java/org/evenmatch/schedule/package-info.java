/** Decides which worker runs which task. Deterministic: no clocks, no threads, no I/O. */
@NullMarked
package org.evenmatch.schedule;

import org.jspecify.annotations.NullMarked;
