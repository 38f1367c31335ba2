/** Folds publications into a catalogue's archive, and makes their editions again from it. */
@NullMarked
package org.evenmatch.catalogue.history;

import org.jspecify.annotations.NullMarked;
