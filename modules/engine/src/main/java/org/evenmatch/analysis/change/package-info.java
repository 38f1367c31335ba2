/** How a change round finds the unchanged records that share a key with a changed one. */
@NullMarked
package org.evenmatch.analysis.change;

import org.jspecify.annotations.NullMarked;
