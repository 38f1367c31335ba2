/** Searches a publication's records by words, or by new records, without a run. */
@NullMarked
package org.evenmatch.catalogue.search;

import org.jspecify.annotations.NullMarked;
