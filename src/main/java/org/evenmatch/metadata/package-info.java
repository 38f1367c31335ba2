/** The replicated state and the commands that change it. Deterministic: no clocks, no I/O. */
@NullMarked
package org.evenmatch.metadata;

import org.jspecify.annotations.NullMarked;
