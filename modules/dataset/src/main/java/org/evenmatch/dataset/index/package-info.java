/** A batch's index, which leads from the hash of an id to its row. Start at {@code IndexFile}. */
@NullMarked
package org.evenmatch.dataset.index;

import org.jspecify.annotations.NullMarked;
