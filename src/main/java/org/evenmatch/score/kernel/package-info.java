/** Bit-parallel Jaro and Levenshtein kernels, for one pair and for one text against many. */
@NullMarked
package org.evenmatch.score.kernel;

import org.jspecify.annotations.NullMarked;
