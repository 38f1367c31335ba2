/** What only the batches of older stored formats need. */
@NullMarked
package org.evenmatch.dataset.legacy;

import org.jspecify.annotations.NullMarked;
