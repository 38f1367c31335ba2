/**
 * The files that hold rows, the packs that hold small files, and the bitmaps of dead rows. Start at
 * {@code Segment}.
 */
@NullMarked
package org.evenmatch.dataset.segment;

import org.jspecify.annotations.NullMarked;
