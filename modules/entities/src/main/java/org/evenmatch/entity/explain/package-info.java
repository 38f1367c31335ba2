/** Tells why two records share an entity, or why they do not. */
@NullMarked
package org.evenmatch.entity.explain;

import org.jspecify.annotations.NullMarked;
