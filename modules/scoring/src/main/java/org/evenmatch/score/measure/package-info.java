/**
 * The levels of a comparison: each measure finds the pairs of distinct values for which its levels
 * hold.
 */
@NullMarked
package org.evenmatch.score.measure;

import org.jspecify.annotations.NullMarked;
