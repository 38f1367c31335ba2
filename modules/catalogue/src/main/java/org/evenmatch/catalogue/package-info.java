/** The catalogue: a data set's publications, and the lasting ids of their entities. */
@NullMarked
package org.evenmatch.catalogue;

import org.jspecify.annotations.NullMarked;
