/** The commands and queries on named references, which keep files and snapshots. */
@NullMarked
package org.evenmatch.metadata.reference;

import org.jspecify.annotations.NullMarked;
