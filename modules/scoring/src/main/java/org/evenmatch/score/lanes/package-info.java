/** Vector kernels with a text in each lane. Nodes give the JIT special rules for this package. */
@NullMarked
package org.evenmatch.score.lanes;

import org.jspecify.annotations.NullMarked;
