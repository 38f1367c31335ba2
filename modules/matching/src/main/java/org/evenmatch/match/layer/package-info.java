/** The stages that make a result from an earlier one: its mask, and scores under new weights. */
@NullMarked
package org.evenmatch.match.layer;

import org.jspecify.annotations.NullMarked;
