/** The index of a publication's words and blocking keys. */
@NullMarked
package org.evenmatch.catalogue.index;

import org.jspecify.annotations.NullMarked;
