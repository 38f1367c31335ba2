/** The commands and queries of standing orders. */
@NullMarked
package org.evenmatch.metadata.order;

import org.jspecify.annotations.NullMarked;
