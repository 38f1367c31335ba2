/** Keeps tasks' partitions on the node that made them, and moves them to their readers. */
@NullMarked
package org.evenmatch.exchange;

import org.jspecify.annotations.NullMarked;
