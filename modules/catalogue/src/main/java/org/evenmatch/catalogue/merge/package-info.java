/** Merges the members of one entity into one record. */
@NullMarked
package org.evenmatch.catalogue.merge;

import org.jspecify.annotations.NullMarked;
