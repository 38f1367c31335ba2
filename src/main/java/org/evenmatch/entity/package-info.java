/** Entities: the connected components of a result's matches, and the files that hold them. */
@NullMarked
package org.evenmatch.entity;

import org.jspecify.annotations.NullMarked;
