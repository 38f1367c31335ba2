/** Writes and views the rows that the tasks of an entity run exchange. */
@NullMarked
package org.evenmatch.entity.rows;

import org.jspecify.annotations.NullMarked;
