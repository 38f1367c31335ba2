/** Turns pairs of records into level codes, and level codes into scores. */
@NullMarked
package org.evenmatch.score;

import org.jspecify.annotations.NullMarked;
