/** Joins file formats and the engine: files become batches, and results become tables. */
@NullMarked
package org.evenmatch.io;

import org.jspecify.annotations.NullMarked;
