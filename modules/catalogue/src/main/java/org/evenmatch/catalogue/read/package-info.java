/** Reads publications in the same way for the library and the server. */
@NullMarked
package org.evenmatch.catalogue.read;

import org.jspecify.annotations.NullMarked;
