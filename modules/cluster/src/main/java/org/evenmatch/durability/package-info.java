/** How many copies and votes a cluster needs, in which zones, and what it survives with them. */
@NullMarked
package org.evenmatch.durability;

import org.jspecify.annotations.NullMarked;
