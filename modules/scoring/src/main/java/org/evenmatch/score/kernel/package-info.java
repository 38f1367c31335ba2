/** Texts as code points, and the bit-parallel Jaro and Levenshtein kernels for one pair. */
@NullMarked
package org.evenmatch.score.kernel;

import org.jspecify.annotations.NullMarked;
