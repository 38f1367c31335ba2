/** Finds the files of a load, unpacks them, and gives their bytes and lines. */
@NullMarked
package org.evenmatch.format.input;

import org.jspecify.annotations.NullMarked;
