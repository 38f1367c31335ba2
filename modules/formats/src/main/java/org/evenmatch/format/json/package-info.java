/** Reads JSON and JSON Lines. */
@NullMarked
package org.evenmatch.format.json;

import org.jspecify.annotations.NullMarked;
