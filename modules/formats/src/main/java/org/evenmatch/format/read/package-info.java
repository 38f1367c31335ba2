/** Picks a file's reader, and cuts a large file into pieces. */
@NullMarked
package org.evenmatch.format.read;

import org.jspecify.annotations.NullMarked;
