/** Reads MARC 21 in its four forms, keeps each record whole, and derives its fields. */
@NullMarked
package org.evenmatch.format.marc;

import org.jspecify.annotations.NullMarked;
