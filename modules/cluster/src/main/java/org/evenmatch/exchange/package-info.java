/** Moves partitions from the nodes that made them to their readers. */
@NullMarked
package org.evenmatch.exchange;

import org.jspecify.annotations.NullMarked;
