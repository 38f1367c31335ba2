/** Saves, reads and ranks stored entities. Start at {@code EntitySet}. */
@NullMarked
package org.evenmatch.entity.stored;

import org.jspecify.annotations.NullMarked;
