/** Counts the records that have each value, for the levels that ask for rare values. */
@NullMarked
package org.evenmatch.analysis.frequency;

import org.jspecify.annotations.NullMarked;
