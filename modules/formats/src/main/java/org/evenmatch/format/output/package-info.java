/** Writes result tables. */
@NullMarked
package org.evenmatch.format.output;

import org.jspecify.annotations.NullMarked;
