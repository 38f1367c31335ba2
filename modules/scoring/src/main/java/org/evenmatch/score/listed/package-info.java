/**
 * Decides conditions for listed pairs of rows, 64 pairs at a time. A set of those pairs is a {@code
 * long} with a bit for each. Whatever is learnt about a value is kept for its later pairs.
 */
@NullMarked
package org.evenmatch.score.listed;

import org.jspecify.annotations.NullMarked;
