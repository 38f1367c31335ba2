/** The index of a publication's words. */
@NullMarked
package org.evenmatch.catalogue.index;

import org.jspecify.annotations.NullMarked;
